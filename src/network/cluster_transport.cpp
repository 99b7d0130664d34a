// The Transport between node processes.
//
// Either node of a pair connects when it first has a frame to send, often both at once. The lower index selects the
// first connection that opens and closes any other, so both directions share one TCP connection and acknowledgements
// travel with data. No frame is sent before the selection, so connection attempts can fail without loss.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <set>
#include <stdexcept>
#include <utility>

#include "network/endpoint.hpp"
#include "network/framing.hpp"
#include "network/transport_factory.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr Duration min_retry_delay = 2ms;
constexpr Duration max_retry_delay = 500ms;
constexpr Duration linger_timeout = 5s;

enum FrameType : std::uint8_t { data_frame, select_frame, goodbye_frame };

struct Peer {
  enum class State { idle, connecting, connected, closed };
  State state = State::idle;
  ConnectionId connection = 0;  ///< While connecting: the outgoing attempt, or 0 between attempts.
  Duration retry_delay = min_retry_delay;
  std::vector<std::string> pending_frames;  ///< Sent while connecting.
};

class ClusterTransport final : public Transport {
 public:
  ClusterTransport(Platform& platform, std::unique_ptr<Listener> listener, TransportOptions options)
      : clock_(platform.get_clock()),
        options_(std::move(options)),
        // Once our proof is sent, a busy peer may select the connection at any later time, so we must keep it open.
        endpoint_(platform, options_.credentials, std::move(listener), {.confirmation_timeout = no_timeout}),
        peers_(options_.addresses.size()) {}

  ~ClusterTransport() override {
    for (const Peer& peer : peers_) {
      if (peer.state == Peer::State::connected) endpoint_.send(peer.connection, {}, goodbye_frame);
    }
    endpoint_.linger(linger_timeout);
  }

  void send(std::uint32_t destination, std::string_view frame) override {
    if (!is_peer(destination)) {
      throw std::out_of_range(fmt::format("node {} of {} cannot send to node {}", options_.credentials.node_index,
                                          peers_.size(), destination));
    }
    Peer& peer = peers_[destination];
    if (peer.state == Peer::State::connected) return endpoint_.send(peer.connection, frame);
    if (peer.state == Peer::State::closed) return;
    pending_bytes_ += FrameHeader({data_frame, frame}).get_bytes().size() + frame.size();
    peer.pending_frames.emplace_back(frame);
    if (peer.state == Peer::State::idle) connect(destination);
  }

  void poll(Duration timeout, const FrameHandler& handler) override {
    const bool had_queued_bytes = get_queued_bytes() > 0;
    const bool may_block = timeout > Duration::zero();
    const Duration deadline = may_block ? clock_.get_time() + std::min(timeout, no_timeout) : Duration::zero();
    while (true) {
      const bool has_delivered = process_events(std::min(timeout, retry_connections()), handler);
      if (!may_block || has_delivered || is_woken_.exchange(false)) return;
      if (had_queued_bytes && get_queued_bytes() == 0) return;
      timeout = deadline - clock_.get_time();
      if (timeout <= Duration::zero()) return;
    }
  }

  void wake() override {
    is_woken_ = true;
    endpoint_.wake();
  }

  [[nodiscard]] std::size_t get_queued_bytes() const override { return pending_bytes_ + endpoint_.get_queued_bytes(); }

 private:
  [[nodiscard]] bool is_peer(std::uint32_t index) const {
    return index < peers_.size() && index != options_.credentials.node_index;
  }

  void connect(std::uint32_t index) {
    peers_[index].state = Peer::State::connecting;
    peers_[index].connection = endpoint_.connect(options_.addresses[index], index);
  }

  /// Starts the attempts that are due, and returns the time until the next one.
  Duration retry_connections() {
    while (!retries_.empty()) {
      const auto [time, index] = *retries_.begin();
      const Duration delay = time - clock_.get_time();
      if (delay > Duration::zero()) return delay;
      retries_.erase(retries_.begin());
      if (peers_[index].state == Peer::State::connecting) connect(index);
    }
    return no_timeout;
  }

  /// Returns whether a frame was delivered.
  bool process_events(Duration timeout, const FrameHandler& handler) {
    bool has_delivered = false;
    if (timeout > Duration::zero() && is_woken_) timeout = Duration::zero();
    for (auto event = endpoint_.receive(timeout); event; event = endpoint_.pop_event()) {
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
    return has_delivered;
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
      retries_.emplace(clock_.get_time() + peer.retry_delay, event.peer_index);
      peer.retry_delay = std::min(2 * peer.retry_delay, max_retry_delay);
      return;
    }
    peer.state = Peer::State::closed;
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
      endpoint_.close(event.connection);
      peer.state = Peer::State::closed;
    }
    return false;
  }

  void adopt_connection(Peer& peer, ConnectionId connection) {
    if (peer.connection != connection) endpoint_.close(peer.connection);
    peer.connection = connection;
    peer.state = Peer::State::connected;
    for (const std::string& frame : std::exchange(peer.pending_frames, {})) {
      pending_bytes_ -= sizeof(FrameHeader) + frame.size();
      endpoint_.send(connection, frame);
    }
  }

  Clock& clock_;
  TransportOptions options_;
  Endpoint endpoint_;
  std::vector<Peer> peers_;
  std::set<std::pair<Duration, std::uint32_t>> retries_;  ///< Time and peer index.
  std::size_t pending_bytes_ = 0;
  std::atomic<bool> is_woken_ = false;
};

}  // namespace

std::shared_ptr<Transport> create_transport(Platform& platform, std::unique_ptr<Listener> listener,
                                            TransportOptions options) {
  return std::make_shared<ClusterTransport>(platform, std::move(listener), std::move(options));
}

}  // namespace reprise
