#include "execution/long_task_limit.hpp"

#include <algorithm>
#include <utility>

namespace reprise {
namespace {

using namespace std::chrono_literals;

/// The cost of a type's first task. It counts as one more sample, so the tasks in flight grow with the finished ones.
constexpr Duration assumed_cost = 250ms;
constexpr Duration max_stop_delay = 20s;
/// The IssueLimit suffices for cheaper tasks.
constexpr Duration min_tracked_cost = 1ms;
/// After a longer interval, any of the tasks that have finished in it may have taken all of it.
constexpr Duration max_update_interval = 10ms;
/// The samples of a type are halved at this count, so that its cost follows a change.
constexpr std::uint64_t max_sample_count = 1024;

}  // namespace

void LongTaskLimit::add_tasks(std::span<const OperationPlan> plans, std::uint64_t first_index) {
  const TaskType* type = nullptr;
  TypeCost* cost = nullptr;
  for (const OperationPlan& plan : plans) {
    if (plan.kind != OperationKind::task) continue;
    if (std::exchange(type, plan.task) != plan.task || cost == nullptr) {
      const auto [entry, is_new] = costs_.try_emplace(type);
      cost = &entry->second;
      if (is_new) track_type(*cost, {}, 0);
    }
    if (!cost->is_tracked) continue;
    ++cost->pending_count;
    tasks_.push_back({first_index + static_cast<std::uint64_t>(&plan - plans.data()), cost});
  }
}

void LongTaskLimit::track_type(TypeCost& cost, Duration duration, std::uint64_t finished_count) {
  if (std::exchange(cost.is_tracked, true)) return;
  cost.duration = duration;
  cost.finished_count = finished_count;
  tracked_costs_.push_back(&cost);
}

void LongTaskLimit::retire_tasks(std::uint64_t first_pending) {
  for (; !tasks_.empty() && tasks_.front().index < first_pending; tasks_.pop_front()) {
    TypeCost& cost = *tasks_.front().cost;
    if (tasks_.front().is_pending) --cost.pending_count;
    cost.has_finished_tasks = true;
    if (++cost.finished_count < max_sample_count) continue;
    cost.finished_count /= 2;
    cost.duration /= 2;
  }
}

void LongTaskLimit::exclude_finished_tasks(absl::FunctionRef<bool(std::uint64_t)> is_finished) {
  for (Task& task : tasks_) {
    if (!task.is_pending || !is_finished(task.index)) continue;
    task.is_pending = false;
    --task.cost->pending_count;
  }
}

LongTaskLimit::Excess LongTaskLimit::sum_costs(std::uint64_t first_pending) {
  retire_tasks(first_pending);
  Duration total{0};
  Duration max_task_cost{1};
  bool has_unmeasured_type = false;
  for (const TypeCost* cost : tracked_costs_) {
    if (cost->pending_count == 0) continue;
    const Duration task_cost = (cost->duration + assumed_cost) / static_cast<Duration::rep>(cost->finished_count + 1);
    total += task_cost * static_cast<Duration::rep>(cost->pending_count);
    max_task_cost = std::max(max_task_cost, task_cost);
    has_unmeasured_type |= cost->finished_count == 0;
  }
  if (total <= max_duration) return {};
  return {static_cast<std::uint64_t>(total / max_task_cost), max_task_cost,
          has_unmeasured_type || total > max_stop_delay};
}

void LongTaskLimit::update(Duration now, std::uint64_t first_pending, const TaskType* oldest_type) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  const TaskType* previous_type = std::exchange(oldest_type_, oldest_type);
  const TypeCost* oldest_cost = previous_type != nullptr && !tracked_costs_.empty() ? &costs_[previous_type] : nullptr;
  retire_tasks(first_pending);
  std::erase_if(tracked_costs_, [&](TypeCost* cost) {
    const bool has_finished_tasks = std::exchange(cost->has_finished_tasks, false);
    if (cost == oldest_cost || (has_finished_tasks && elapsed > max_update_interval)) cost->duration += elapsed;
    const Duration duration = cost->duration + (cost->pending_count != 0 ? assumed_cost : Duration::zero());
    cost->is_tracked = duration >= min_tracked_cost * static_cast<Duration::rep>(cost->finished_count);
    return !cost->is_tracked;
  });

  const Duration period = now - period_start_time_;
  if (period < max_duration) return;
  period_start_time_ = now;
  const std::uint64_t finished_count = first_pending - std::exchange(period_first_pending_, first_pending);
  if (oldest_type != nullptr && std::cmp_less(finished_count, period / min_tracked_cost))
    track_type(costs_[oldest_type], period, finished_count);
}

}  // namespace reprise
