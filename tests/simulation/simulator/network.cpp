#include "simulation/simulator/network.hpp"

#include <algorithm>
#include <deque>
#include <utility>

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration min_retransmission_timeout = 200ms;
constexpr Duration max_retransmission_timeout = 8s;
constexpr Duration connection_timeout = 120s;
constexpr Duration keepalive_time = 15s;
constexpr std::uint16_t first_ephemeral_port = 32768;

std::string resolve_host(const std::string& host, const std::string& local_host) {
  return host == "localhost" || host == "127.0.0.1" ? local_host : host;
}

}  // namespace

/// What a poller watches.
struct SimulatedNetwork::Source {
  virtual ~Source() = default;
  [[nodiscard]] virtual bool is_readable() const = 0;
  [[nodiscard]] virtual bool is_writable() const { return false; }

  std::shared_ptr<WaitList> poller_waiters;
  bool is_closed = false;
};

/// One end of a connection.
struct SimulatedNetwork::Stream : Source, std::enable_shared_from_this<Stream> {
  [[nodiscard]] bool is_readable() const override { return !received_bytes.empty() || has_peer_finished || error; }
  [[nodiscard]] bool is_writable() const override { return error || get_send_capacity() > 0; }
  [[nodiscard]] std::size_t get_outstanding_bytes() const { return unsent_bytes.size() + unacknowledged_count; }
  [[nodiscard]] std::size_t get_send_capacity() const {
    return peer != nullptr ? buffer_bytes - get_outstanding_bytes() : 0;
  }

  std::string host;
  Address peer_address;
  Stream* peer = nullptr;  ///< Null until connected.
  std::size_t buffer_bytes = 0;
  std::string unsent_bytes;
  std::size_t unacknowledged_count = 0;
  std::string received_bytes;
  std::error_code error;
  bool has_peer_finished = false;
  bool is_transmitting = false;
  Duration stalled_time{};
};

struct SimulatedNetwork::Backlog : Source {
  [[nodiscard]] bool is_readable() const override { return !streams.empty(); }

  Address address;
  std::deque<std::shared_ptr<Stream>> streams;
};

class SimulatedNetwork::StreamSocket final : public Socket {
 public:
  StreamSocket(SimulatedNetwork& network, FiberGroup& group, std::shared_ptr<Stream> stream)
      : network_(network), stream_(std::move(stream)) {
    group.exit_handlers.emplace_back([&network, stream = stream_] { network.close_stream(stream); });
  }
  ~StreamSocket() override { network_.close_stream(stream_); }

  [[nodiscard]] int get_descriptor() const override { return -1; }
  [[nodiscard]] std::shared_ptr<Source> get_source() const { return stream_; }

  IoResult read(std::span<char> buffer) override {
    std::string& bytes = stream_->received_bytes;
    if (bytes.empty()) {
      return {0, stream_->has_peer_finished ? std::make_error_code(std::errc::connection_reset) : stream_->error};
    }
    const std::size_t count = bytes.copy(buffer.data(), buffer.size());
    bytes.erase(0, count);
    if (!stream_->peer->unsent_bytes.empty()) network_.start_transmission(stream_->peer->shared_from_this());
    return {count, {}};
  }

  IoResult write(std::string_view bytes) override {
    if (stream_->error) return {0, stream_->error};
    const std::size_t previous_size = stream_->unsent_bytes.size();
    stream_->unsent_bytes += bytes.substr(0, stream_->get_send_capacity());
    network_.start_transmission(stream_);
    return {stream_->unsent_bytes.size() - previous_size, {}};
  }

  std::size_t get_unacknowledged_bytes() override { return stream_->get_outstanding_bytes(); }
  bool is_unresponsive() override { return stream_->stalled_time > Duration::zero(); }
  Duration measure_round_trip_time() override { return network_.max_latency_; }

 private:
  SimulatedNetwork& network_;
  std::shared_ptr<Stream> stream_;
};

class SimulatedNetwork::BacklogListener final : public Listener {
 public:
  BacklogListener(SimulatedNetwork& network, FiberGroup& group, std::shared_ptr<Backlog> backlog)
      : network_(network), group_(group), backlog_(std::move(backlog)) {
    group.exit_handlers.emplace_back([&network, backlog = backlog_] { network.close_backlog(*backlog); });
  }
  ~BacklogListener() override { network_.close_backlog(*backlog_); }

  [[nodiscard]] int get_descriptor() const override { return -1; }
  [[nodiscard]] std::uint16_t get_port() const override { return backlog_->address.port; }
  [[nodiscard]] std::shared_ptr<Source> get_source() const { return backlog_; }

  std::unique_ptr<Socket> accept() override {
    if (backlog_->streams.empty()) return nullptr;
    auto socket = std::make_unique<StreamSocket>(network_, group_, backlog_->streams.front());
    backlog_->streams.pop_front();
    return socket;
  }

 private:
  SimulatedNetwork& network_;
  FiberGroup& group_;
  std::shared_ptr<Backlog> backlog_;
};

class SimulatedNetwork::SourcePoller final : public Poller {
 public:
  explicit SourcePoller(Scheduler& scheduler) : scheduler_(scheduler) {}

  void add(Pollable& source, std::uint64_t key) override {
    const auto* socket = dynamic_cast<StreamSocket*>(&source);
    Watch& watch = watches_[key];
    watch.source = socket != nullptr ? socket->get_source() : dynamic_cast<BacklogListener&>(source).get_source();
    watch.source->poller_waiters = waiters_;
  }

  void set_write_interest(Pollable& /*source*/, std::uint64_t key, bool is_interested) override {
    watches_.at(key).has_write_interest = is_interested;
  }

  std::span<const Event> wait(Duration timeout) override {
    if (timeout <= Duration::zero()) scheduler_.sleep_for(1ns);  // A polling loop must let time pass.
    scheduler_.wait(*waiters_, timeout, [this] { return collect_events() || is_woken_; });
    is_woken_ = false;
    if (events_.size() > 1) std::swap(events_.front(), events_[scheduler_.draw_integer(events_.size())]);
    return events_;
  }

  void wake() override {
    is_woken_ = true;
    scheduler_.notify(*waiters_);
  }

 private:
  struct Watch {
    std::shared_ptr<Source> source;
    bool has_write_interest = false;
  };

  bool collect_events() {
    events_.clear();
    std::erase_if(watches_, [](const auto& entry) { return entry.second.source->is_closed; });
    for (const auto& [key, watch] : watches_) {
      const Event event{key, watch.source->is_readable(), watch.has_write_interest && watch.source->is_writable()};
      if (event.is_readable || event.is_writable) events_.push_back(event);
    }
    return !events_.empty();
  }

  Scheduler& scheduler_;
  std::shared_ptr<WaitList> waiters_ = std::make_shared<WaitList>();
  std::map<std::uint64_t, Watch> watches_;
  std::vector<Event> events_;
  bool is_woken_ = false;
};

class SimulatedNetwork::ProcessView final : public Network {
 public:
  ProcessView(SimulatedNetwork& network, std::string host, FiberGroup& group)
      : network_(network), host_(std::move(host)), group_(group) {}

  std::unique_ptr<Listener> listen(const Address& address) override {
    auto backlog = std::make_shared<Backlog>();
    backlog->address = {host_, address.port};
    if (address.port == 0) backlog->address.port = first_ephemeral_port + network_.last_ports_[host_]++;
    if (!network_.backlogs_.emplace(backlog->address, backlog).second) {
      throw std::system_error(std::make_error_code(std::errc::address_in_use), format_address(backlog->address));
    }
    return std::make_unique<BacklogListener>(network_, group_, backlog);
  }

  std::unique_ptr<Socket> connect(const Address& address) override {
    const auto stream = network_.streams_.emplace_back(std::make_shared<Stream>());
    stream->host = host_;
    stream->peer_address = {resolve_host(address.host, host_), address.port};
    network_.start_transmission(stream);
    return std::make_unique<StreamSocket>(network_, group_, stream);
  }

  std::unique_ptr<Poller> create_poller() override { return std::make_unique<SourcePoller>(network_.scheduler_); }

 private:
  SimulatedNetwork& network_;
  std::string host_;
  FiberGroup& group_;
};

SimulatedNetwork::SimulatedNetwork(Scheduler& scheduler)
    : scheduler_(scheduler),
      max_latency_(scheduler.draw_duration(200us, 5ms)),
      buffer_bytes_(std::size_t{4096} << scheduler.draw_integer(7)) {}

std::unique_ptr<Network> SimulatedNetwork::create_process_view(const std::string& host, FiberGroup& group) {
  return std::make_unique<ProcessView>(*this, host, group);
}

void SimulatedNetwork::block_link(const std::string& source, const std::string& destination) {
  if (source != destination) blocked_links_.emplace(source, destination);
}

void SimulatedNetwork::unblock_links() { blocked_links_.clear(); }

void SimulatedNetwork::set_host_up(const std::string& host, bool is_up) {
  if (is_up) {
    down_hosts_.erase(host);
    return;
  }
  down_hosts_.insert(host);
  for (const auto& stream : streams_) {
    if (stream->host != host || stream->error) continue;
    fail_stream(*stream, std::errc::network_down);
    if (stream->peer == nullptr) continue;
    scheduler_.schedule(keepalive_time, [this, peer = stream->peer] { start_transmission(peer->shared_from_this()); });
  }
}

void SimulatedNetwork::reset_random_connection() {
  std::vector<Stream*> candidates;
  for (const auto& stream : streams_) {
    const bool is_established = stream->peer != nullptr && !stream->is_closed && !stream->error;
    if (is_established && stream->host != stream->peer->host) candidates.push_back(stream.get());
  }
  if (candidates.empty()) return;
  Stream& stream = *candidates[scheduler_.draw_integer(candidates.size())];
  fail_stream(stream, std::errc::connection_reset);
  fail_stream(*stream.peer, std::errc::connection_reset);
}

bool SimulatedNetwork::is_reachable(const std::string& source, const std::string& destination) const {
  return !down_hosts_.contains(source) && !down_hosts_.contains(destination) &&
         !blocked_links_.contains({source, destination});
}

Duration SimulatedNetwork::draw_latency() {
  if (scheduler_.draw_chance(0.0005)) return min_retransmission_timeout;  // A lost packet.
  return scheduler_.draw_duration(20us, max_latency_);
}

void SimulatedNetwork::use_fast_links() {
  max_latency_ = 500us;
  buffer_bytes_ = std::size_t{256} << 10;
}

Duration SimulatedNetwork::draw_degradation_delay(const Stream& stream) {
  Duration delay{0};
  for (const auto& [host, degradation] : degraded_links_) {
    if ((stream.host == host) == (stream.peer_address.host == host)) continue;
    const auto [byte_time, loss_probability] = degradation;
    delay += byte_time * static_cast<std::int64_t>(std::min(stream.unsent_bytes.size(), buffer_bytes_));
    if (scheduler_.draw_chance(loss_probability)) delay += min_retransmission_timeout;
  }
  return delay;
}

void SimulatedNetwork::notify_poller(const Source& source) {
  if (source.poller_waiters) scheduler_.notify(*source.poller_waiters);
}

void SimulatedNetwork::start_transmission(const std::shared_ptr<Stream>& stream, Duration extra_delay) {
  if (std::exchange(stream->is_transmitting, true)) return;
  stream->stalled_time += extra_delay;
  scheduler_.schedule(draw_latency() + extra_delay + draw_degradation_delay(*stream), [this, stream] {
    stream->is_transmitting = false;
    if (stream->error || transmit(*stream)) {
      stream->stalled_time = {};
    } else if (stream->stalled_time > connection_timeout) {
      fail_stream(*stream, std::errc::timed_out);
    } else {
      start_transmission(stream,
                         std::clamp(stream->stalled_time, min_retransmission_timeout, max_retransmission_timeout));
    }
  });
}

bool SimulatedNetwork::transmit(Stream& stream) {
  if (!is_reachable(stream.host, stream.peer_address.host)) return false;
  const bool is_acknowledged = is_reachable(stream.peer_address.host, stream.host);
  if (stream.peer == nullptr) return stream.is_closed || (is_acknowledged && establish_connection(stream));
  if (!is_acknowledged && stream.unacknowledged_count > 0) return false;  // Only old segments are retransmitted.
  Stream& peer = *stream.peer;
  if (peer.is_closed && !stream.unsent_bytes.empty()) fail_stream(peer, std::errc::connection_reset);
  if (peer.error) {
    if (is_acknowledged) fail_stream(stream, std::errc::connection_reset);
    return is_acknowledged;
  }
  const bool was_writable = stream.is_writable();
  std::size_t count = std::min(stream.unsent_bytes.size(), buffer_bytes_ - peer.received_bytes.size());
  if (count > 1 && scheduler_.draw_chance(0.1)) count = 1 + scheduler_.draw_integer(count);
  if (count > 0 && stream.host != peer.host && corrupt_packet_indices_.erase(packet_index_++) != 0) {
    const std::uint64_t bit_index = scheduler_.draw_integer(8 * count);
    stream.unsent_bytes[bit_index / 8] ^= static_cast<char>(1U << bit_index % 8);
  }
  peer.received_bytes.append(stream.unsent_bytes, 0, count);
  stream.unsent_bytes.erase(0, count);
  peer.has_peer_finished = stream.is_closed && stream.unsent_bytes.empty();
  stream.unacknowledged_count = is_acknowledged ? 0 : stream.unacknowledged_count + count;
  notify_poller(peer);
  if (!was_writable) notify_poller(stream);
  if (is_acknowledged && count > 0 && !stream.unsent_bytes.empty()) start_transmission(stream.shared_from_this());
  return is_acknowledged;
}

bool SimulatedNetwork::establish_connection(Stream& stream) {
  const auto backlog = backlogs_.find(stream.peer_address);
  if (backlog == backlogs_.end()) {
    fail_stream(stream, std::errc::connection_refused);
    return true;
  }
  const auto peer = streams_.emplace_back(std::make_shared<Stream>());
  peer->host = stream.peer_address.host;
  peer->peer_address = {stream.host, 0};
  peer->peer = &stream;
  stream.peer = peer.get();
  stream.buffer_bytes = peer->buffer_bytes = buffer_bytes_;
  backlog->second->streams.push_back(peer);
  notify_poller(*backlog->second);
  notify_poller(stream);
  return true;
}

void SimulatedNetwork::fail_stream(Stream& stream, std::errc error) {
  stream.error = std::make_error_code(error);
  stream.unsent_bytes.clear();
  notify_poller(stream);
}

void SimulatedNetwork::close_stream(const std::shared_ptr<Stream>& stream) {
  if (std::exchange(stream->is_closed, true) || stream->error) return;
  if (stream->received_bytes.empty()) return start_transmission(stream);
  // Closing with unread bytes discards the unsent ones and resets the connection.
  fail_stream(*stream, std::errc::connection_reset);
  start_transmission(stream->peer->shared_from_this());
}

void SimulatedNetwork::close_backlog(Backlog& backlog) {
  if (std::exchange(backlog.is_closed, true)) return;
  for (const auto& stream : std::exchange(backlog.streams, {})) close_stream(stream);
  backlogs_.erase(backlog.address);
}

}  // namespace reprise::simulation
