// The Transport between node processes.
//
// Either node of a pair connects when it first has a frame to send, often both at once. The lower index selects the
// first connection that opens and closes any other, so both directions share one TCP connection and acknowledgements
// travel with data. No frame is sent before the selection, so connection attempts can fail without loss.
//
// With shared memory, each node then offers its inbox. A peer that can attach to it sends a switch frame, after which
// its data frames travel through the ring. The connection remains for control frames, and to detect the peer's exit.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <set>
#include <stdexcept>
#include <system_error>
#include <utility>

#include "network/endpoint.hpp"
#include "network/framing.hpp"
#include "network/shared_memory_channels.hpp"
#include "network/transport_factory.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr Duration min_retry_delay = 2ms;
constexpr Duration max_retry_delay = 200ms;
constexpr Duration linger_timeout = 5s;
/// An exiting process frees its memory before it closes its sockets.
constexpr Duration bind_timeout = 30s;
constexpr Duration reachability_check_interval = 500ms;
/// While all peers use shared memory, a busy node looks for new connections only this often.
constexpr Duration socket_poll_interval = 250us;

enum FrameType : std::uint8_t { data_frame, select_frame, goodbye_frame, offer_frame, switch_frame, space_frame };

struct Peer {
  enum class State { idle, connecting, connected, closed };
  State state = State::idle;
  ConnectionId connection = 0;  ///< While connecting: the outgoing attempt, or 0 between attempts.
  Duration retry_delay = min_retry_delay;
  std::vector<std::string> pending_frames;  ///< Sent while connecting.
  bool is_switched = false;                 ///< The peer's data frames arrive through shared memory.
  bool has_no_route = false;                ///< The last attempt to connect failed for that reason.
  Duration unreachable_time{};
};

bool is_active(const Peer& peer) {
  return peer.state == Peer::State::connecting || peer.state == Peer::State::connected;
}

class ClusterTransport final : public Transport {
 public:
  ClusterTransport(Platform& platform, std::unique_ptr<Listener> listener, TransportOptions options)
      : clock_(platform.get_clock()),
        options_(std::move(options)),
        // Once our TLS handshake has ended, a busy peer may select the connection at any later time, so we must keep it
        // open.
        endpoint_(platform, options_.credentials, std::move(listener), {.confirmation_timeout = no_timeout}),
        peers_(options_.addresses.size()) {
    if (!options_.is_shared_memory_enabled || !SharedInbox::is_within_file_size_limit(peers_.size())) return;
    channels_.emplace(platform, peers_.size(),
                      [this](std::uint32_t index) { endpoint_.send(peers_[index].connection, {}, space_frame); });
    endpoint_.set_wake_source(channels_->get_inbox(), [this] { channels_->get_inbox().clear_wakeups(); });
  }

  ~ClusterTransport() override {
    for (const Peer& peer : peers_) {
      if (peer.state == Peer::State::connected) endpoint_.send(peer.connection, {}, goodbye_frame);
    }
    endpoint_.linger(linger_timeout);
  }

  void send(std::uint32_t destination, std::string_view frame) override { send_parts(destination, {&frame, 1}); }

  void send_parts(std::uint32_t destination, std::span<const std::string_view> parts) override {
    if (!is_peer(destination)) {
      throw std::out_of_range(fmt::format("node {} of {} cannot send to node {}", options_.credentials.node_index,
                                          peers_.size(), destination));
    }
    PartReader reader(parts);
    check_frame_size(reader.get_size());
    if (is_shared(destination)) return channels_->send_parts(destination, parts);
    Peer& peer = peers_[destination];
    if (peer.state == Peer::State::connected) return endpoint_.send_parts(peer.connection, parts);
    if (peer.state == Peer::State::closed) return;
    pending_bytes_ += sizeof(FrameHeader) + reader.get_size();
    reader.read(peer.pending_frames.emplace_back(reader.get_size(), '\0'));
    if (peer.state == Peer::State::idle) connect(destination);
  }

  [[nodiscard]] bool is_shared(std::uint32_t destination) const override {
    return channels_ && channels_->has_writer(destination);
  }

  std::span<char> reserve(std::uint32_t destination, std::size_t size) override {
    if (size > max_reserved_bytes) {
      throw std::length_error(fmt::format("{} bytes exceed max_reserved_bytes ({})", size, max_reserved_bytes));
    }
    return is_shared(destination) ? channels_->reserve(destination, size) : std::span<char>();
  }

  void commit(std::uint32_t destination, std::size_t size) override {
    if (is_shared(destination)) channels_->commit(destination, size);
  }

  bool poll_shared(const FrameHandler& handler) override {
    if (!channels_) return false;
    channels_->poll(handler);
    return socket_peer_count_ == 0;
  }

  void poll(Duration timeout, const FrameHandler& handler) override {
    const bool had_queued_bytes = get_queued_bytes() > 0;
    const auto is_flushed = [&] { return had_queued_bytes && get_queued_bytes() == 0; };
    Duration now = clock_.get_time();
    const Duration deadline = now + std::min(timeout, no_timeout);
    do {
      const Duration timer_time = std::min(retry_connections(now), check_reachability(now));
      bool has_delivered = channels_ && channels_->poll(handler);
      const bool is_done = has_delivered || is_flushed() || is_woken_;
      const Duration wait_time = is_done ? Duration::zero() : std::min(deadline, timer_time) - now;
      if (wait_time > Duration::zero() || !channels_ || socket_peer_count_ > 0 || now >= next_socket_poll_time_) {
        next_socket_poll_time_ = now + socket_poll_interval;
        has_delivered |= process_events(wait_time, handler);
      }
      if (has_delivered || is_flushed() || now >= deadline || is_woken_.exchange(false)) return;
      now = clock_.get_time();
    } while (now < deadline);
  }

  Duration measure_round_trip_time() override {
    Duration time{};
    for (const Peer& peer : peers_) {
      if (peer.state == Peer::State::connected && !peer.is_switched)
        time = std::max(time, endpoint_.measure_round_trip_time(peer.connection));
    }
    return time;
  }

  void wake() override {
    is_woken_ = true;
    endpoint_.wake();
  }

  [[nodiscard]] std::size_t get_queued_bytes() const override {
    return pending_bytes_ + endpoint_.get_queued_bytes() + (channels_ ? channels_->get_queued_bytes() : 0);
  }

 private:
  [[nodiscard]] bool is_peer(std::uint32_t index) const {
    return index < peers_.size() && index != options_.credentials.node_index;
  }

  void update_peer(Peer& peer, Peer::State state, bool is_switched = false) {
    const auto uses_socket = [&peer] { return is_active(peer) && !peer.is_switched ? 1 : 0; };
    socket_peer_count_ -= uses_socket();
    peer.state = state;
    peer.is_switched = is_switched;
    socket_peer_count_ += uses_socket();
  }

  void connect(std::uint32_t index) {
    update_peer(peers_[index], Peer::State::connecting);
    peers_[index].connection = endpoint_.connect(options_.addresses[index], index);
  }

  /// Starts the attempts that are due, and returns the time of the next one.
  Duration retry_connections(Duration now) {
    while (!retries_.empty()) {
      const auto [time, index] = *retries_.begin();
      if (time > now) return time;
      retries_.erase(retries_.begin());
      if (peers_[index].state == Peer::State::connecting) connect(index);
    }
    return Duration::max();
  }

  /// Returns the time of the next check. Time in which this node did not poll does not count against a peer.
  Duration check_reachability(Duration now) {
    if (now < next_reachability_check_time_) return next_reachability_check_time_;
    for (std::uint32_t index = 0; index < peers_.size(); ++index) {
      Peer& peer = peers_[index];
      const bool is_unreachable = is_active(peer) && (peer.has_no_route || endpoint_.is_unresponsive(peer.connection));
      const bool was_reported = peer.unreachable_time > options_.unreachable_timeout;
      peer.unreachable_time = is_unreachable ? peer.unreachable_time + reachability_check_interval : Duration::zero();
      if (!was_reported && peer.unreachable_time > options_.unreachable_timeout && options_.on_connection_lost) {
        options_.on_connection_lost(index, unreachable_timeout_reason);
      }
    }
    return next_reachability_check_time_ = now + reachability_check_interval;
  }

  /// Returns whether a frame was delivered.
  bool process_events(Duration timeout, const FrameHandler& handler) {
    bool has_delivered = false;
    const bool is_sleeping = channels_ && timeout > Duration::zero();
    if (is_sleeping && !channels_->begin_sleep()) timeout = Duration::zero();
    auto event = endpoint_.receive(timeout);
    if (is_sleeping) channels_->get_inbox().set_sleeping(false);
    for (; event; event = endpoint_.pop_event()) {
      if (!is_peer(event->peer_index)) {
        endpoint_.close(event->connection);
      } else if (event->kind == ConnectionEvent::Kind::opened) {
        handle_opening(*event);
      } else if (event->kind == ConnectionEvent::Kind::closed) {
        handle_closing(*event);
      } else if (event->kind == ConnectionEvent::Kind::frame) {
        has_delivered |= handle_frame(*event, handler);
      }
    }
    return (is_sleeping && channels_->poll(handler)) || has_delivered;
  }

  void handle_opening(const ConnectionEvent& event) {
    Peer& peer = peers_[event.peer_index];
    if (peer.state == Peer::State::connected || peer.state == Peer::State::closed) {
      endpoint_.close(event.connection);
    } else if (options_.credentials.node_index < event.peer_index) {
      endpoint_.send(event.connection, {}, select_frame);
      adopt_connection(peer, event.connection);
    }
  }

  void handle_closing(const ConnectionEvent& event) {
    Peer& peer = peers_[event.peer_index];
    if (event.connection != peer.connection) return;
    peer.connection = 0;
    if (peer.state == Peer::State::connecting) {
      peer.has_no_route = event.error == std::errc::host_unreachable || event.error == std::errc::network_unreachable;
      retries_.emplace(clock_.get_time() + peer.retry_delay, event.peer_index);
      peer.retry_delay = std::min(2 * peer.retry_delay, max_retry_delay);
      return;
    }
    close_peer(event.peer_index);
    if (options_.on_connection_lost) options_.on_connection_lost(event.peer_index, event.data);
  }

  bool handle_frame(const ConnectionEvent& event, const FrameHandler& handler) {
    Peer& peer = peers_[event.peer_index];
    if (event.frame_type == data_frame) {
      handler(event.peer_index, event.data);
      return true;
    }
    if (event.frame_type == select_frame) {
      adopt_connection(peer, event.connection);
    } else if (event.frame_type == goodbye_frame) {
      close_peer(event.peer_index);
    } else if (event.frame_type == offer_frame && channels_) {
      if (channels_->attach_writer(event.peer_index, event.data, options_.credentials.node_index)) {
        endpoint_.send(event.connection, {}, switch_frame);
      }
    } else if (event.frame_type == switch_frame && channels_) {
      channels_->attach_reader(event.peer_index);
      update_peer(peer, peer.state, true);
    }
    return false;
  }

  /// The frames that the peer has left in our inbox are still delivered.
  void close_peer(std::uint32_t index) {
    endpoint_.close(peers_[index].connection);
    if (channels_) channels_->detach_writer(index);
    update_peer(peers_[index], Peer::State::closed);
  }

  void adopt_connection(Peer& peer, ConnectionId connection) {
    if (peer.connection != connection) endpoint_.close(peer.connection);
    peer.connection = connection;
    peer.has_no_route = false;
    update_peer(peer, Peer::State::connected);
    if (channels_) endpoint_.send(connection, channels_->get_inbox().create_offer(), offer_frame);
    for (const std::string& frame : std::exchange(peer.pending_frames, {})) {
      pending_bytes_ -= sizeof(FrameHeader) + frame.size();
      endpoint_.send(connection, frame);
    }
  }

  Clock& clock_;
  TransportOptions options_;
  std::optional<SharedMemoryChannels> channels_;
  Endpoint endpoint_;
  std::vector<Peer> peers_;
  std::set<std::pair<Duration, std::uint32_t>> retries_;  ///< Time and peer index.
  std::size_t pending_bytes_ = 0;
  int socket_peer_count_ = 0;  ///< Active peers whose data frames arrive through a socket.
  Duration next_socket_poll_time_{};
  Duration next_reachability_check_time_{};
  std::atomic<bool> is_woken_ = false;
};

}  // namespace

std::shared_ptr<Transport> create_transport(Platform& platform, std::unique_ptr<Listener> listener,
                                            TransportOptions options) {
  return std::make_shared<ClusterTransport>(platform, std::move(listener), std::move(options));
}

std::unique_ptr<Listener> create_transport_listener(Platform& platform, const Address& address) {
  Clock& clock = platform.get_clock();
  for (const Duration deadline = clock.get_time() + bind_timeout;; clock.sleep_for(min_retry_delay)) {
    try {
      return platform.get_network().listen(address);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use || clock.get_time() >= deadline) throw;
    }
  }
}

}  // namespace reprise
