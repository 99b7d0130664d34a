#pragma once

#include <memory>

#include "network/tls_session.hpp"

namespace reprise::cli {

/// Carries the bytes of a local stream socket over an authenticated and encrypted connection. Calls block.
class StreamTunnel {
 public:
  StreamTunnel(std::unique_ptr<Socket> socket, Credentials credentials, TlsSession::Role role);

  /// Returns the peer's index. Throws std::runtime_error if the handshake fails, or takes longer than `timeout`.
  std::uint32_t complete_handshake(Duration timeout);
  /// Copies in both directions, and passes on the end of each. Returns when both have ended, or some seconds after the
  /// other end of `local_socket` was closed.
  void relay_stream(int local_socket);

 private:
  void send_output();
  void read_local_socket(int local_socket);
  void write_local_socket(int local_socket);

  std::unique_ptr<Socket> socket_;
  Credentials credentials_;
  QueueBufferPool pool_;
  ByteQueue output_{pool_};  ///< For `socket_`.
  ByteQueue input_{pool_};   ///< For the local socket.
  TlsSession session_;
  Duration input_time_{0};  ///< When the peer has last sent data.
  bool has_local_ended_ = false;
  bool has_peer_ended_ = false;
};

}  // namespace reprise::cli
