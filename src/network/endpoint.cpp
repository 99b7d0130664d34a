#include "network/endpoint.hpp"

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <set>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "network/framing.hpp"
#include "network/tls_session.hpp"

namespace reprise {
namespace {

using Kind = ConnectionEvent::Kind;

constexpr std::uint64_t listener_key = 0;
constexpr std::uint64_t wake_source_key = std::uint64_t{1} << 62;
constexpr int max_accepts_per_event = 64;

using Parts = std::span<const std::string_view>;

struct Connection {
  explicit Connection(QueueBufferPool& pool) : queue(pool) {}
  [[nodiscard]] std::size_t get_queued_bytes() const { return is_open ? queue.get_size() : early_frame_bytes; }

  ConnectionId id = 0;
  std::unique_ptr<Socket> socket;
  std::uint32_t peer_index = any_node;
  Duration deadline{};
  bool is_incoming = false;
  bool is_open = false;                 ///< The peer is authenticated.
  bool has_write_failed = false;        ///< The frames that arrived before the failure are still delivered.
  std::unique_ptr<FrameCipher> cipher;  ///< Of sent frames. This and `reader` exist once the connection is open.
  std::unique_ptr<FrameReader> reader;
  ByteQueue queue;
  std::unique_ptr<TlsSession> session;                             ///< Ends with the handshake.
  std::vector<std::pair<std::uint8_t, std::string>> early_frames;  ///< Sent before the key was known.
  std::size_t early_frame_bytes = 0;
  std::string close_reason;
};

}  // namespace

class Endpoint::State {
 public:
  State(Platform& platform, Credentials credentials, std::unique_ptr<Listener> listener, EndpointOptions options)
      : platform_(platform),
        credentials_(std::move(credentials)),
        options_(options),
        poller_(platform.get_network().create_poller()),
        listener_(std::move(listener)) {
    if (credentials_.secret.empty()) throw std::invalid_argument("credentials.secret must not be empty");
    if (listener_) poller_->add(*listener_, listener_key);
  }

  ConnectionId connect(const Address& address, std::uint32_t peer_index) {
    Connection& connection =
        add_connection(platform_.get_network().connect(address), TlsSession::Role::client, peer_index);
    poller_->set_write_interest(*connection.socket, connection.id, true);  // The client speaks first, once connected.
    return connection.id;
  }

  void send(ConnectionId id, std::uint8_t type, Parts parts) {
    PartReader reader(parts);
    const std::size_t size = reader.get_size();
    check_frame_size(size);
    Connection* connection = find_connection(id);
    if (connection == nullptr || connection->has_write_failed) return;
    const std::size_t previous_bytes = connection->get_queued_bytes();
    if (!connection->is_open) {
      reader.read(connection->early_frames.emplace_back(type, std::string(size, '\0')).second);
      connection->early_frame_bytes += sizeof(FrameHeader) + size;
    } else {
      append_frame(*connection->cipher, type, parts, connection->queue);
      if (previous_bytes == 0) {
        std::ignore = write_queue(*connection);  // It records an error in `has_write_failed`.
        if (connection->queue.get_size() > 0) poller_->set_write_interest(*connection->socket, id, true);
      }
    }
    queued_bytes_ += connection->get_queued_bytes() - previous_bytes;
  }

  void close(ConnectionId id) {
    const auto entry = connections_.find(id);
    if (entry == connections_.end()) return;
    Connection& connection = *entry->second;
    end_handshake(connection);
    queued_bytes_ -= connection.get_queued_bytes();
    connection.session.reset();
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

  Duration measure_round_trip_time(ConnectionId id) {
    const Connection* connection = find_connection(id);
    return connection != nullptr ? connection->socket->measure_round_trip_time() : Duration::zero();
  }

  [[nodiscard]] std::size_t get_queued_bytes(ConnectionId id) const {
    const Connection* connection = find_connection(id);
    return connection == nullptr ? 0 : connection->get_queued_bytes();
  }

  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }

  void linger(Duration timeout) {
    const auto has_unacknowledged_bytes = [](const auto& entry) {
      const Connection& connection = *entry.second;
      return connection.get_queued_bytes() > 0 ||
             (connection.is_open && connection.socket->get_unacknowledged_bytes() > 0);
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

  Connection& add_connection(std::unique_ptr<Socket> socket, TlsSession::Role role, std::uint32_t peer_index) {
    auto connection = std::make_unique<Connection>(pool_);
    const ConnectionId id = connection->id = ++last_id_;
    connection->socket = std::move(socket);
    connection->peer_index = peer_index;
    connection->session =
        std::make_unique<TlsSession>(credentials_, role, peer_index, *connection->socket, connection->queue);
    connection->is_incoming = role == TlsSession::Role::server;
    poller_->add(*connection->socket, id);
    set_deadline(*connection, options_.handshake_timeout);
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
  }

  /// An error discards the queue.
  static std::error_code write_queue(Connection& connection) {
    const IoResult result = connection.socket->write(connection.queue.get_bytes());
    connection.has_write_failed = static_cast<bool>(result.error);
    connection.queue.consume(result.error ? connection.queue.get_size() : result.byte_count);
    connection.queue.release_if_empty();
    return result.error;
  }

  /// The owner never learns of an incoming connection that fails before it is authenticated.
  std::optional<ConnectionEvent> fail_connection(Connection& connection, std::string reason,
                                                 std::error_code error = {}) {
    const bool is_known = !connection.is_incoming || connection.is_open;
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
    if (const auto frame = connection.reader->pop_frame()) {
      return ConnectionEvent{Kind::frame, connection.id, connection.peer_index, frame->data, frame->type};
    }
    reading_connection_ = nullptr;
    if (connection.reader->get_error().empty()) return std::nullopt;
    return fail_connection(connection, connection.reader->get_error());
  }

  std::optional<ConnectionEvent> serve_ready_socket() {
    Poller::Event& pending = ready_sockets_.front();
    Connection* connection = find_connection(pending.key);
    if (connection != nullptr && std::exchange(pending.is_writable, false)) {
      if (connection->is_open) return flush_queue(*connection);
      poller_->set_write_interest(*connection->socket, connection->id, false);
      return continue_handshake(*connection);
    }
    const Poller::Event event = pending;
    ready_sockets_.pop_front();
    if (event.key == listener_key) accept_connections();
    if (event.key == wake_source_key) {
      clear_wake_source_();
      is_woken_ = true;
    }
    if (connection == nullptr || !event.is_readable) return std::nullopt;
    if (!connection->is_open) return continue_handshake(*connection);
    const IoResult result = connection->socket->read(connection->reader->prepare_buffer());
    if (result.error) return fail_connection(*connection, result.error.message(), result.error);
    connection->reader->commit(result.byte_count);
    reading_connection_ = connection;
    return std::nullopt;
  }

  std::optional<ConnectionEvent> flush_queue(Connection& connection) {
    queued_bytes_ -= connection.queue.get_size();
    const std::error_code error = write_queue(connection);
    queued_bytes_ += connection.queue.get_size();
    if (connection.queue.get_size() > 0) return std::nullopt;
    poller_->set_write_interest(*connection.socket, connection.id, false);
    if (error) return std::nullopt;
    return ConnectionEvent{Kind::drained, connection.id, connection.peer_index, {}};
  }

  void accept_connections() {
    for (int count = 0; count < max_accepts_per_event; ++count) {
      auto socket = listener_->accept();
      if (!socket) return;
      unauthenticated_ids_.insert(add_connection(std::move(socket), TlsSession::Role::server, any_node).id);
      if (unauthenticated_ids_.size() > options_.max_unauthenticated_connections) close(*unauthenticated_ids_.begin());
    }
  }

  std::optional<ConnectionEvent> continue_handshake(Connection& connection) {
    TlsSession& session = *connection.session;
    const TlsSession::Stage previous_stage = session.get_stage();
    std::string reason = session.continue_handshake();
    const std::error_code write_error = connection.queue.get_size() > 0 ? write_queue(connection) : std::error_code();
    if (!reason.empty()) return fail_connection(connection, std::move(reason), session.get_socket_error());
    // The whole handshake fits in the smallest socket buffer, so a partial write is a failure.
    if (write_error || connection.queue.get_size() > 0) {
      return fail_connection(connection, "the peer disconnected during the handshake", write_error);
    }
    if (session.get_stage() == TlsSession::Stage::open) return open_connection(connection);
    if (session.get_stage() != previous_stage) set_deadline(connection, options_.confirmation_timeout);
    return std::nullopt;
  }

  ConnectionEvent open_connection(Connection& connection) {
    const FrameKeys keys = connection.session->export_frame_keys();
    connection.cipher = std::make_unique<FrameCipher>(keys.send_key);
    connection.reader = std::make_unique<FrameReader>(pool_, keys.receive_key);
    connection.peer_index = connection.session->get_peer_index();
    connection.is_open = true;
    connection.session.reset();
    end_handshake(connection);
    for (const auto& [type, data] : std::exchange(connection.early_frames, {})) {
      append_frame(*connection.cipher, type, std::array{std::string_view(data)}, connection.queue);
    }
    queued_bytes_ += connection.queue.get_size() - connection.early_frame_bytes;
    if (connection.queue.get_size() > 0) poller_->set_write_interest(*connection.socket, connection.id, true);
    return {Kind::opened, connection.id, connection.peer_index, {}};
  }

  Platform& platform_;
  Credentials credentials_;
  EndpointOptions options_;
  QueueBufferPool pool_;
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
                   EndpointOptions options)
    : state_(std::make_unique<State>(platform, std::move(credentials), std::move(listener), options)) {}
Endpoint::~Endpoint() = default;

ConnectionId Endpoint::connect(const Address& address, std::uint32_t peer_index) {
  return state_->connect(address, peer_index);
}
void Endpoint::send_parts(ConnectionId connection, Parts parts, std::uint8_t frame_type) {
  state_->send(connection, frame_type, parts);
}
void Endpoint::close(ConnectionId connection) { state_->close(connection); }
std::optional<ConnectionEvent> Endpoint::receive(Duration timeout) { return state_->receive(timeout); }
std::optional<ConnectionEvent> Endpoint::pop_event() { return state_->pop_event(); }
void Endpoint::wake() { state_->wake(); }
void Endpoint::set_wake_source(Pollable& source, std::function<void()> clear_source) {
  state_->set_wake_source(source, std::move(clear_source));
}
bool Endpoint::is_unresponsive(ConnectionId connection) { return state_->is_unresponsive(connection); }
Duration Endpoint::measure_round_trip_time(ConnectionId connection) {
  return state_->measure_round_trip_time(connection);
}
std::size_t Endpoint::get_queued_bytes(ConnectionId connection) const { return state_->get_queued_bytes(connection); }
std::size_t Endpoint::get_queued_bytes() const { return state_->get_queued_bytes(); }
void Endpoint::linger(Duration timeout) { state_->linger(timeout); }

}  // namespace reprise
