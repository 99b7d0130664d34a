#pragma once

#include <cstdint>

#include "platform/clock.hpp"

namespace reprise {

/// Chooses between compiled schedules and the dynamic scheduler, by the rate at which each finishes operations. Uneven
/// tasks, cache reuse and contention for the cores all enter that rate. The slower one is tried again with exponential
/// backoff. Compiled schedules are not tried for long tasks, whose scheduling costs nothing in proportion.
class ScheduleSelector {
 public:
  explicit ScheduleSelector(std::uint32_t worker_count) : worker_count_(worker_count) {}

  /// Call it for each fragment that can be compiled. `retired_count` operations have finished so far.
  bool should_compile(Duration now, std::uint64_t retired_count, std::uint64_t task_count, std::uint64_t launch_count);

 private:
  static constexpr Duration min_backoff = std::chrono::milliseconds(10);

  enum class State : std::uint8_t {
    dynamic,
    trial,     ///< Compiled, for the first intervals.
    compiled,  ///< It has been faster than `dynamic_cost_`.
  };

  /// `cost` is the time for 1,024 operations in the interval that ends at `now`.
  State choose_state(Duration now, Duration elapsed, Duration cost);

  std::uint32_t worker_count_;
  State state_ = State::dynamic;
  Duration dynamic_cost_{};
  std::uint32_t slow_interval_count_ = 0;  ///< Consecutive ones with compiled schedules.
  Duration switch_time_{};                 ///< When the other scheduler is tried next.
  Duration trial_backoff_ = min_backoff;
  Duration probe_backoff_{};

  // The current interval.
  bool has_started_ = false;
  Duration start_time_{};
  std::uint64_t start_retired_count_ = 0;
  std::uint64_t task_count_ = 0;
  std::uint64_t launch_count_ = 0;
};

}  // namespace reprise
