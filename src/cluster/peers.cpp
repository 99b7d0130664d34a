#include "cluster/peers.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "cluster/codec.hpp"
#include "cluster/link_tester.hpp"

namespace reprise::cluster {
namespace {

// Messages have the frame type 0.
constexpr std::uint8_t ping_frame_type = 1;
constexpr std::uint8_t pong_frame_type = 2;

}  // namespace

Credentials create_credentials(const AgentConfig& config) {
  std::string layout = std::to_string(config.target_active_count);
  for (const Address& address : config.nodes) layout += ' ' + format_address(address);
  return {config.secret, fmt::format("{:016x}", XXH3_64bits(layout.data(), layout.size())), "agent", 0, config.id,
          true};
}

Peers::Peers(Platform& platform, const AgentConfig& config, const Credentials& credentials)
    : platform_(platform),
      config_(config),
      endpoint_(platform, credentials, platform.get_network().listen(config.get_listen_address(Service::agent))) {}

void Peers::send(NodeId peer, const Message& message) { send(std::vector{peer}, message); }

void Peers::send(const std::vector<NodeId>& peers, const Message& message) {
  if (peers.empty()) return;
  const std::string frame = encode(message);
  for (const NodeId peer : peers) {
    if (peer == config_.id) {
      own_messages_.push_back(message);
    } else {
      send_frame(peer, frame);
    }
  }
}

void Peers::send_frame(NodeId peer, const std::string& frame) {
  if (peer >= config_.get_node_count() && !links_.contains(peer)) return;
  Link& link = links_[peer];
  if (link.connection == 0) {
    link.connection = endpoint_.connect(config_.get_address(peer, Service::agent), peer);
    outgoing_[link.connection] = peer;
  }
  if (!link.unanswered_tick_count) link.unanswered_tick_count = 0;
  endpoint_.send(link.connection, frame);
}

void Peers::send_reply(ConnectionId connection, const Message& message) { endpoint_.send(connection, encode(message)); }

std::optional<Peers::Delivery> Peers::receive(Duration timeout) {
  if (!own_messages_.empty()) {
    Delivery delivery{config_.id, std::move(own_messages_.front())};
    own_messages_.erase(own_messages_.begin());
    return delivery;
  }
  const auto event = endpoint_.receive(timeout);
  return event ? handle_event(*event) : std::nullopt;
}

std::optional<Peers::Delivery> Peers::handle_event(const ConnectionEvent& event) {
  const auto outgoing = outgoing_.find(event.connection);
  const bool is_incoming = outgoing == outgoing_.end();
  const NodeId peer = is_incoming ? event.peer_index : outgoing->second;
  if (event.kind == ConnectionEvent::Kind::frame && event.frame_type == echo_frame_type) {
    endpoint_.send(event.connection, create_echo(platform_, event.data), echo_frame_type);
    return std::nullopt;
  }
  // From notify_absent_nodes(), whose connections must not replace those of an agent on its node.
  if (peer == any_node && event.kind == ConnectionEvent::Kind::frame)
    return Delivery{config_.id, decode<Message>(event.data)};
  if (peer == joining_node && event.kind == ConnectionEvent::Kind::frame)
    return Delivery{peer, decode<Message>(event.data), false, event.connection};
  if (peer >= joining_node || event.kind == ConnectionEvent::Kind::drained) return std::nullopt;
  const auto link = links_.find(peer);
  const bool is_link = link != links_.end() && link->second.connection == event.connection;

  if (event.kind == ConnectionEvent::Kind::closed) {
    outgoing_.erase(event.connection);
    if (!is_link) return std::nullopt;
    links_.erase(link);
    return Delivery{.peer = peer,
                    .message = std::nullopt,
                    .is_refused = event.error == std::errc::connection_refused,
                    .is_unauthenticated = event.data.starts_with(authentication_failure_prefix)};
  }
  if (link == links_.end()) {
    links_[peer] = {event.connection, is_incoming, true};
  } else if (is_link) {
    link->second.is_open = true;
  } else if (event.kind == ConnectionEvent::Kind::opened && is_incoming && link->second.is_incoming) {
    // The peer has abandoned its previous connection.
    endpoint_.close(link->second.connection);
    link->second = {event.connection, true, true};
    return Delivery{peer, std::nullopt};
  }
  if (event.kind != ConnectionEvent::Kind::frame) return std::nullopt;
  if (event.frame_type == ping_frame_type) {
    endpoint_.send(event.connection, "", pong_frame_type);
    return std::nullopt;
  }
  // The peer may use a new connection while the link is in TCP's backoff, or still tries the peer's former address.
  Link& own_link = links_[peer];
  if (own_link.connection == event.connection || (own_link.is_open && !endpoint_.is_unresponsive(own_link.connection)))
    own_link.unanswered_tick_count.reset();
  if (event.frame_type == pong_frame_type) return std::nullopt;
  return Delivery{peer, decode<Message>(event.data)};
}

void Peers::close_unanswered_connections() {
  for (auto link = links_.begin(); link != links_.end();) {
    auto& tick_count = link->second.unanswered_tick_count;
    if (tick_count && ++*tick_count > config_.get_heartbeats_per_timeout() + 1) {
      endpoint_.close(link->second.connection);
      outgoing_.erase(link->second.connection);
      link = links_.erase(link);
    } else {
      if (tick_count == config_.get_heartbeats_per_timeout() / 2)
        endpoint_.send(link->second.connection, "", ping_frame_type);
      ++link;
    }
  }
}

}  // namespace reprise::cluster
