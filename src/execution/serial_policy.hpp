#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "platform/clock.hpp"

namespace reprise {

/// Recognizes a program that waits for each fragment, and whose fragments take less time than handing their tasks to
/// other cores and collecting the results. The issuing thread then runs all tasks. See journal/serial-fragments.md.
class SerialPolicy {
 public:
  /// Call it for each fragment. `is_eligible` must be false unless all earlier operations have finished.
  bool should_run_serially(bool is_eligible, std::size_t operation_count) {
    const auto measured_count = static_cast<Duration::rep>(std::exchange(measured_count_, 0));
    const Duration measured_duration = std::exchange(measured_duration_, {});
    const bool is_short = measured_count != 0 && measured_duration * static_cast<Duration::rep>(operation_count) <=
                                                     max_fragment_duration * measured_count;
    // One interrupt during a measurement does not end serial execution.
    short_count_ = is_short ? std::min(short_count_ + 1, 2 * min_short_count) : short_count_ / 2;
    if (!is_eligible || operation_count > max_operation_count) short_count_ = 0;
    needs_measurement_ = is_eligible && operation_count <= max_operation_count;
    return short_count_ >= min_short_count;
  }
  [[nodiscard]] bool needs_measurement() const { return needs_measurement_; }
  /// The issuing thread has run `operation_count` operations of the last fragment in `duration`.
  void record_batch(std::size_t operation_count, Duration duration) {
    measured_count_ += operation_count;
    measured_duration_ += duration;
  }

 private:
  /// About the round trip of a task and its result between two cores.
  static constexpr Duration max_fragment_duration = std::chrono::microseconds(2);
  /// No more operations fit into `max_fragment_duration`.
  static constexpr std::size_t max_operation_count = 32;
  static constexpr int min_short_count = 32;

  int short_count_ = 0;
  bool needs_measurement_ = false;
  std::size_t measured_count_ = 0;
  Duration measured_duration_{};
};

}  // namespace reprise
