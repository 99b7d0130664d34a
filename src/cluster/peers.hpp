#pragma once

#include <map>
#include <optional>

#include "cluster/agent_config.hpp"
#include "cluster/messages.hpp"
#include "network/endpoint.hpp"

namespace reprise::cluster {

/// Begins the reason for closing a connection whose ends have different Credentials.
inline constexpr std::string_view authentication_failure_prefix = "authentication failed";

/// Agents with different node lists or roles cannot connect, because their quorums would not intersect.
Credentials create_credentials(const AgentConfig& config);

/// Messages between agents, over connections that open on demand. Messages to one peer arrive in order, and are lost
/// only together with their connection.
class Peers {
 public:
  struct Delivery {
    NodeId peer = 0;
    std::optional<Message> message;   ///< Empty if the connection to `peer` is lost.
    bool is_refused = false;          ///< The connection has failed because no agent listens on the machine of `peer`.
    ConnectionId connection = 0;      ///< Set if `peer` is a `joining_node`.
    bool is_unauthenticated = false;  ///< The connection has failed because `peer` has other credentials.
  };

  Peers(Platform& platform, const AgentConfig& config, const Credentials& credentials);

  /// `peer` may be this agent. A message is lost if `peer` has neither a known address nor a connection to this agent.
  void send(NodeId peer, const Message& message);
  void send(const std::vector<NodeId>& peers, const Message& message);
  /// Answers the Delivery of a `joining_node`.
  void send_reply(ConnectionId connection, const Message& message);
  std::optional<Delivery> receive(Duration timeout);
  /// Thread-safe.
  void wake() { endpoint_.wake(); }
  /// Waits briefly until the peers' machines have received everything.
  void linger() { endpoint_.linger(config_.get_heartbeat_interval()); }
  /// Call once in each heartbeat interval. After a partition, a new connection does not wait for TCP's backoff. Some
  /// messages have no answer, so a connection is closed only if a ping has none either.
  void close_unanswered_connections();

 private:
  struct Link {
    ConnectionId connection = 0;
    bool is_incoming = false;
    bool is_open = false;
    std::optional<std::uint32_t> unanswered_tick_count{};
  };

  void send_frame(NodeId peer, const std::string& frame);
  std::optional<Delivery> handle_event(const ConnectionEvent& event);

  Platform& platform_;
  const AgentConfig& config_;
  Endpoint endpoint_;
  std::map<NodeId, Link> links_;             ///< The connection that carries messages to each peer.
  std::map<ConnectionId, NodeId> outgoing_;  ///< The peers of the connections that this agent opened.
  std::vector<Message> own_messages_;
};

}  // namespace reprise::cluster
