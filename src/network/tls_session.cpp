#include "network/tls_session.hpp"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <cinttypes>
#include <cstdio>

#include "network/openssl_error.hpp"
#include "platform/version.hpp"

namespace reprise {
namespace {

/// Bounds the work and memory that an unauthenticated peer can cause.
constexpr std::size_t max_handshake_bytes = 4096;
/// The record header, a node index, the content type and the authentication tag.
constexpr std::size_t confirmation_record_bytes = 5 + sizeof(std::uint32_t) + 1 + 16;

/// Writes the pre-shared key to `key`, and returns its size or 0.
unsigned derive_key(const Credentials& credentials, unsigned char* key) {
  const std::string label = fmt::format("reprise {} {},{},{}{}", get_version(), credentials.epoch,
                                        credentials.run_id.size(), credentials.run_id, credentials.purpose);
  unsigned size = 0;
  HMAC(EVP_sha256(), credentials.secret.data(), static_cast<int>(credentials.secret.size()),
       reinterpret_cast<const unsigned char*>(label.data()), label.size(), key, &size);
  return size;
}

}  // namespace

struct TlsSession::Callbacks {
  static TlsSession& get_session(BIO* stream) { return *static_cast<TlsSession*>(BIO_get_data(stream)); }

  static int read_socket(BIO* stream, char* buffer, std::size_t size, std::size_t* byte_count) {
    TlsSession& session = get_session(stream);
    BIO_clear_retry_flags(stream);
    if (session.stage_ != Stage::open && session.read_byte_count_ + size > max_handshake_bytes) return 0;
    const IoResult result = session.socket_.read({buffer, size});
    session.socket_error_ = result.error;
    session.read_byte_count_ += * byte_count = result.byte_count;
    if (result.byte_count == 0 && !result.error) BIO_set_retry_read(stream);
    return result.byte_count > 0 ? 1 : 0;
  }

  static int append_output(BIO* stream, const char* bytes, std::size_t size, std::size_t* byte_count) {
    get_session(stream).output_.append({bytes, size});
    *byte_count = size;
    return 1;
  }

  static long control_stream(BIO* /*stream*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static unsigned get_client_key(SSL* connection, const char* /*hint*/, char* identity, unsigned max_identity_size,
                                 unsigned char* key, unsigned /*max_key_size*/) {
    const TlsSession& session = get_session(SSL_get_rbio(connection));
    std::snprintf(identity, max_identity_size, "%08" PRIx32 " %08" PRIx32, session.credentials_.node_index,
                  session.expected_server_index_);
    return derive_key(session.credentials_, key);
  }

  static unsigned get_server_key(SSL* connection, const char* identity, unsigned char* key, unsigned /*max_key_size*/) {
    TlsSession& session = get_session(SSL_get_rbio(connection));
    const int field_count =
        std::sscanf(identity, "%8" SCNx32 " %8" SCNx32, &session.peer_index_, &session.expected_server_index_);
    Credentials credentials = session.credentials_;
    if (credentials.is_joinable && session.peer_index_ == joining_node) credentials.run_id.clear();
    return field_count == 2 ? derive_key(credentials, key) : 0;
  }

  static SSL_CTX* create_context() {
    // Background threads may use their sessions while the program's thread runs the exit handlers.
    OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    check_openssl_call(context != nullptr, "SSL_CTX_new");
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    check_openssl_call(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1, "SSL_CTX_set_ciphersuites");
    // The default group depends on the machine. With P-384, a handshake costs 10 times as much. FIPS has no X25519.
    check_openssl_call(
        SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1 || SSL_CTX_set1_groups_list(context, "P-256") == 1,
        "SSL_CTX_set1_groups_list");
    SSL_CTX_set_psk_client_callback(context, get_client_key);
    SSL_CTX_set_psk_server_callback(context, get_server_key);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_block_padding(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    return context;
  }

  static BIO_METHOD* create_stream_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "reprise socket");
    check_openssl_call(method != nullptr, "BIO_meth_new");
    BIO_meth_set_read_ex(method, read_socket);
    BIO_meth_set_write_ex(method, append_output);
    BIO_meth_set_ctrl(method, control_stream);
    return method;
  }
};

TlsSession::TlsSession(const Credentials& credentials, Role role, std::uint32_t expected_peer_index, Socket& socket,
                       ByteQueue& output)
    : credentials_(credentials),
      role_(role),
      socket_(socket),
      output_(output),
      connection_(nullptr, SSL_free),
      expected_server_index_(expected_peer_index) {}

void TlsSession::create_connection() {
  static SSL_CTX* const context = Callbacks::create_context();
  static BIO_METHOD* const stream_method = Callbacks::create_stream_method();
  connection_.reset(SSL_new(context));
  check_openssl_call(connection_ != nullptr, "SSL_new");
  BIO* stream = BIO_new(stream_method);
  check_openssl_call(stream != nullptr, "BIO_new");
  BIO_set_data(stream, this);
  BIO_set_init(stream, 1);
  SSL_set_bio(connection_.get(), stream, stream);
  if (role_ == Role::server) return SSL_set_accept_state(connection_.get());
  // No authority is trusted, so this refuses every server that presents a certificate instead of using the key.
  SSL_set_verify(connection_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(connection_.get());
}

std::string TlsSession::continue_handshake() {
  if (stage_ == Stage::awaiting_confirmation) return receive_confirmation();
  if (!connection_) create_connection();
  ERR_clear_error();
  const int result = SSL_do_handshake(connection_.get());
  if (is_failure(result)) {
    if (socket_error_) return socket_error_.message();
    // A client that has read nothing has failed by itself, and would do so again.
    check_openssl_call(role_ == Role::server || read_byte_count_ != 0,
                       "starting TLS 1.3 with this machine's OpenSSL configuration");
    return "authentication failed: the peer has another secret, run id, purpose, epoch or version";
  }
  if (result != 1) return "";
  if (role_ == Role::server) return send_confirmation();
  stage_ = Stage::awaiting_confirmation;
  read_byte_count_ = 0;
  return "";
}

std::string TlsSession::send_confirmation() {
  const std::uint32_t index = credentials_.node_index;
  write({reinterpret_cast<const char*>(&index), sizeof index});
  if (expected_server_index_ != any_node && expected_server_index_ != index) return "the peer expected another node";
  stage_ = Stage::open;
  return "";
}

std::string TlsSession::receive_confirmation() {
  const IoResult result = read({reinterpret_cast<char*>(&peer_index_), sizeof peer_index_});
  if (result.error) return result.error.message();
  // The wait for the confirmation may have no timeout, so it must not depend on a corrupt record length.
  if (result.byte_count == 0) return read_byte_count_ < confirmation_record_bytes ? "" : "the confirmation is corrupt";
  if (expected_server_index_ != any_node && expected_server_index_ != peer_index_) {
    return fmt::format("expected node {}, but the peer is node {}", expected_server_index_, peer_index_);
  }
  stage_ = Stage::open;
  return "";
}

FrameKeys TlsSession::export_frame_keys() {
  constexpr std::string_view label = "EXPERIMENTAL reprise frame keys";
  std::array<FrameKey, 2> keys{};
  check_openssl_call(SSL_export_keying_material(connection_.get(), reinterpret_cast<unsigned char*>(keys.data()),
                                                sizeof keys, label.data(), label.size(), nullptr, 0, 0) == 1,
                     "SSL_export_keying_material");
  return role_ == Role::client ? FrameKeys{keys[0], keys[1]} : FrameKeys{keys[1], keys[0]};
}

IoResult TlsSession::read(std::span<char> buffer) {
  std::size_t byte_count = 0;
  ERR_clear_error();
  if (!is_failure(SSL_read_ex(connection_.get(), buffer.data(), buffer.size(), &byte_count))) return {byte_count, {}};
  return {0, socket_error_ ? socket_error_ : std::make_error_code(std::errc::bad_message)};
}

void TlsSession::write(std::string_view bytes) {
  std::size_t byte_count = 0;
  ERR_clear_error();
  check_openssl_call(SSL_write_ex(connection_.get(), bytes.data(), bytes.size(), &byte_count) == 1, "SSL_write_ex");
}

bool TlsSession::is_failure(int result) {
  return result != 1 && SSL_get_error(connection_.get(), result) != SSL_ERROR_WANT_READ;
}

}  // namespace reprise
