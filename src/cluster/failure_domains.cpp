#include "cluster/failure_domains.hpp"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "checkpoint/replica_placement.hpp"

namespace reprise::cluster {
namespace {

constexpr const char* default_domain = "(unlabeled)";

std::string get_domain(const FailureDomains& domains, NodeId node) {
  const auto entry = domains.find(node);
  return entry != domains.end() ? entry->second : default_domain;
}

/// With three domains for each file, the nodes outside the two largest hold a third of all copies. So they must be at
/// least a twelfth of the nodes, which gives each at most four times the usual load.
std::uint32_t count_required_domains(const FailureDomains& domains, std::size_t unlabeled_count) {
  std::map<std::string_view, std::size_t> node_counts{{default_domain, unlabeled_count}};
  for (const auto& [node, domain] : domains) ++node_counts[domain];
  std::multiset<std::size_t, std::greater<>> sizes{0, 0};
  for (const auto& entry : node_counts) sizes.insert(entry.second);
  const std::size_t node_count = domains.size() + unlabeled_count;
  const std::size_t other_count = node_count - *sizes.begin() - *std::next(sizes.begin());
  return 12 * other_count >= node_count ? storage::replication_factor : 2;
}

/// The sum of these over some nodes exceeds the number of `voters` if they are a majority.
std::size_t get_quorum_weight(const VoterSet& voters, const StoragePeer& node) {
  if (!std::ranges::binary_search(voters.ids, node.id)) return 0;
  return node.id == voters.ids.front() ? 3 : 2;
}

/// The highest sum of `count` adjacent `weights`, also across their end.
std::size_t find_max_adjacent_weight(const std::vector<std::size_t>& weights, std::size_t count) {
  std::size_t sum = 0;
  std::size_t max_sum = 0;
  for (std::size_t index = 0; index < weights.size() + count; ++index) {
    sum += weights[index % weights.size()];
    if (index >= count) sum -= weights[index - count];
    max_sum = std::max(max_sum, sum);
  }
  return max_sum;
}

}  // namespace

// A node's name may contain periods too, so the pattern decides.
std::string parse_leaf_switch(std::string_view address, std::string_view pattern) {
  const std::vector<std::string> names = absl::StrSplit(std::string(address), '.');
  const auto switch_count = static_cast<std::size_t>(std::ranges::count(pattern, '.'));
  return switch_count != 0 && switch_count < names.size() ? names[switch_count - 1] : "";
}

void set_failure_domains(const FailureDomains& domains, std::span<StoragePeer> peers, std::size_t unlabeled_count) {
  if (std::ranges::all_of(domains, [&](const auto& entry) { return entry.second == domains.begin()->second; })) return;
  const std::uint32_t required_count = count_required_domains(domains, unlabeled_count);
  for (StoragePeer& peer : peers) {
    peer.domain = get_domain(domains, peer.id);
    peer.required_domain_count = required_count;
  }
}

void order_by_domain_load(const FailureDomains& domains, const std::vector<Member>& active_nodes,
                          std::vector<Member>& candidates, std::optional<NodeId> lost_node) {
  std::map<std::string, std::size_t> active_counts;
  for (const Member& member : active_nodes) ++active_counts[get_domain(domains, member.node)];
  std::map<NodeId, std::tuple<bool, std::size_t, std::size_t>> keys;
  for (const Member& candidate : candidates) {
    const std::string domain = get_domain(domains, candidate.node);
    const bool is_in_lost_domain = lost_node && domain == get_domain(domains, *lost_node);
    keys.emplace(candidate.node, std::tuple(is_in_lost_domain, active_counts[domain]++, keys.size()));
  }
  std::ranges::sort(candidates, {}, [&](const Member& candidate) { return keys.at(candidate.node); });
}

SurvivableLosses find_survivable_losses(const AgentConfig& config, const VoterSet& voters,
                                        std::span<const StoragePeer> live_nodes) {
  std::vector<std::size_t> machine_weights(live_nodes.front().machine_count);
  std::map<std::string, std::size_t> domain_weights;
  std::size_t total_weight = 0;
  for (const StoragePeer& node : live_nodes) {
    machine_weights.at(node.machine_index) += get_quorum_weight(voters, node);
    domain_weights[node.domain] += get_quorum_weight(voters, node);
    total_weight += get_quorum_weight(voters, node);
  }
  const auto has_quorum_without = [&](std::size_t weight) {
    return voters.is_majority((total_weight - weight) / 2, (total_weight - weight) % 2 != 0);
  };
  // The nodes that are a quorum after a loss were not within it, so the placement has left a copy on one of them.
  SurvivableLosses losses;
  for (const auto& [domain, weight] : domain_weights) {
    if (has_quorum_without(weight)) losses.failure_domains.push_back(domain);
  }
  const bool has_copies = config.shared_directory.empty();
  std::size_t& adjacent_count = losses.adjacent_machine_count;
  adjacent_count = has_copies ? storage::count_max_adjacent_losses(live_nodes.front()) : machine_weights.size() / 2;
  while (adjacent_count != 0 && !has_quorum_without(find_max_adjacent_weight(machine_weights, adjacent_count)))
    --adjacent_count;
  std::ranges::sort(machine_weights, std::greater());
  std::size_t lost_weight = 0;
  for (const std::size_t weight : machine_weights) {
    lost_weight += weight;
    if (!has_quorum_without(lost_weight) || (has_copies && losses.machine_count + 1 == storage::replication_factor))
      break;
    ++losses.machine_count;
  }
  adjacent_count = std::max(adjacent_count, losses.machine_count);
  return losses;
}

void limit_to_fit_nodes(std::span<const StoragePeer> fit_nodes, SurvivableLosses& losses) {
  std::set<std::size_t> machines;
  for (const StoragePeer& node : fit_nodes) machines.insert(node.machine_index);
  const std::size_t max_count = std::max<std::size_t>(machines.size(), 1) - 1;
  losses.machine_count = std::min(losses.machine_count, max_count);
  losses.adjacent_machine_count = std::min(losses.adjacent_machine_count, max_count);
  std::erase_if(losses.failure_domains, [&](const std::string& domain) {
    return std::ranges::all_of(fit_nodes, [&](const StoragePeer& node) { return node.domain == domain; });
  });
}

}  // namespace reprise::cluster
