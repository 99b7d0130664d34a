#include "network/endpoint.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <set>
#include <stdexcept>
#include <utility>

#include "network/framing.hpp"
#include "network/handshake.hpp"

namespace reprise {
namespace {

using Kind = ConnectionEvent::Kind;

constexpr std::uint64_t listener_key = 0;
constexpr std::uint64_t wake_source_key = std::uint64_t{1} << 62;
constexpr int max_accepts_per_event = 64;

struct Connection {
  ConnectionId id = 0;
  std::unique_ptr<Socket> socket;
  std::uint32_t peer_index = any_node;
  std::unique_ptr<Handshake> handshake;  ///< Null once the peer is authenticated.
  std::string handshake_input;
  Duration deadline{};
  bool is_incoming = false;
  bool has_write_failed = false;  ///< The frames that arrived before the failure are still delivered.
  FrameReader reader;
  SendQueue queue;
  std::string close_reason;
};

}  // namespace

class Endpoint::State {
 public:
  State(Platform& platform, Credentials credentials, std::unique_ptr<Listener> listener, EndpointLimits limits)
      : platform_(platform),
        credentials_(std::move(credentials)),
        limits_(limits),
        poller_(platform.get_network().create_poller()),
        listener_(std::move(listener)) {
    if (credentials_.secret.empty()) throw std::invalid_argument("credentials.secret must not be empty");
    if (listener_) poller_->add(*listener_, listener_key);
  }

  ConnectionId connect(const Address& address, std::uint32_t peer_index) {
    return add_connection(platform_.get_network().connect(address), Handshake::Role::client, peer_index).id;
  }

  void send(ConnectionId id, Frame frame) {
    const FrameHeader header(frame);
    Connection* connection = find_connection(id);
    if (connection == nullptr || connection->has_write_failed) return;
    const std::size_t size = header.get_bytes().size() + frame.data.size();
    std::size_t written_bytes = 0;
    if (!connection->handshake && connection->queue.get_size() == 0) {
      const IoResult result = connection->socket->write(header.get_bytes(), frame.data);
      connection->has_write_failed = static_cast<bool>(result.error);
      written_bytes = result.byte_count;
      if (result.error || written_bytes == size) return;
      poller_->set_write_interest(*connection->socket, id, true);
    }
    connection->queue.append(header.get_bytes(), frame.data, written_bytes);
    queued_bytes_ += size - written_bytes;
  }

  void close(ConnectionId id) {
    const auto entry = connections_.find(id);
    if (entry == connections_.end()) return;
    Connection& connection = *entry->second;
    end_handshake(connection);
    queued_bytes_ -= connection.queue.get_size();
    connection.socket.reset();
    if (reading_connection_ == &connection) reading_connection_ = nullptr;
    closed_connections_.push_back(std::move(entry->second));
    connections_.erase(entry);
  }

  std::optional<ConnectionEvent> receive(Duration timeout) {
    if (auto event = pop_event()) return event;
    const bool may_block = timeout > Duration::zero();
    const Duration deadline = may_block ? get_time() + std::min(timeout, no_timeout) : Duration::zero();
    while (true) {
      wait_for_sockets(timeout);
      if (auto event = pop_event()) return event;
      if (auto event = expire_handshakes()) return event;
      if (!may_block || is_woken_.exchange(false)) return std::nullopt;
      timeout = deadline - get_time();
      if (timeout <= Duration::zero()) return std::nullopt;
    }
  }

  std::optional<ConnectionEvent> pop_event() {
    closed_connections_.clear();
    while (true) {
      if (auto event = pop_frame()) return event;
      if (ready_sockets_.empty()) return std::nullopt;
      if (auto event = serve_ready_socket()) return event;
    }
  }

  void wake() {
    if (!is_woken_.exchange(true) && is_blocked_) poller_->wake();
  }

  void set_wake_source(Pollable& source, std::function<void()> clear_source) {
    poller_->add(source, wake_source_key);
    clear_wake_source_ = std::move(clear_source);
  }

  bool is_unresponsive(ConnectionId id) {
    const Connection* connection = find_connection(id);
    return connection != nullptr && connection->socket->is_unresponsive();
  }

  [[nodiscard]] std::size_t get_queued_bytes(ConnectionId id) const {
    const Connection* connection = find_connection(id);
    return connection == nullptr ? 0 : connection->queue.get_size();
  }

  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }

  void linger(Duration timeout) {
    const auto has_unacknowledged_bytes = [](const auto& entry) {
      const Connection& connection = *entry.second;
      return connection.queue.get_size() > 0 ||
             (!connection.handshake && connection.socket->get_unacknowledged_bytes() > 0);
    };
    const Duration deadline = get_time() + timeout;
    while (std::any_of(connections_.begin(), connections_.end(), has_unacknowledged_bytes) && get_time() < deadline) {
      receive(std::chrono::milliseconds(1));
    }
  }

 private:
  Duration get_time() { return platform_.get_clock().get_time(); }

  [[nodiscard]] Connection* find_connection(ConnectionId id) const {
    const auto entry = connections_.find(id);
    return entry == connections_.end() ? nullptr : entry->second.get();
  }

  Connection& add_connection(std::unique_ptr<Socket> socket, Handshake::Role role, std::uint32_t peer_index) {
    auto connection = std::make_unique<Connection>();
    const ConnectionId id = connection->id = ++last_id_;
    connection->socket = std::move(socket);
    connection->peer_index = peer_index;
    connection->handshake = std::make_unique<Handshake>(platform_, credentials_, role, peer_index);
    connection->is_incoming = role == Handshake::Role::server;
    poller_->add(*connection->socket, id);
    set_deadline(*connection, limits_.handshake_timeout);
    return *(connections_[id] = std::move(connection));
  }

  void set_deadline(Connection& connection, Duration timeout) {
    deadlines_.erase({connection.deadline, connection.id});
    connection.deadline = get_time() + timeout;
    deadlines_.emplace(connection.deadline, connection.id);
  }

  void end_handshake(Connection& connection) {
    deadlines_.erase({connection.deadline, connection.id});
    unauthenticated_ids_.erase(connection.id);
    connection.handshake.reset();
  }

  /// The owner never learns of an incoming connection that fails before it is authenticated.
  std::optional<ConnectionEvent> fail_connection(Connection& connection, std::string reason,
                                                 std::error_code error = {}) {
    const bool is_known = !connection.is_incoming || !connection.handshake;
    connection.close_reason = std::move(reason);
    close(connection.id);
    if (!is_known) return std::nullopt;
    return ConnectionEvent{Kind::closed, connection.id, connection.peer_index, connection.close_reason, 0, error};
  }

  void wait_for_sockets(Duration timeout) {
    if (timeout > Duration::zero()) {
      if (!deadlines_.empty()) timeout = std::min(timeout, deadlines_.begin()->first - get_time());
      is_blocked_ = true;  // Sequential consistency with wake(): either it sees this store, or we see its store.
      if (is_woken_) timeout = Duration::zero();
    }
    const auto events = poller_->wait(std::max(timeout, Duration::zero()));
    is_blocked_.store(false, std::memory_order_relaxed);
    ready_sockets_.assign(events.begin(), events.end());
  }

  std::optional<ConnectionEvent> expire_handshakes() {
    while (!deadlines_.empty() && deadlines_.begin()->first <= get_time()) {
      Connection& connection = *find_connection(deadlines_.begin()->second);
      if (auto event = fail_connection(connection, "the handshake timed out")) return event;
    }
    return std::nullopt;
  }

  std::optional<ConnectionEvent> pop_frame() {
    if (reading_connection_ == nullptr) return std::nullopt;
    Connection& connection = *reading_connection_;
    if (const auto frame = connection.reader.pop_frame()) {
      return ConnectionEvent{Kind::frame, connection.id, connection.peer_index, frame->data, frame->type};
    }
    reading_connection_ = nullptr;
    if (!connection.reader.is_oversized()) return std::nullopt;
    return fail_connection(connection, fmt::format("the peer sent a frame of more than {} bytes", max_frame_bytes));
  }

  std::optional<ConnectionEvent> serve_ready_socket() {
    Poller::Event& pending = ready_sockets_.front();
    Connection* connection = find_connection(pending.key);
    if (connection != nullptr && std::exchange(pending.is_writable, false)) return flush_queue(*connection);
    const Poller::Event event = pending;
    ready_sockets_.pop_front();
    if (event.key == listener_key) accept_connections();
    if (event.key == wake_source_key) {
      clear_wake_source_();
      is_woken_ = true;
    }
    if (connection == nullptr || !event.is_readable) return std::nullopt;
    if (connection->handshake) return continue_handshake(*connection);
    const IoResult result = connection->socket->read(connection->reader.prepare_buffer());
    if (result.error) return fail_connection(*connection, result.error.message(), result.error);
    connection->reader.commit(result.byte_count);
    reading_connection_ = connection;
    return std::nullopt;
  }

  std::optional<ConnectionEvent> flush_queue(Connection& connection) {
    const IoResult result = connection.socket->write(connection.queue.get_bytes(), {});
    connection.has_write_failed = static_cast<bool>(result.error);
    const std::size_t byte_count = result.error ? connection.queue.get_size() : result.byte_count;
    connection.queue.consume(byte_count);
    queued_bytes_ -= byte_count;
    if (connection.queue.get_size() > 0) return std::nullopt;
    poller_->set_write_interest(*connection.socket, connection.id, false);
    if (result.error) return std::nullopt;
    return ConnectionEvent{Kind::drained, connection.id, connection.peer_index, {}};
  }

  void accept_connections() {
    for (int count = 0; count < max_accepts_per_event; ++count) {
      auto socket = listener_->accept();
      if (!socket) return;
      Connection& connection = add_connection(std::move(socket), Handshake::Role::server, any_node);
      unauthenticated_ids_.insert(connection.id);
      if (!write_handshake_message(connection, connection.handshake->get_challenge())) close(connection.id);
      if (unauthenticated_ids_.size() > limits_.max_unauthenticated_connections) close(*unauthenticated_ids_.begin());
    }
  }

  /// The whole handshake fits in the smallest socket buffer, so a partial write is a failure.
  static bool write_handshake_message(Connection& connection, std::string_view message) {
    return message.empty() || connection.socket->write(message, {}).byte_count == message.size();
  }

  /// Never reads beyond the expected handshake message.
  std::optional<ConnectionEvent> continue_handshake(Connection& connection) {
    Handshake& handshake = *connection.handshake;
    std::string& input = connection.handshake_input;
    std::string buffer(handshake.get_expected_size() - input.size(), '\0');
    const IoResult result = connection.socket->read(buffer);
    if (result.error) return fail_connection(connection, result.error.message(), result.error);
    input.append(buffer, 0, result.byte_count);
    if (input.size() < handshake.get_expected_size()) return std::nullopt;

    Handshake::Step step = handshake.process_message(std::exchange(input, {}));
    if (!write_handshake_message(connection, step.reply)) step.error = "the peer disconnected during the handshake";
    if (!step.error.empty()) return fail_connection(connection, std::move(step.error));
    if (handshake.get_stage() != Handshake::Stage::finished) {
      set_deadline(connection, limits_.confirmation_timeout);
      return std::nullopt;
    }
    connection.peer_index = handshake.get_peer_index();
    end_handshake(connection);
    if (connection.queue.get_size() > 0) poller_->set_write_interest(*connection.socket, connection.id, true);
    return ConnectionEvent{Kind::opened, connection.id, connection.peer_index, {}};
  }

  Platform& platform_;
  Credentials credentials_;
  EndpointLimits limits_;
  std::unique_ptr<Poller> poller_;
  std::unique_ptr<Listener> listener_;
  std::function<void()> clear_wake_source_;

  ConnectionId last_id_ = 0;
  std::map<ConnectionId, std::unique_ptr<Connection>> connections_;
  std::vector<std::unique_ptr<Connection>> closed_connections_;  ///< Own the data of the last event.
  std::set<std::pair<Duration, ConnectionId>> deadlines_;
  std::set<ConnectionId> unauthenticated_ids_;  ///< Incoming connections only.
  std::size_t queued_bytes_ = 0;

  std::deque<Poller::Event> ready_sockets_;
  Connection* reading_connection_ = nullptr;  ///< The only connection that may hold complete frames.
  std::atomic<bool> is_woken_ = false;
  std::atomic<bool> is_blocked_ = false;
};

Endpoint::Endpoint(Platform& platform, Credentials credentials, std::unique_ptr<Listener> listener,
                   EndpointLimits limits)
    : state_(std::make_unique<State>(platform, std::move(credentials), std::move(listener), limits)) {}
Endpoint::~Endpoint() = default;

ConnectionId Endpoint::connect(const Address& address, std::uint32_t peer_index) {
  return state_->connect(address, peer_index);
}
void Endpoint::send(ConnectionId connection, std::string_view frame, std::uint8_t frame_type) {
  state_->send(connection, {frame_type, frame});
}
void Endpoint::close(ConnectionId connection) { state_->close(connection); }
std::optional<ConnectionEvent> Endpoint::receive(Duration timeout) { return state_->receive(timeout); }
std::optional<ConnectionEvent> Endpoint::pop_event() { return state_->pop_event(); }
void Endpoint::wake() { state_->wake(); }
void Endpoint::set_wake_source(Pollable& source, std::function<void()> clear_source) {
  state_->set_wake_source(source, std::move(clear_source));
}
bool Endpoint::is_unresponsive(ConnectionId connection) { return state_->is_unresponsive(connection); }
std::size_t Endpoint::get_queued_bytes(ConnectionId connection) const { return state_->get_queued_bytes(connection); }
std::size_t Endpoint::get_queued_bytes() const { return state_->get_queued_bytes(); }
void Endpoint::linger(Duration timeout) { state_->linger(timeout); }

}  // namespace reprise
