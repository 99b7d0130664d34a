#include "cluster/join_client.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/codec.hpp"
#include "cluster/peers.hpp"
#include "network/endpoint.hpp"
#include "reprise/error.hpp"

namespace reprise::cluster {
namespace {

constexpr Duration join_retry_interval = std::chrono::milliseconds(100);
/// After a cut, a new connection does not wait for TCP's backoff.
constexpr Duration join_reply_timeout = std::chrono::seconds(2);

struct ContactReply {
  std::optional<HostList> host_list;
  std::string error;  ///< Set without a `host_list`.
};

ContactReply send_join_request(Platform& platform, const std::string& secret, const Address& contact,
                               const MembershipRequest& request, Duration timeout) {
  Endpoint endpoint(platform, {secret, "", "agent", 0, joining_node});
  endpoint.send(endpoint.connect(contact), encode(Message(request)));
  std::string error = "it does not answer";
  Clock& clock = platform.get_clock();
  for (const Duration deadline = clock.get_time() + timeout; clock.get_time() < deadline;) {
    const auto event = endpoint.receive(deadline - clock.get_time());
    if (!event) break;
    if (event->kind == ConnectionEvent::Kind::opened) error = "it is in no epoch; see `reprise status` there";
    if (event->kind == ConnectionEvent::Kind::closed) return {std::nullopt, std::string(event->data)};
    if (event->kind == ConnectionEvent::Kind::frame) return {std::get<HostList>(decode<Message>(event->data)), ""};
  }
  return {std::nullopt, error};
}

/// Returns an empty string if the lists and the numbers of spares are equal.
std::string compare_host_lists(const AgentConfig& config, const HostList& other) {
  const auto [own_entry, other_entry] = std::ranges::mismatch(config.nodes, other.nodes);
  const char* remedy = "Pass the same --hosts on all nodes, or add a machine with --join";
  if (own_entry != config.nodes.end() && other_entry != other.nodes.end()) {
    return fmt::format("node {} is {} in its --hosts, but {} here. {}", own_entry - config.nodes.begin(),
                       format_address(*other_entry), format_address(*own_entry), remedy);
  }
  if (config.nodes.size() != other.nodes.size())
    return fmt::format("its --hosts has {} entries, but {} here. {}", other.nodes.size(), config.nodes.size(), remedy);
  if (config.target_active_count == other.target_active_count) return "";
  return fmt::format("it has --spares {}, but this node {}", other.nodes.size() - other.target_active_count,
                     config.nodes.size() - config.target_active_count);
}

}  // namespace

std::optional<NodeId> find_node_id(const HostList& host_list, const Address& address) {
  std::vector<Address> nodes = host_list.nodes;
  nodes.insert(nodes.end(), host_list.added_nodes.begin(), host_list.added_nodes.end());
  const auto node = std::ranges::find(nodes, address);
  return node != nodes.end() ? std::optional<NodeId>(node - nodes.begin()) : std::nullopt;
}

HostList request_host_list(Platform& platform, const std::string& secret, const Address& contact,
                           const std::optional<Address>& address, Duration timeout) {
  Clock& clock = platform.get_clock();
  const Duration deadline = clock.get_time() + timeout;
  MembershipRequest request;
  if (address) request.added_nodes = {*address};
  std::string cause;
  for (; cause.empty() || clock.get_time() < deadline; clock.sleep_for(join_retry_interval)) {
    const ContactReply reply = send_join_request(platform, secret, contact, request, join_reply_timeout);
    if (reply.host_list && (!address || find_node_id(*reply.host_list, *address))) return *reply.host_list;
    cause = reply.host_list ? "the run has not committed the new membership" : reply.error;
    if (cause.starts_with(authentication_failure_prefix)) break;
  }
  throw Error(fmt::format("cannot join the run through {}: {}", format_address(contact), cause));
}

std::string find_refusal_cause(Platform& platform, const AgentConfig& config, NodeId peer) {
  const ContactReply reply =
      send_join_request(platform, config.secret, config.get_node(peer), {}, config.get_heartbeat_interval());
  if (reply.host_list) return compare_host_lists(config, *reply.host_list);
  return reply.error.starts_with(authentication_failure_prefix)
             ? "it has another secret or another version of Reprise"
             : "it has another secret, --hosts, --spares or version of Reprise";
}

}  // namespace reprise::cluster
