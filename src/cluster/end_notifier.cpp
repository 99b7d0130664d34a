#include "cluster/end_notifier.hpp"

#include <map>
#include <set>

#include "cluster/codec.hpp"
#include "cluster/peers.hpp"

namespace reprise::cluster {
namespace {

/// After a cut, a new connection does not wait for TCP's backoff.
constexpr Duration attempt_duration = std::chrono::seconds(2);

}  // namespace

void notify_silent_nodes(Platform& platform, const AgentConfig& config, const EndNotice& notice,
                         const std::function<bool()>& is_obsolete) {
  Clock& clock = platform.get_clock();
  const Duration end_time = clock.get_time() + config.rejoin_timeout.value_or(default_rejoin_timeout);
  AgentConfig addresses = config;
  addresses.added_nodes = notice.added_nodes;
  Credentials credentials = create_credentials(config);
  credentials.node_index = any_node;
  std::set<NodeId> pending_nodes(notice.nodes.begin(), notice.nodes.end());
  // A refusal means that their agents have exited. Any other machine may be booting, and about to start its agent.
  std::set<NodeId> running_machines = pending_nodes;
  while (!pending_nodes.empty() && clock.get_time() < end_time && !is_obsolete()) {
    Endpoint endpoint(platform, credentials);
    std::map<ConnectionId, NodeId> nodes;
    for (const NodeId node : pending_nodes) {
      const ConnectionId connection = endpoint.connect(addresses.get_address(node, Service::agent), node);
      endpoint.send(connection, encode(Message(notice.end)));
      nodes[connection] = node;
    }
    std::set<NodeId> reached_nodes;
    const Duration deadline = clock.get_time() + attempt_duration;
    for (Duration now = clock.get_time(); now < deadline && !pending_nodes.empty(); now = clock.get_time()) {
      const auto event = endpoint.receive(deadline - now);
      if (!event) continue;
      const NodeId node = nodes.at(event->connection);
      if (event->kind == ConnectionEvent::Kind::opened) reached_nodes.insert(node);
      if (event->error == std::errc::connection_refused && running_machines.contains(node)) pending_nodes.erase(node);
    }
    running_machines = std::move(reached_nodes);
  }
}

}  // namespace reprise::cluster
