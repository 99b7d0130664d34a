#include "execution/schedule_selector.hpp"

#include <algorithm>
#include <utility>

namespace reprise {
namespace {

using namespace std::chrono_literals;

/// Longer than a typical preemption of a worker.
constexpr Duration min_selection_interval = 5ms;
/// The launches of a program differ in their cost, so an interval needs several.
constexpr std::uint64_t min_interval_launch_count = 16;
/// The fastest of this many intervals gives the dynamic scheduler's cost, so that one stall does not disqualify it.
constexpr std::uint32_t min_dynamic_interval_count = 3;
/// How much compiled schedules may lose at the start of a trial, and after they have been faster.
constexpr Duration initial_saved_time = 5ms, max_saved_time = 20ms;
/// With longer intervals, the bounds are one interval and this many. The first one refills the workers' caches.
constexpr Duration::rep max_saved_interval_count = 4;
constexpr Duration min_probe_backoff = 1s, max_selection_backoff = 8s;
/// Compiled schedules are tried if a launch or a task is shorter than this.
constexpr Duration max_compiled_launch_duration = 200us, max_compiled_task_duration = 10us;
/// The same if a launch has no more tasks than there are workers. Stealing then only moves tiles out of their caches.
constexpr Duration max_narrow_launch_duration = 10ms;
/// A trial lasts at least as long as issuing is ahead. After a failed one, the next waits this many times as long.
constexpr Duration::rep min_backoff_factor = 8;
/// The dynamic scheduler itself can take this long for each operation, whatever the worker count.
constexpr Duration max_dynamic_overhead = 1us;
/// Costs are integers, because the thread has the floating-point environment of the program.
constexpr Duration::rep cost_operation_count = 1024;

}  // namespace

bool ScheduleSelector::should_compile(Duration now, std::uint64_t retired_count, std::uint64_t task_count,
                                      std::uint64_t launch_count) {
  task_count_ += task_count;
  launch_count_ += launch_count;
  if (has_started_ && (now - start_time_ < min_selection_interval || launch_count_ < min_interval_launch_count ||
                       retired_count == start_retired_count_))
    return is_compiled_;
  const bool was_compiled = is_compiled_;
  if (has_started_) {
    const auto operation_count = static_cast<Duration::rep>(retired_count - start_retired_count_);
    is_compiled_ = was_compiled ? should_stay_compiled(now, operation_count) : should_start_trial(now, operation_count);
  } else {
    change_duration_ = now - start_time_;
  }
  // After a change, the caller waits until the operations of the other scheduler have finished.
  has_started_ = was_compiled == is_compiled_;
  start_time_ = now;
  start_retired_count_ = retired_count;
  task_count_ = launch_count_ = 0;
  return is_compiled_;
}

bool ScheduleSelector::should_start_trial(Duration now, Duration::rep operation_count) {
  if (now < switch_time_) return false;
  const Duration cost = (now - start_time_) * cost_operation_count / operation_count;
  dynamic_cost_ = dynamic_interval_count_ == 0 ? cost : std::min(dynamic_cost_, cost);
  if (++dynamic_interval_count_ < min_dynamic_interval_count) return false;
  dynamic_interval_count_ = 0;
  const auto tasks_per_launch = static_cast<Duration::rep>(task_count_ / launch_count_);
  const Duration max_launch_duration =
      tasks_per_launch <= worker_count_ ? max_narrow_launch_duration : max_compiled_launch_duration;
  const bool has_short_tasks =
      dynamic_cost_ * tasks_per_launch < max_launch_duration * cost_operation_count ||
      dynamic_cost_ < std::max(max_compiled_task_duration / worker_count_, max_dynamic_overhead) * cost_operation_count;
  // Single launches cost the issuing thread as much either way, and one fragment of them keeps few workers busy.
  if (tasks_per_launch < 2 || !has_short_tasks) return false;
  saved_time_ = std::max(initial_saved_time, dynamic_cost_ * operation_count / cost_operation_count);
  probe_backoff_ = std::clamp(2 * probe_backoff_, min_probe_backoff, max_selection_backoff);
  switch_time_ = now + probe_backoff_;
  return true;
}

bool ScheduleSelector::should_stay_compiled(Duration now, Duration::rep operation_count) {
  // At equal rates the dynamic scheduler wins, since it adapts to the next change of the load.
  const Duration allowed_duration = dynamic_cost_ * operation_count / cost_operation_count * 15 / 16;
  saved_time_ = std::min(std::max(max_saved_time, max_saved_interval_count * allowed_duration),
                         saved_time_ + allowed_duration - (now - start_time_));
  if (saved_time_ >= Duration::zero()) {
    if (now < switch_time_) return true;
    trial_backoff_ = min_backoff;
    return false;
  }
  // The load may have changed instead, so a scheduler that has been faster is soon tried again.
  const Duration backoff = std::max(trial_backoff_, min_backoff_factor * change_duration_);
  switch_time_ = now + backoff;
  trial_backoff_ = std::min(2 * backoff, max_selection_backoff);
  probe_backoff_ = {};
  return false;
}

}  // namespace reprise
