#include "cluster/join_client.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/codec.hpp"
#include "network/endpoint.hpp"
#include "reprise/error.hpp"

namespace reprise::cluster {
namespace {

constexpr Duration join_retry_interval = std::chrono::milliseconds(100);
/// After a cut, a new connection does not wait for TCP's backoff.
constexpr Duration join_reply_timeout = std::chrono::seconds(2);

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
    Endpoint endpoint(platform, {secret, "", "agent", 0, joining_node}, nullptr, {.is_encrypted = true});
    endpoint.send(endpoint.connect(contact), encode(Message(request)));
    cause = "it does not answer";
    while (const auto event = endpoint.receive(join_reply_timeout)) {
      if (event->kind == ConnectionEvent::Kind::opened) cause = "it is in no epoch; see `reprise status` there";
      if (event->kind == ConnectionEvent::Kind::closed) {
        cause = event->data;
        break;
      }
      if (event->kind != ConnectionEvent::Kind::frame) continue;
      auto host_list = std::get<HostList>(decode<Message>(event->data));
      if (!address || find_node_id(host_list, *address)) return host_list;
      cause = "the run has not committed the new membership";
      break;
    }
    if (cause.starts_with("authentication failed")) break;
  }
  throw Error(fmt::format("cannot join the run through {}: {}", format_address(contact), cause));
}

}  // namespace reprise::cluster
