// A real Endpoint on an in-memory connection whose peer sends the input, and the parser of frames.
#include <algorithm>
#include <cstring>
#include <utility>

#include "fuzz/targets.hpp"
#include "network/endpoint.hpp"
#include "network/framing.hpp"
#include "network/tls_session.hpp"

namespace reprise::fuzzing {
namespace {

using Kind = ConnectionEvent::Kind;

struct Script {
  std::string_view unread_bytes;
  std::size_t segment_size = 1;
  bool is_closed = false;
  bool is_complete = true;  ///< The stream ends after `unread_bytes`.
};

class ScriptedSocket final : public Socket {
 public:
  explicit ScriptedSocket(Script& script) : script_(script) {}
  ScriptedSocket(const ScriptedSocket&) = delete;
  ScriptedSocket& operator=(const ScriptedSocket&) = delete;
  ~ScriptedSocket() override { script_.is_closed = true; }
  [[nodiscard]] int get_descriptor() const override { return 1; }
  IoResult read(std::span<char> buffer) override {
    if (script_.unread_bytes.empty() && script_.is_complete)
      return {0, std::make_error_code(std::errc::connection_reset)};
    require_property(!buffer.empty(), "a read has space for at least one byte");
    const std::size_t size = script_.unread_bytes.copy(buffer.data(), std::min(buffer.size(), script_.segment_size));
    script_.unread_bytes.remove_prefix(size);
    return {size, {}};
  }
  IoResult write(std::string_view bytes) override { return {bytes.size(), {}}; }
  std::size_t get_unacknowledged_bytes() override { return 0; }
  bool is_unresponsive() override { return false; }

 private:
  Script& script_;
};

class ScriptedListener final : public Listener {
 public:
  explicit ScriptedListener(Script& script) : socket_(std::make_unique<ScriptedSocket>(script)) {}
  [[nodiscard]] int get_descriptor() const override { return 0; }
  std::unique_ptr<Socket> accept() override { return std::move(socket_); }
  [[nodiscard]] std::uint16_t get_port() const override { return 0; }

 private:
  std::unique_ptr<Socket> socket_;
};

class AlwaysReadablePoller final : public Poller {
 public:
  void add(Pollable& /*source*/, std::uint64_t key) override { events_.push_back({key, true, false}); }
  void set_write_interest(Pollable& /*source*/, std::uint64_t /*key*/, bool /*is_interested*/) override {}
  std::span<const Event> wait(Duration /*timeout*/) override { return events_; }
  void wake() override {}

 private:
  std::vector<Event> events_;
};

class ScriptedPlatform final : public Platform, Network {
 public:
  Clock& get_clock() override { return get_system_clock(); }
  Network& get_network() override { return *this; }
  Disk& get_disk() override { throw PropertyViolation{"an endpoint uses no disk"}; }
  std::unique_ptr<Thread> start_thread(std::function<void()> /*body*/) override { return nullptr; }
  std::unique_ptr<Monitor> create_monitor() override { return nullptr; }
  std::string generate_random_bytes(std::size_t size) override {
    std::string bytes(size, 'n');
    return bytes;
  }
  std::unique_ptr<Listener> listen(const Address& /*address*/) override {
    return std::make_unique<ScriptedListener>(script);
  }
  std::unique_ptr<Socket> connect(const Address& /*address*/) override {
    return std::make_unique<ScriptedSocket>(script);
  }
  std::unique_ptr<Poller> create_poller() override { return std::make_unique<AlwaysReadablePoller>(); }

  Script script;
};

Credentials create_credentials(std::string secret = "secret") { return {std::move(secret), "run", "fuzz", 1, 0}; }

struct Transcript {
  std::string from_client;
  std::string from_server;
};

Transcript record_handshake(const Credentials& credentials) {
  QueueBufferPool pool;
  ByteQueue client_output(pool);
  ByteQueue server_output(pool);
  Script script{.unread_bytes = {}, .segment_size = max_frame_bytes, .is_complete = false};
  ScriptedSocket socket(script);
  TlsSession client(credentials, TlsSession::Role::client, any_node, socket, client_output);
  TlsSession server(credentials, TlsSession::Role::server, any_node, socket, server_output);
  for (bool is_client_turn = true; client.get_stage() != TlsSession::Stage::open; is_client_turn = !is_client_turn) {
    const ByteQueue& output = is_client_turn ? client_output : server_output;
    const std::size_t previous_size = output.get_size();
    require_property((is_client_turn ? client : server).continue_handshake().empty(),
                     "a peer with the secret is accepted");
    script.unread_bytes = output.get_bytes().substr(previous_size);
  }
  return {std::string(client_output.get_bytes()), std::string(server_output.get_bytes())};
}

/// Long inputs arrive in large segments, to keep their run short.
std::size_t get_segment_size(std::string_view stream) { return 1 + stream.size() % 61 * (1 + stream.size() / 256); }

void parse_unauthenticated_stream(std::string_view input) {
  for (const bool is_server : {true, false}) {
    ScriptedPlatform platform;
    platform.script = {input, get_segment_size(input)};
    Endpoint endpoint(platform, create_credentials(), is_server ? platform.listen({}) : nullptr);
    if (!is_server) endpoint.connect({});
    while (!platform.script.is_closed) {
      const auto event = endpoint.receive(Duration::zero());
      require_property(!event || event->kind == Kind::closed, "a peer without the secret is refused");
    }
    require_property(input.size() - platform.script.unread_bytes.size() <= 4096,
                     "at most 4,096 bytes are read from an unauthenticated peer");
  }
}

/// Encodes frames with the key of the fuzzed streams.
class StreamEncoder {
 public:
  void add_frame(Frame frame) { append_frame(cipher_, frame.type, {&frame.data, 1}, output_); }
  [[nodiscard]] std::string_view get_bytes() const { return output_.get_bytes(); }

 private:
  QueueBufferPool pool_;
  ByteQueue output_{pool_};
  FrameCipher cipher_{FrameKey{}};
};

std::string_view get_intact_frames(std::string_view stream) {
  // GCM is a stream cipher, so a second encryption with the same nonce gives the plaintext.
  FrameCipher cipher{FrameKey{}};
  StreamEncoder encoder;
  std::size_t end = 0;
  while (stream.size() - end >= sizeof(FrameHeader)) {
    std::uint32_t size = 0;
    std::memcpy(&size, &stream[end], 3);
    const std::string_view ciphertext = stream.substr(end + sizeof(FrameHeader), size);
    if (size > max_frame_bytes || ciphertext.size() < size) break;
    std::string data(size, '\0');
    cipher.encrypt_frame(0, {&ciphertext, 1}, data.data());
    encoder.add_frame({static_cast<std::uint8_t>(stream[end + 3]), data});
    if (!stream.substr(end).starts_with(encoder.get_bytes().substr(end))) break;
    end += sizeof(FrameHeader) + size;
  }
  return stream.substr(0, end);
}

void parse_frames(std::string_view input) {
  QueueBufferPool pool;
  FrameReader reader(pool, FrameKey{});
  StreamEncoder delivered_frames;
  for (std::size_t offset = 0; offset < input.size() && reader.get_error().empty();) {
    const std::span<char> buffer = reader.prepare_buffer();
    const std::size_t size = input.copy(buffer.data(), std::min(buffer.size(), get_segment_size(input)), offset);
    require_property(size > 0, "a read has space for at least one byte");
    reader.commit(size);
    offset += size;
    while (const auto frame = reader.pop_frame()) delivered_frames.add_frame(*frame);
  }
  require_property(delivered_frames.get_bytes() == get_intact_frames(input),
                   "exactly the frames before an invalid one arrive");
}

std::string encode_frames(std::initializer_list<std::size_t> sizes) {
  StreamEncoder encoder;
  for (const std::size_t size : sizes) encoder.add_frame({7, std::string(size, 'x')});
  return std::string(encoder.get_bytes());
}

}  // namespace

std::vector<Target> list_endpoint_targets() {
  const std::string frames = encode_frames({5, 0, 300});
  const Transcript recorded = record_handshake(create_credentials());
  const Transcript foreign = record_handshake(create_credentials("another secret"));
  return {{"handshake",
           parse_unauthenticated_stream,
           {foreign.from_client + frames, foreign.from_server + frames, recorded.from_client + frames, frames}},
          {"frames", parse_frames, {frames, encode_frames({5, 0, 300, 16380, 70000, 5, 0, 300})}}};
}

}  // namespace reprise::fuzzing
