#include "cluster/system/grpc_connection.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <nghttp2/nghttp2.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <array>
#include <vector>

#include "cluster/host.hpp"

namespace reprise::cluster {
namespace {

/// A flag for compression, and the length.
constexpr std::size_t grpc_header_size = 5;
constexpr std::size_t max_grpc_response_bytes = std::size_t{16} << 20;

nghttp2_nv create_header(std::string_view name, std::string_view value) {
  const auto get_bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));  // nghttp2 only copies them.
  };
  return {get_bytes(name), get_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

class Http2Connection final : public GrpcConnection {
 public:
  Http2Connection(const Address& address, const TlsFiles& tls)
      : authority_(format_address(address)), socket_(get_system_network().connect(address)) {
    create_tls_connection(address.host, tls);
    nghttp2_session_callbacks* callbacks = nullptr;
    check_result(nghttp2_session_callbacks_new(&callbacks));
    nghttp2_session_callbacks_set_on_header_callback(callbacks, receive_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, receive_data);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, end_stream);
    nghttp2_session* session = nullptr;
    const int result = nghttp2_session_client_new(&session, callbacks, this);
    nghttp2_session_callbacks_del(callbacks);
    check_result(result);
    session_.reset(session);
    check_result(nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, nullptr, 0));
  }

  GrpcResponse call_method(const std::string& path, const std::string& message, const std::string& token,
                           Duration timeout) override {
    deadline_ = get_system_clock().get_time() + timeout;
    const std::uint32_t length = htonl(message.size());
    unsent_request_ = '\0' + std::string(reinterpret_cast<const char*>(&length), sizeof length) + message;
    response_ = {};
    is_stream_open_ = true;
    std::vector headers{create_header(":method", "POST"),
                        create_header(":scheme", "https"),
                        create_header(":authority", authority_),
                        create_header(":path", path),
                        create_header("content-type", "application/grpc"),
                        create_header("te", "trailers")};
    if (!token.empty()) headers.push_back(create_header("token", token));
    const nghttp2_data_provider body{{}, provide_data};
    check_result(nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &body, nullptr));
    while (is_stream_open_) exchange_frames();
    if (response_.code < 0) throw_failure("the call ended without a gRPC status");
    response_.message.erase(0, grpc_header_size);
    return std::move(response_);
  }

 private:
  static Http2Connection& get_connection(void* pointer) { return *static_cast<Http2Connection*>(pointer); }

  static ssize_t provide_data(nghttp2_session* /*session*/, std::int32_t /*stream*/, std::uint8_t* buffer,
                              std::size_t capacity, std::uint32_t* flags, nghttp2_data_source* /*source*/, void* self) {
    std::string& request = get_connection(self).unsent_request_;
    const std::size_t size = request.copy(reinterpret_cast<char*>(buffer), capacity);
    if (request.erase(0, size).empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static int receive_header(nghttp2_session* /*session*/, const nghttp2_frame* /*frame*/, const std::uint8_t* name,
                            std::size_t name_size, const std::uint8_t* value, std::size_t value_size,
                            std::uint8_t /*flags*/, void* self) {
    const std::string key(name, name + name_size);
    const std::string text(value, value + value_size);
    if (key == "grpc-status") get_connection(self).response_.code = std::atoi(text.c_str());
    if (key == "grpc-message") get_connection(self).response_.error = text;
    return 0;
  }

  static int receive_data(nghttp2_session* /*session*/, std::uint8_t /*flags*/, std::int32_t /*stream*/,
                          const std::uint8_t* bytes, std::size_t size, void* self) {
    const std::string& message = get_connection(self).response_.message.append(bytes, bytes + size);
    return message.size() <= max_grpc_response_bytes ? 0 : NGHTTP2_ERR_CALLBACK_FAILURE;
  }

  static int end_stream(nghttp2_session* /*session*/, std::int32_t /*stream*/, std::uint32_t /*error*/, void* self) {
    get_connection(self).is_stream_open_ = false;
    return 0;
  }

  [[noreturn]] static void throw_failure(std::string_view reason) {
    throw MetadataStoreError(fmt::format("gRPC: {}", reason));
  }

  static ssize_t check_result(ssize_t result) {
    if (result < 0) throw_failure(nghttp2_strerror(static_cast<int>(result)));
    return result;
  }

  static void check_tls_call(bool is_successful) {
    if (is_successful) return;
    const char* reason = ERR_reason_error_string(ERR_get_error());
    throw_failure(reason != nullptr ? reason : "the connection has ended");
  }

  void create_tls_connection(const std::string& host, const TlsFiles& tls) {
    const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
    check_tls_call(context != nullptr);
    check_tls_call((tls.authority.empty()
                        ? SSL_CTX_set_default_verify_paths(context.get())
                        : SSL_CTX_load_verify_locations(context.get(), tls.authority.c_str(), nullptr)) == 1);
    check_tls_call(SSL_CTX_use_certificate_chain_file(context.get(), tls.certificate.c_str()) == 1 &&
                   SSL_CTX_use_PrivateKey_file(context.get(), tls.key.c_str(), SSL_FILETYPE_PEM) == 1);
    tls_.reset(SSL_new(context.get()));
    check_tls_call(tls_ != nullptr);
    SSL_set_verify(tls_.get(), SSL_VERIFY_PEER, nullptr);
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls_.get()), host.c_str()) != 1) {
      check_tls_call(X509_VERIFY_PARAM_set1_host(SSL_get0_param(tls_.get()), host.data(), host.size()) == 1 &&
                     SSL_set_tlsext_host_name(tls_.get(), host.c_str()) == 1);
    }
    constexpr std::array<unsigned char, 3> protocols{2, 'h', '2'};
    check_tls_call(SSL_set_alpn_protos(tls_.get(), protocols.data(), protocols.size()) == 0 &&
                   SSL_set_fd(tls_.get(), socket_->get_descriptor()) == 1);
    SSL_set_connect_state(tls_.get());
  }

  /// Repeats `call` of OpenSSL until it succeeds, and returns its result.
  template <class Call>
  int complete_tls_call(const Call& call) {
    while (true) {
      ERR_clear_error();
      const int result = call();
      if (result > 0) return result;
      const int error = SSL_get_error(tls_.get(), result);
      check_tls_call(error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE);
      const auto timeout_ms = (deadline_ - get_system_clock().get_time()) / std::chrono::milliseconds(1);
      if (timeout_ms <= 0) throw_failure("timeout");
      pollfd source{socket_->get_descriptor(), static_cast<short>(error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT), 0};
      poll(&source, 1, static_cast<int>(timeout_ms));
    }
  }

  /// Sends the pending frames, and processes the next bytes that arrive.
  void exchange_frames() {
    const std::uint8_t* output = nullptr;
    while (const ssize_t size = check_result(nghttp2_session_mem_send(session_.get(), &output)))
      complete_tls_call([&] { return SSL_write(tls_.get(), output, static_cast<int>(size)); });
    if (!is_stream_open_) return;
    std::array<std::uint8_t, 16 << 10> input{};
    const int size = complete_tls_call([&] { return SSL_read(tls_.get(), input.data(), input.size()); });
    check_result(nghttp2_session_mem_recv(session_.get(), input.data(), size));
  }

  std::string authority_;
  std::unique_ptr<Socket> socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  std::unique_ptr<nghttp2_session, decltype(&nghttp2_session_del)> session_{nullptr, nghttp2_session_del};
  // Of the call in progress.
  Duration deadline_{};
  std::string unsent_request_;
  GrpcResponse response_;
  bool is_stream_open_ = false;
};

}  // namespace

std::unique_ptr<GrpcConnection> connect_grpc(const Address& address, const TlsFiles& tls) {
  return std::make_unique<Http2Connection>(address, tls);
}

}  // namespace reprise::cluster
