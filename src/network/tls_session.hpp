#pragma once

#include <array>
#include <memory>
#include <string>

#include "network/byte_queue.hpp"
#include "network/credentials.hpp"
#include "network/frame_cipher.hpp"
#include "platform/network.hpp"

struct ssl_st;

namespace reprise {

/// The keys of the frames of one connection, as one end sees them.
struct FrameKeys {
  FrameKey send_key{};
  FrameKey receive_key{};
};

/// One end of a TLS 1.3 connection, whose pre-shared key is derived from the credentials.
///
/// The client's PSK identity holds its index and the index that it expects of the server. After the TLS handshake the
/// server confirms with its own index, so a client that has finished knows that the server has.
class TlsSession {
 public:
  enum class Role { client, server };
  enum class Stage { handshake, awaiting_confirmation, open };
  static constexpr std::size_t max_record_bytes = std::size_t{16} << 10;

  /// Reads from `socket`, never beyond the end of a record, and appends its own records to `output`. These two and
  /// `credentials` must outlive the session.
  TlsSession(const Credentials& credentials, Role role, std::uint32_t expected_peer_index, Socket& socket,
             ByteQueue& output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  /// Processes the bytes that have arrived. Returns why the connection must be closed, or an empty string.
  std::string continue_handshake();
  [[nodiscard]] Stage get_stage() const { return stage_; }
  [[nodiscard]] std::error_code get_socket_error() const { return socket_error_; }

  // These require Stage::open.

  [[nodiscard]] std::uint32_t get_peer_index() const { return peer_index_; }
  FrameKeys export_frame_keys();
  /// Decrypts one record. `buffer` has at least max_record_bytes. A corrupt record is std::errc::bad_message.
  IoResult read(std::span<char> buffer);
  void write(std::string_view bytes);

 private:
  struct Callbacks;

  void create_connection();
  std::string send_confirmation();
  std::string receive_confirmation();
  /// Whether the call of OpenSSL that returned `result` has failed, instead of waiting for bytes.
  bool is_failure(int result);

  const Credentials& credentials_;
  Role role_;
  Socket& socket_;
  ByteQueue& output_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> connection_;  ///< Null until the socket is first ready.
  Stage stage_ = Stage::handshake;
  std::uint32_t expected_server_index_;
  std::uint32_t peer_index_ = any_node;
  std::size_t read_byte_count_ = 0;
  std::error_code socket_error_;
};

}  // namespace reprise
