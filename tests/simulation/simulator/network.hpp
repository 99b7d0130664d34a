#pragma once

#include <map>
#include <set>

#include "platform/network.hpp"
#include "simulation/simulator/scheduler.hpp"

namespace reprise::simulation {

/// TCP between named hosts, with random latency, segmentation, retransmission timeouts, keep-alive probes and resets.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler);

  /// The Network of one process on `host`. Its sockets close when `group` is killed.
  std::unique_ptr<Network> create_process_view(const std::string& host, FiberGroup& group);

  /// Drops the packets from `source` to `destination`, but not those in the other direction.
  void block_link(const std::string& source, const std::string& destination);
  void unblock_links();
  /// Replaces the random latency and buffer size with those of a data centre. Call it before the first connection.
  void use_fast_links();
  /// Each transmission from or to `host` takes `byte_time` for each byte, and is lost with `loss_probability`.
  void degrade_link(const std::string& host, Duration byte_time, double loss_probability) {
    degraded_links_[host] = {byte_time, loss_probability};
  }
  void restore_links() { degraded_links_.clear(); }
  /// A host that is down sends nothing, not even a reset, and forgets its connections.
  void set_host_up(const std::string& host, bool is_up);
  /// Resets one random established connection between two hosts, as a middlebox might.
  void reset_random_connection();
  /// Flips one bit in a packet between two hosts, which TCP's checksum misses, after `packet_count` intact packets.
  void schedule_bit_flip(std::uint64_t packet_count) { corrupt_packet_indices_.insert(packet_index_ + packet_count); }

  [[nodiscard]] bool is_reachable(const std::string& source, const std::string& destination) const;
  Duration draw_latency();

 private:
  struct Source;
  struct Stream;
  struct Backlog;
  class StreamSocket;
  class BacklogListener;
  class SourcePoller;
  class ProcessView;

  Duration draw_degradation_delay(const Stream& stream);
  void notify_poller(const Source& source);
  void start_transmission(const std::shared_ptr<Stream>& stream, Duration extra_delay = {});
  /// Returns false if the packet or its acknowledgement was dropped.
  bool transmit(Stream& stream);
  bool establish_connection(Stream& stream);
  void fail_stream(Stream& stream, std::errc error);
  void close_stream(const std::shared_ptr<Stream>& stream);
  void close_backlog(Backlog& backlog);

  Scheduler& scheduler_;
  Duration max_latency_;
  std::size_t buffer_bytes_;
  std::uint64_t packet_index_ = 0;
  std::set<std::uint64_t> corrupt_packet_indices_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::map<std::string, std::pair<Duration, double>> degraded_links_;
  std::set<std::string> down_hosts_;
  std::map<Address, std::shared_ptr<Backlog>> backlogs_;
  std::map<std::string, std::uint16_t> last_ports_;
  std::vector<std::shared_ptr<Stream>> streams_;
};

}  // namespace reprise::simulation
