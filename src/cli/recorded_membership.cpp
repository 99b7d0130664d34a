#include "cli/recorded_membership.hpp"

#include <algorithm>
#include <fstream>
#include <set>

#include "cli/run_directory.hpp"

namespace reprise::cli {

std::optional<RecordedMembership> read_recorded_membership(const Path& status_directory) try {
  const auto status = nlohmann::json::parse(std::ifstream(status_directory / "status.json"));
  if (status.contains(recorded_membership_key)) return status.at(recorded_membership_key).get<RecordedMembership>();
  // Versions up to 0.7.0 have recorded only the members of the last status.
  RecordedMembership membership{0, status.at("last_acknowledged_position"), 0, status.at("workers"), {}};
  membership.active_count = membership.nodes.size();
  if (membership.task_count == 0 || membership.active_count == 0) return std::nullopt;
  for (const NodeId id : status.at("spares")) membership.nodes.push_back(id);
  for (const NodeId id : membership.nodes) membership.hosts.push_back(status.at("hosts").at(id));
  return membership;
} catch (const nlohmann::json::exception&) {  // The file is missing, or a power loss has emptied it.
  return std::nullopt;
}

std::vector<std::string> list_omitted_hosts(const RecordedMembership& membership, const std::vector<Address>& nodes,
                                            const Path& run_directory) {
  std::set<std::string> known_hosts;
  for (const Address& node : nodes) known_hosts.insert(node.host);
  std::vector<std::string> hosts;
  for (std::size_t index = 0; index < std::min(membership.nodes.size(), membership.hosts.size()); ++index) {
    if (!exists(get_node_directory(run_directory, membership.nodes[index])) &&
        known_hosts.insert(membership.hosts[index]).second)
      hosts.push_back(membership.hosts[index]);
  }
  return hosts;
}

}  // namespace reprise::cli
