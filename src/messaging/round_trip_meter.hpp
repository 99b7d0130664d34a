#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "platform/clock.hpp"

namespace reprise {

/// Measures the delay of frames from their sending until the receiver handles them, with timestamps that travel in the
/// frames. Unlike the kernel's round trip time, it includes the time that a machine takes to run the process.
class RoundTripMeter {
 public:
  /// In nanoseconds. The clocks of two nodes have an unknown offset, which cancels in the sum of both directions.
  struct Timestamp {
    std::uint64_t send_time;
    /// The arrival time minus the send time of the last frame in the other direction, or `unknown_delay`.
    std::uint64_t reverse_delay;
  };

  explicit RoundTripMeter(Clock& clock) : clock_(clock) {}

  Timestamp create_timestamp(std::uint32_t peer) {
    const auto delay = delays_.find(peer);
    return {get_time(), delay != delays_.end() ? std::exchange(delay->second, unknown_delay) : unknown_delay};
  }
  void receive_timestamp(std::uint32_t peer, Timestamp timestamp) {
    const std::uint64_t delay = delays_[peer] = get_time() - timestamp.send_time;
    if (timestamp.reverse_delay == unknown_delay) return;
    total_time_ += std::clamp(Duration(static_cast<std::int64_t>(delay + timestamp.reverse_delay)), {}, max_sample);
    ++sample_count_;
  }
  /// The mean since the last call, or zero without samples.
  Duration take_mean_time() {
    return std::exchange(total_time_, {}) / std::max<std::int64_t>(std::exchange(sample_count_, 0), 1);
  }

 private:
  static constexpr std::uint64_t unknown_delay = std::uint64_t{1} << 63;
  /// A longer delay is rather that of a long task or of a migration.
  static constexpr Duration max_sample = std::chrono::milliseconds(30);

  std::uint64_t get_time() { return clock_.get_time().count(); }

  Clock& clock_;
  absl::flat_hash_map<std::uint32_t, std::uint64_t> delays_;  ///< By peer. Each is sent back once.
  Duration total_time_{};
  std::int64_t sample_count_ = 0;
};

}  // namespace reprise
