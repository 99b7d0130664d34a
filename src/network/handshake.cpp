#include "network/handshake.hpp"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <bit>
#include <cstring>
#include <stdexcept>

namespace reprise {
namespace {

static_assert(std::endian::native == std::endian::little, "The wire format is little-endian");

constexpr std::string_view protocol_version = "reprise1";
constexpr std::size_t nonce_bytes = 16;
constexpr std::size_t identity_bytes = sizeof(std::uint32_t) + nonce_bytes;
constexpr std::size_t signature_bytes = 32;
constexpr const char* mismatch_error = "authentication failed: the peer has another secret, run id, purpose or epoch";

std::uint32_t decode_index(std::string_view identity) {
  std::uint32_t index = 0;
  std::memcpy(&index, identity.data(), sizeof index);
  return index;
}

}  // namespace

Handshake::Handshake(Platform& platform, const Credentials& credentials, Role role, std::uint32_t expected_peer_index)
    : credentials_(credentials),
      stage_(role == Role::client ? Stage::awaiting_challenge : Stage::awaiting_proof),
      peer_index_(expected_peer_index) {
  std::string identity = platform.generate_random_bytes(identity_bytes);
  std::memcpy(identity.data(), &credentials.node_index, sizeof credentials.node_index);
  if (role == Role::client) {
    client_identity_ = identity;
  } else {
    challenge_ = std::string(protocol_version) + identity;
  }
}

std::size_t Handshake::get_expected_size() const {
  if (stage_ == Stage::awaiting_challenge) return protocol_version.size() + identity_bytes;
  return stage_ == Stage::awaiting_proof ? identity_bytes + signature_bytes : signature_bytes;
}

Handshake::Step Handshake::process_message(std::string_view message) {
  if (stage_ == Stage::awaiting_challenge) return process_challenge(message);
  if (stage_ == Stage::awaiting_proof) return process_proof(message);
  if (!verify_signature("server", message)) return {"", mismatch_error};
  stage_ = Stage::finished;
  return {};
}

Handshake::Step Handshake::process_challenge(std::string_view message) {
  if (!message.starts_with(protocol_version)) {
    return {"", fmt::format("the peer does not speak the protocol '{}'", protocol_version)};
  }
  const std::uint32_t server_index = decode_index(message.substr(protocol_version.size()));
  if (peer_index_ != any_node && server_index != peer_index_) {
    return {"", fmt::format("expected node {}, but the peer is node {}", peer_index_, server_index)};
  }
  peer_index_ = server_index;
  challenge_ = message;
  stage_ = Stage::awaiting_confirmation;
  return {client_identity_ + compute_signature("client"), ""};
}

Handshake::Step Handshake::process_proof(std::string_view message) {
  client_identity_ = message.substr(0, identity_bytes);
  // An invalid confirmation tells the client that it was refused, and not merely disconnected.
  if (!verify_signature("client", message.substr(identity_bytes))) {
    return {std::string(signature_bytes, '\0'), mismatch_error};
  }
  peer_index_ = decode_index(client_identity_);
  stage_ = Stage::finished;
  return {compute_signature("server"), ""};
}

std::string Handshake::compute_signature(std::string_view role_name) const {
  const std::string transcript =
      fmt::format("{}{}{}{},{},{}{}", role_name, challenge_, client_identity_, credentials_.epoch,
                  credentials_.run_id.size(), credentials_.run_id, credentials_.purpose);
  std::string signature(signature_bytes, '\0');
  if (HMAC(EVP_sha256(), credentials_.secret.data(), static_cast<int>(credentials_.secret.size()),
           reinterpret_cast<const unsigned char*>(transcript.data()), transcript.size(),
           reinterpret_cast<unsigned char*>(signature.data()), nullptr) == nullptr) {
    throw std::runtime_error("HMAC-SHA256 failed");
  }
  return signature;
}

bool Handshake::verify_signature(std::string_view role_name, std::string_view signature) const {
  return CRYPTO_memcmp(compute_signature(role_name).data(), signature.data(), signature_bytes) == 0;
}

}  // namespace reprise
