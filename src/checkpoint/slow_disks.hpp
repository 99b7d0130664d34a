// How a node finds out that its disk is slow, and how the writers of copies learn which disks to avoid.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

#include "platform/clock.hpp"

namespace reprise::storage {

/// Compares the time that a disk takes to store copies with that of a modest healthy one.
class DiskSpeedMeter {
 public:
  /// A write of `byte_count` bytes has blocked for `duration` until `end_time`. With `is_synced` it has ended a file.
  void add_write(std::size_t byte_count, bool is_synced, Duration duration, Duration end_time) {
    const Duration expected_duration = time_per_byte * byte_count + (is_synced ? sync_time : Duration::zero());
    excess_ = std::max(Duration::zero(), excess_ + duration - expected_duration);
    if (excess_ < max_excess) return;
    excess_ = {};
    slow_end_time_ = end_time + avoidance_duration;
  }
  /// Thread-safe.
  [[nodiscard]] bool is_slow(Duration time) const { return time < slow_end_time_.load(); }

 private:
  static constexpr Duration time_per_byte{50};  ///< 20 MB/s.
  static constexpr Duration sync_time = std::chrono::milliseconds(100);
  static constexpr Duration max_excess = std::chrono::seconds(1);
  /// An avoided disk gets no copies, so only the end of this time tests it again.
  static constexpr Duration avoidance_duration = std::chrono::minutes(1);

  Duration excess_{0};
  std::atomic<Duration> slow_end_time_ = Duration::min();
};

/// The ids of the nodes that should get no copies, as the agent has last named them to a program. Thread-safe.
class SlowDisks {
 public:
  using NodeIds = std::vector<std::uint32_t>;

  void set_nodes(const NodeIds& nodes) {
    const std::scoped_lock lock(mutex_);
    nodes_ = nodes;
  }
  [[nodiscard]] NodeIds get_nodes() const {
    const std::scoped_lock lock(mutex_);
    return nodes_;
  }

 private:
  mutable std::mutex mutex_;  ///< No thread blocks while it holds this, so the simulator needs no Monitor.
  NodeIds nodes_;
};

}  // namespace reprise::storage
