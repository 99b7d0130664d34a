// A real Endpoint on an in-memory connection whose peer sends the input.
#include <algorithm>
#include <cstring>
#include <utility>

#include "fuzz/targets.hpp"
#include "network/endpoint.hpp"
#include "network/framing.hpp"
#include "network/handshake.hpp"

namespace reprise::fuzzing {
namespace {

using Kind = ConnectionEvent::Kind;

struct Script {
  std::string_view unread_bytes;
  std::size_t segment_size = 1;
  bool is_closed = false;
};

class ScriptedSocket final : public Socket {
 public:
  explicit ScriptedSocket(Script& script) : script_(script) {}
  ScriptedSocket(const ScriptedSocket&) = delete;
  ScriptedSocket& operator=(const ScriptedSocket&) = delete;
  ~ScriptedSocket() override { script_.is_closed = true; }
  [[nodiscard]] int get_descriptor() const override { return 1; }
  IoResult read(std::span<char> buffer) override {
    if (script_.unread_bytes.empty()) return {0, std::make_error_code(std::errc::connection_reset)};
    require_property(!buffer.empty(), "a read has space for at least one byte");
    const std::size_t size = script_.unread_bytes.copy(buffer.data(), std::min(buffer.size(), script_.segment_size));
    script_.unread_bytes.remove_prefix(size);
    return {size, {}};
  }
  IoResult write(std::string_view head, std::string_view tail) override { return {head.size() + tail.size(), {}}; }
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

/// Its nonces are constant, so that a valid proof can be computed in advance.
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

Transcript create_handshake(const Credentials& credentials) {
  ScriptedPlatform platform;
  Handshake server(platform, credentials, Handshake::Role::server, any_node);
  Handshake client(platform, credentials, Handshake::Role::client, any_node);
  const std::string proof = client.process_message(server.get_challenge()).reply;
  return {proof, server.get_challenge() + server.process_message(proof).reply};
}

struct Outcome {
  bool has_opened = false;
  std::string frames;  ///< With their headers.
  std::size_t read_bytes = 0;
};

Outcome run_endpoint(Handshake::Role role, std::string_view stream) {
  ScriptedPlatform platform;
  // Long inputs arrive in large segments, to keep their run short.
  platform.script = {stream, 1 + stream.size() % 61 * (1 + stream.size() / 256)};
  const bool is_server = role == Handshake::Role::server;
  Endpoint endpoint(platform, create_credentials(), is_server ? platform.listen({}) : nullptr);
  if (!is_server) endpoint.connect({});
  Outcome outcome;
  while (!platform.script.is_closed) {
    const auto event = endpoint.receive(Duration::zero());
    if (event && event->kind == Kind::opened) outcome.has_opened = true;
    if (!event || event->kind != Kind::frame) continue;
    outcome.frames.append(FrameHeader({event->frame_type, event->data}).get_bytes()).append(event->data);
  }
  outcome.read_bytes = stream.size() - platform.script.unread_bytes.size();
  return outcome;
}

void parse_unauthenticated_stream(std::string_view input) {
  static const Transcript valid = create_handshake(create_credentials());
  for (const auto& [role, handshake_bytes] : {std::pair(Handshake::Role::server, valid.from_client.size()),
                                              std::pair(Handshake::Role::client, valid.from_server.size())}) {
    const Outcome outcome = run_endpoint(role, input);
    require_property(!outcome.has_opened && outcome.frames.empty(), "a peer without the secret is refused");
    require_property(outcome.read_bytes <= handshake_bytes, "nothing after a refused handshake is read");
  }
}

std::string_view get_complete_frames(std::string_view stream) {
  std::size_t end = 0;
  while (stream.size() - end >= 4) {
    std::uint32_t size = 0;
    std::memcpy(&size, &stream[end], 3);
    if (size > max_frame_bytes || size > stream.size() - end - 4) break;
    end += 4 + size;
  }
  return stream.substr(0, end);
}

void parse_frames(std::string_view input) {
  static const Transcript valid = create_handshake(create_credentials());
  const Outcome outcome = input.size() % 2 == 0
                              ? run_endpoint(Handshake::Role::server, valid.from_client + std::string(input))
                              : run_endpoint(Handshake::Role::client, valid.from_server + std::string(input));
  require_property(outcome.has_opened, "a peer with the secret is accepted");
  require_property(outcome.frames == get_complete_frames(input), "exactly the complete frames are delivered");
}

std::string encode_frame(std::size_t size) {
  const std::string data(size, 'x');
  return std::string(FrameHeader({7, data}).get_bytes()) + data;
}

}  // namespace

std::vector<Target> list_endpoint_targets() {
  const std::string frames = encode_frame(5) + encode_frame(0) + encode_frame(300);
  const Transcript foreign = create_handshake(create_credentials("another secret"));
  return {
      {"handshake", parse_unauthenticated_stream, {foreign.from_client + frames, foreign.from_server + frames, frames}},
      {"frames", parse_frames, {frames, frames + encode_frame(16380) + encode_frame(40000) + frames}}};
}

}  // namespace reprise::fuzzing
