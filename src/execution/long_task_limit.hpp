#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <span>
#include <vector>

#include "analysis/recording.hpp"
#include "platform/clock.hpp"

namespace reprise {

/// Keeps the tasks of new or slow types in flight to about one second. The IssueLimit follows the past rate of all
/// operations, so it admits a full window of long tasks at the start, and after every phase of short ones.
///
/// The cost of a task is the time for which it is the oldest unfinished operation, so costs add up to the time in which
/// the window drains.
class LongTaskLimit {
 public:
  struct Excess {
    /// The cost of the tasks in flight, in multiples of the costliest one, or 0 if it is at most one second.
    std::uint64_t task_count = 0;
    Duration max_task_cost{0};
    bool may_delay_stop = false;  ///< The total exceeds 20 s, or no task of one of their types has finished yet.
  };

  /// `plans` are issued from the operation `first_index` on. Only a fresh analysis can bring a new type.
  void add_operations(std::span<const OperationPlan> plans, std::uint64_t first_index, bool is_replayed) {
    if (!is_replayed || !tracked_costs_.empty()) add_tasks(plans, first_index);
  }
  /// All operations before `first_pending` have finished.
  Excess measure_excess(std::uint64_t first_pending) { return tasks_.empty() ? Excess{} : sum_costs(first_pending); }
  /// Stops counting the tasks that have finished ahead of an older operation. `is_finished` takes an operation's index.
  void exclude_finished_tasks(absl::FunctionRef<bool(std::uint64_t)> is_finished);
  /// Call it regularly. `oldest_type` is that of the operation `first_pending`, or null unless that is a task.
  void update(Duration now, std::uint64_t first_pending, const TaskType* oldest_type);

 private:
  static constexpr Duration max_duration = std::chrono::seconds(1);

  struct TypeCost {
    Duration duration{0};  ///< Of `finished_count` tasks.
    std::uint64_t finished_count = 0;
    std::uint64_t pending_count = 0;
    bool is_tracked = false;
    bool has_finished_tasks = false;  ///< Since the last update.
  };
  struct Task {
    std::uint64_t index;
    TypeCost* cost;
    bool is_pending = true;
  };

  void add_tasks(std::span<const OperationPlan> plans, std::uint64_t first_index);
  void track_type(TypeCost& cost, Duration duration, std::uint64_t finished_count);
  void retire_tasks(std::uint64_t first_pending);
  Excess sum_costs(std::uint64_t first_pending);

  absl::node_hash_map<const TaskType*, TypeCost> costs_;
  std::vector<TypeCost*> tracked_costs_;
  std::deque<Task> tasks_;  ///< Those that were issued while their type was tracked.
  const TaskType* oldest_type_ = nullptr;
  Duration update_time_{0};
  Duration period_start_time_{0};
  std::uint64_t period_first_pending_ = 0;
};

}  // namespace reprise
