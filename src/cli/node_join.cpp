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

/// Returns nothing if the file is missing or damaged. The run then provides the list again.
std::optional<cluster::HostList> read_host_list(const Path& node_directory) try {
  return cluster::decode_line<cluster::HostList>(read_file(get_system_disk(), node_directory / host_list_file_name));
} catch (const std::exception&) {
  return std::nullopt;
}

std::optional<JoinedRun> find_earlier_join(const Path& run_directory, const Address& numeric_address) {
  for (const NodeId id : list_node_directories(run_directory)) {
    auto host_list = read_host_list(get_node_directory(run_directory, id));
    if (host_list && cluster::find_node_id(*host_list, find_own_address(*host_list, numeric_address)) == id)
      return JoinedRun{*std::move(host_list), id};
  }
  return std::nullopt;
}

JoinedRun join_through(const Address& contact, const Address& numeric_address, const std::string& secret,
                       Duration contact_timeout, Duration timeout) {
  Platform& platform = get_system_platform();
  const cluster::HostList known_nodes =
      cluster::request_host_list(platform, secret, contact, std::nullopt, contact_timeout);
  prefetch_hosts(known_nodes.nodes);
  const Address address = find_own_address(known_nodes, numeric_address);
  cluster::HostList host_list = cluster::request_host_list(platform, secret, contact, address, timeout);
  const NodeId id = cluster::find_node_id(host_list, address).value();
  return {std::move(host_list), id};
}

/// The other nodes of `earlier_join`, if `contact` is one of them.
std::vector<Address> list_other_contacts(const JoinedRun& earlier_join, const Address& contact) {
  const cluster::HostList& host_list = earlier_join.host_list;
  const Address numeric_contact{get_numeric_host(contact.host), contact.port};
  const std::optional<NodeId> contact_id =
      cluster::find_node_id(host_list, find_own_address(host_list, numeric_contact));
  std::vector<Address> nodes = host_list.nodes;
  nodes.insert(nodes.end(), host_list.added_nodes.begin(), host_list.added_nodes.end());
  std::vector<Address> contacts;
  for (NodeId id = 0; contact_id && id < nodes.size(); ++id) {
    if (id != contact_id && id != earlier_join.id) contacts.push_back(nodes[id]);
  }
  return contacts;
}

}  // namespace

JoinedRun join_run(const RunOptions& options, const NodeOptions& node_options, const std::string& secret) {
  const Address contact = parse_hosts({node_options.contact}, default_port).front();
  const Address numeric_address{node_options.interface.empty() ? find_source_address(contact.host)
                                                               : find_interface_address(node_options.interface),
                                node_options.port.value_or(default_port)};
  const auto timeout = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(options.startup_timeout_seconds.value_or(default_join_timeout_seconds)));
  const auto earlier_join = find_earlier_join(options.run_directory, numeric_address);
  if (!earlier_join) return join_through(contact, numeric_address, secret, timeout, timeout);
  try {
    return join_through(contact, numeric_address, secret, rejoin_contact_timeout,
                        options.is_overwrite ? timeout : rejoin_contact_timeout);
  } catch (const Error&) {
    if (!options.is_overwrite) return *earlier_join;
  }
  // The command may be meant for a new run, in which the earlier id means nothing. Its contact may also have left.
  const Duration deadline = get_system_clock().get_time() + timeout;
  const auto get_remaining_time = [&] { return deadline - get_system_clock().get_time(); };
  for (const Address& other_contact : list_other_contacts(*earlier_join, contact)) {
    if (get_remaining_time() <= Duration::zero()) break;
    try {
      return join_through(other_contact, numeric_address, secret, Duration::zero(), get_remaining_time());
    } catch (const Error&) {  // The error of `contact` is the one to report.
    }
  }
  return join_through(contact, numeric_address, secret, get_remaining_time(), timeout);
}

void save_host_list(const Path& node_directory, const cluster::HostList& host_list) {
  write_file_atomically(get_system_disk(), node_directory / host_list_file_name, cluster::encode_line(host_list));
}

}  // namespace reprise::cli
