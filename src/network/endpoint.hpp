#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "network/credentials.hpp"
#include "network/transport.hpp"
#include "platform/platform.hpp"

namespace reprise {

/// Never 0, and never reused by one Endpoint.
using ConnectionId = std::uint64_t;

struct ConnectionEvent {
  enum class Kind {
    opened,  ///< The peer is authenticated. Precedes the frames of both incoming and outgoing connections.
    frame,
    drained,  ///< The send queue of the connection has become empty.
    closed    ///< The last event of a connection that was opened or returned by connect().
  };
  Kind kind = Kind::frame;
  ConnectionId connection = 0;
  std::uint32_t peer_index = any_node;
  std::string_view data;  ///< The frame, or the reason for closing. Valid until the next event is requested.
  std::uint8_t frame_type = 0;
  std::error_code error{};  ///< Set if a socket error closed the connection.
};

struct EndpointOptions {
  Duration handshake_timeout = std::chrono::seconds(30);     ///< From connect or accept until the TLS handshake ends.
  Duration confirmation_timeout = std::chrono::seconds(30);  ///< From then until a client has the server's index.
  std::size_t max_unauthenticated_connections = 1024;        ///< Incoming ones. A further one evicts the oldest.
};

/// A set of authenticated, encrypted connections that carry frames of at most max_frame_bytes, as a client, a server or
/// both. All progress happens inside its calls, so its owner must keep calling receive(). It does not detect a silent
/// peer. A corrupt frame is never delivered, and closes its connection. Only wake() is thread-safe.
class Endpoint {
 public:
  /// Accepts connections from `listener`, unless that is null.
  Endpoint(Platform& platform, Credentials credentials, std::unique_ptr<Listener> listener = nullptr,
           EndpointOptions options = {});
  ~Endpoint();

  /// Makes one attempt, whose failure is a `closed` event. The peer must prove `peer_index`, unless that is any_node.
  ConnectionId connect(const Address& address, std::uint32_t peer_index = any_node);
  /// Never blocks: queues what cannot be transmitted yet, also before `opened`. Does nothing on a closed connection.
  /// Throws std::length_error if `frame` exceeds max_frame_bytes.
  void send(ConnectionId connection, std::string_view frame, std::uint8_t frame_type = 0) {
    send_parts(connection, {&frame, 1}, frame_type);
  }
  /// Sends the concatenation of `parts` as one frame.
  void send_parts(ConnectionId connection, std::span<const std::string_view> parts, std::uint8_t frame_type = 0);
  /// Discards the send queue of `connection` and its undelivered events. No `closed` event follows.
  void close(ConnectionId connection);
  /// Returns the next event, or nothing after `timeout` or wake().
  std::optional<ConnectionEvent> receive(Duration timeout);
  /// Returns the next event among the sockets that the last receive() found ready. Never blocks.
  std::optional<ConnectionEvent> pop_event();
  /// Makes the current receive() return, or else the next one that would block.
  void wake();
  /// Whenever `source` is readable, receive() calls `clear_source` and returns as after wake(). At most one source.
  void set_wake_source(Pollable& source, std::function<void()> clear_source);
  /// See Socket::is_unresponsive.
  bool is_unresponsive(ConnectionId connection);
  /// See Socket::measure_round_trip_time.
  Duration measure_round_trip_time(ConnectionId connection);
  /// The size of the send queue of `connection`, for backpressure.
  [[nodiscard]] std::size_t get_queued_bytes(ConnectionId connection) const;
  /// The total size of all send queues.
  [[nodiscard]] std::size_t get_queued_bytes() const;
  /// Discards incoming events until the peers' machines have acknowledged all sent frames or `timeout` has passed.
  /// Without this call, the destructor may lose the last frames.
  void linger(Duration timeout);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace reprise
