#pragma once

#include <cstdint>

#include "platform/clock.hpp"

namespace reprise {

/// Chooses between compiled schedules and the dynamic scheduler, by the rate at which each finishes operations. Uneven
/// tasks, cache reuse and contention for the cores all enter that rate. The slower one is tried again with exponential
/// backoff. Compiled schedules are not tried for many long tasks, whose scheduling costs nothing in proportion.
class ScheduleSelector {
 public:
  explicit ScheduleSelector(std::uint32_t worker_count) : worker_count_(worker_count) {}

  /// Call it for each fragment that can be compiled. `retired_count` operations have finished so far.
  bool should_compile(Duration now, std::uint64_t retired_count, std::uint64_t task_count, std::uint64_t launch_count);

 private:
  static constexpr Duration min_backoff = std::chrono::milliseconds(10);

  /// Both take the interval that ends at `now`, in which `operation_count` operations have finished.
  bool should_start_trial(Duration now, Duration::rep operation_count);
  bool should_stay_compiled(Duration now, Duration::rep operation_count);

  std::uint32_t worker_count_;
  bool is_compiled_ = false, is_narrow_ = false;
  /// The time for 1,024 operations in the fastest of the last `dynamic_interval_count_` intervals.
  Duration dynamic_cost_{};
  std::uint32_t dynamic_interval_count_ = 0;
  Duration
      saved_time_{};  ///< By compiled schedules against `dynamic_cost_`, within bounds. They end if it is negative.
  Duration switch_time_{};  ///< When the other scheduler is tried next.
  Duration trial_backoff_ = min_backoff;
  Duration probe_backoff_{};
  Duration change_duration_{};  ///< From the last change of the scheduler to the start of the next interval.

  // The current interval.
  bool has_started_ = false;
  Duration start_time_{};
  std::uint64_t start_retired_count_ = 0;
  std::uint64_t task_count_ = 0;
  std::uint64_t launch_count_ = 0;
};

}  // namespace reprise
