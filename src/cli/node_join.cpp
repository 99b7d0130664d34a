#include "cli/node_join.hpp"

#include <algorithm>

#include "cli/host_list.hpp"
#include "cli/network_interface.hpp"
#include "cli/node_discovery.hpp"
#include "cli/run_directory.hpp"
#include "cluster/codec.hpp"
#include "cluster/join_client.hpp"
#include "platform/resolver.hpp"
#include "reprise/error.hpp"

namespace reprise::cli {
namespace {

constexpr const char* host_list_file_name = "host-list";
constexpr double default_join_timeout_seconds = 60;
constexpr Duration rejoin_contact_timeout = std::chrono::seconds(2);

/// A machine must have one name in the run, or its nodes would count as separate disks.
Address find_own_address(const cluster::HostList& host_list, const Address& numeric_address) {
  for (const auto* nodes : {&host_list.added_nodes, &host_list.nodes}) {
    for (const Address& node : *nodes) {
      if (std::ranges::count(resolve_host(node.host).addresses, numeric_address.host) != 0)
        return {node.host, numeric_address.port};
    }
  }
  return numeric_address;
}

std::optional<JoinedRun> find_earlier_join(const Path& run_directory, const Address& numeric_address) {
  for (const NodeId id : list_node_directories(run_directory)) {
    const Path path = get_node_directory(run_directory, id) / host_list_file_name;
    if (!exists(path)) continue;
    auto host_list = cluster::decode_line<cluster::HostList>(read_file(get_system_disk(), path));
    if (cluster::find_node_id(host_list, find_own_address(host_list, numeric_address)) == id)
      return JoinedRun{std::move(host_list), id};
  }
  return std::nullopt;
}

}  // namespace

JoinedRun join_run(const RunOptions& options, const NodeOptions& node_options, const std::string& secret) {
  const Address contact = parse_hosts({node_options.contact}, default_port).front();
  const Address numeric_address{node_options.interface.empty() ? find_source_address(contact.host)
                                                               : find_interface_address(node_options.interface),
                                node_options.port.value_or(default_port)};
  const auto earlier_join =
      options.is_overwrite ? std::nullopt : find_earlier_join(options.run_directory, numeric_address);
  const Duration timeout = earlier_join ? rejoin_contact_timeout
                                        : std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
                                              options.startup_timeout_seconds.value_or(default_join_timeout_seconds)));
  Platform& platform = get_system_platform();
  try {
    const cluster::HostList known_nodes = cluster::request_host_list(platform, secret, contact, std::nullopt, timeout);
    prefetch_hosts(known_nodes.nodes);
    const Address address = find_own_address(known_nodes, numeric_address);
    cluster::HostList host_list = cluster::request_host_list(platform, secret, contact, address, timeout);
    const NodeId id = cluster::find_node_id(host_list, address).value();
    return {std::move(host_list), id};
  } catch (const Error&) {
    if (!earlier_join) throw;
    return *earlier_join;
  }
}

void save_host_list(const Path& node_directory, const cluster::HostList& host_list) {
  write_file_atomically(get_system_disk(), node_directory / host_list_file_name, cluster::encode_line(host_list));
}

}  // namespace reprise::cli
