#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "network/credentials.hpp"
#include "platform/platform.hpp"

namespace reprise {

/// One end of the mutual challenge-response that opens a connection. It consists of three fixed-size messages:
///
///     server -> client   challenge:     version, server index, server nonce
///     client -> server   proof:         client index, client nonce, HMAC("client", transcript)
///     server -> client   confirmation:  HMAC("server", transcript)
///
/// The transcript holds both indices, both nonces, the run id, the purpose and the epoch. The server reveals nothing
/// that depends on the secret to an unauthenticated client, and a client that has finished knows that the server has.
class Handshake {
 public:
  enum class Stage { awaiting_challenge, awaiting_proof, awaiting_confirmation, finished };
  enum class Role { client, server };

  struct Step {
    std::string reply;
    std::string error;  ///< Empty unless the peer is refused.
  };

  /// `credentials` must outlive this object.
  Handshake(Platform& platform, const Credentials& credentials, Role role, std::uint32_t expected_peer_index);

  /// The message that a server sends first.
  [[nodiscard]] const std::string& get_challenge() const { return challenge_; }
  [[nodiscard]] Stage get_stage() const { return stage_; }
  [[nodiscard]] std::size_t get_expected_size() const;
  /// Authenticated only in Stage::finished.
  [[nodiscard]] std::uint32_t get_peer_index() const { return peer_index_; }
  /// `message` has get_expected_size() bytes.
  Step process_message(std::string_view message);

 private:
  Step process_challenge(std::string_view message);
  Step process_proof(std::string_view message);
  [[nodiscard]] std::string compute_signature(std::string_view role_name) const;
  [[nodiscard]] bool verify_signature(std::string_view role_name, std::string_view signature) const;

  const Credentials& credentials_;
  Stage stage_;
  std::uint32_t peer_index_;
  std::string challenge_;
  std::string client_identity_;  ///< The proof without its signature.
};

}  // namespace reprise
