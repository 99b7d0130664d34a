#pragma once

#include <atomic>
#include <map>

#include "checkpoint/job_queue.hpp"
#include "checkpoint/storage.hpp"
#include "network/endpoint.hpp"

namespace reprise::cluster {

/// An agent answers a frame of this type from a LinkTester with create_echo().
inline constexpr std::uint8_t echo_frame_type = 3;
std::string create_echo(Platform& platform, std::string_view frame);

/// TCP's shortest retransmission timeout. A test without losses takes so long at about 30 Mbit/s.
inline constexpr Duration slow_test_duration = std::chrono::milliseconds(200);

/// Times round trips to other agents on a background thread. It has its own connections, so a link that drops large
/// packets delays no heartbeat.
class LinkTester {
 public:
  struct Result {
    NodeId peer = 0;
    Duration duration{0};  ///< Without the pauses, and the time for which either end has waited for a core.
    bool is_complete = false;
    bool is_suspended = false;                 ///< `duration` includes a time in which this process did not run.
    Duration shortest_echo = Duration::max();  ///< Including the one that opens the connection.
  };

  LinkTester(Platform& platform, Credentials credentials);
  ~LinkTester();

  /// Times `round_trip_count` echoes of 32 KiB, after one that opens the connection, and stops once they have taken
  /// `slow_test_duration`. `timeout` applies to each echo. Requires !is_busy().
  void start_test(NodeId peer, const Address& address, int round_trip_count, Duration timeout);
  /// True from start_test() until take_result() has returned the result.
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  std::optional<Result> take_result();

 private:
  Result run_test(NodeId peer, const Address& address, int round_trip_count, Duration timeout);
  /// Returns the peer's Platform::measure_scheduling_delay(), or nothing if no echo arrives until `deadline`.
  std::optional<Duration> exchange_frame(ConnectionId connection, Duration deadline);

  Platform& platform_;
  bool is_busy_ = false;
  std::atomic<bool> is_cancelled_ = false;
  std::unique_ptr<Monitor> monitor_ = platform_.create_monitor();
  std::optional<Result> result_;  ///< Guarded by monitor_.
  // Used by the background thread.
  Endpoint endpoint_;
  std::map<NodeId, ConnectionId> connections_;
  storage::JobQueue jobs_;
};

}  // namespace reprise::cluster
