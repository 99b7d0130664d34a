#include "execution/schedule_selector.hpp"

#include <algorithm>
#include <utility>

namespace reprise {
namespace {

using namespace std::chrono_literals;

/// Longer than a typical preemption of a worker.
constexpr Duration min_selection_interval = 5ms;
/// After an interval of this length, one slow result suffices.
constexpr Duration conclusive_interval = 100ms;
constexpr std::uint32_t max_slow_interval_count = 3;
constexpr Duration min_probe_backoff = 500ms, max_selection_backoff = 8s;
/// Compiled schedules are tried if a launch or a task is shorter than this.
constexpr Duration max_compiled_launch_duration = 200us, max_compiled_task_duration = 10us;
/// The dynamic scheduler itself can take this long for each operation, whatever the worker count.
constexpr Duration max_dynamic_overhead = 1us;
/// Costs are integers, because the thread has the floating-point environment of the program.
constexpr Duration::rep cost_operation_count = 1024;

}  // namespace

bool ScheduleSelector::should_compile(Duration now, std::uint64_t retired_count, std::uint64_t task_count,
                                      std::uint64_t launch_count) {
  task_count_ += task_count;
  launch_count_ += launch_count;
  const Duration elapsed = now - start_time_;
  if (has_started_ && (elapsed < min_selection_interval || retired_count == start_retired_count_))
    return state_ != State::dynamic;
  const bool was_dynamic = state_ == State::dynamic;
  if (has_started_) {
    state_ =
        choose_state(now, elapsed,
                     elapsed * cost_operation_count / static_cast<Duration::rep>(retired_count - start_retired_count_));
  }
  // A change drains the operations of the other scheduler, so the next interval starts after this fragment.
  has_started_ = was_dynamic == (state_ == State::dynamic);
  start_time_ = now;
  start_retired_count_ = retired_count;
  task_count_ = launch_count_ = 0;
  return state_ != State::dynamic;
}

ScheduleSelector::State ScheduleSelector::choose_state(Duration now, Duration elapsed, Duration cost) {
  if (state_ == State::dynamic) {
    const auto tasks_per_launch = static_cast<Duration::rep>(task_count_ / launch_count_);
    const bool has_short_tasks =
        cost * tasks_per_launch < max_compiled_launch_duration * cost_operation_count ||
        cost < std::max(max_compiled_task_duration / worker_count_, max_dynamic_overhead) * cost_operation_count;
    // Single launches cost the issuing thread as much either way, and one fragment of them keeps few workers busy.
    if (now < switch_time_ || tasks_per_launch < 2 || !has_short_tasks) return State::dynamic;
    dynamic_cost_ = cost;
    slow_interval_count_ = 0;
    return State::trial;
  }
  if (cost < dynamic_cost_ * 15 / 16) {
    slow_interval_count_ = 0;
    if (state_ == State::trial) {
      probe_backoff_ = std::clamp(2 * probe_backoff_, min_probe_backoff, max_selection_backoff);
      switch_time_ = now + probe_backoff_;
    }
    if (now < switch_time_) return State::compiled;
    trial_backoff_ = min_backoff;
    return State::dynamic;
  }
  if (++slow_interval_count_ < max_slow_interval_count && elapsed < conclusive_interval) return state_;
  // The load may have changed instead, so a scheduler that has been faster is soon tried again.
  switch_time_ = now + trial_backoff_;
  trial_backoff_ = std::min(2 * trial_backoff_, max_selection_backoff);
  probe_backoff_ = {};
  return State::dynamic;
}

}  // namespace reprise
