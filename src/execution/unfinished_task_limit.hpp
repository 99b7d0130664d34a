#pragma once

#include <algorithm>
#include <span>

#include "execution/scheduler.hpp"

namespace reprise {

/// Bounds the unfinished tasks for each tile of a node. The other limits follow measured durations, so they admit a
/// full window when the tasks of a known type become long. Finished tasks do not count, even if an older one is still
/// running, so issuing still reaches independent tasks that are a whole window apart.
///
/// A program that issues long chains one after another, such as the members of an ensemble, needs the whole window. The
/// limit is therefore suspended for one window at the start, and after each sign of such an order.
class UnfinishedTaskLimit {
 public:
  explicit UnfinishedTaskLimit(const ExecutionOptions& options)
      : node_count_(options.layout.node_count),
        worker_count_(options.worker_count),
        window_size_(options.window_size),
        uncounted_operation_count_(options.initial_position),
        suspension_end_(options.initial_position + window_size_) {}

  /// Call it for each fresh analysis.
  void add_tile_counts(std::span<const OperationPlan> plans) {
    for (const OperationPlan& plan : plans) {
      if (plan.kind == OperationKind::task) tile_count_ = std::max(tile_count_, plan.placement.tile_count);
    }
    tiles_per_node_ = (std::uint64_t{tile_count_} + node_count_ - 1) / node_count_;
  }
  /// Call it for each send or receive that is issued. Folds and snapshots count as tasks.
  void exclude_transfer() { ++uncounted_operation_count_; }
  /// Call it after the last `count` operations were issued, before any of them is retired.
  void detect_independent_chains(Scheduler& scheduler, std::uint64_t count) {
    const std::uint64_t first_pending = scheduler.get_first_pending();
    const std::uint64_t end = scheduler.get_issued_count();
    for (std::uint64_t index = std::max(end - count, first_pending + get_limit() / 2); index < end; ++index) {
      const Operation& operation = scheduler.get_operation(index);
      const bool starts_chain = operation.distance_count == 0 || operation.distances[0] > index - first_pending ||
                                is_after_long_chain(scheduler, operation);
      const bool follows_remote_chain =
          operation.position > scheduler.get_operation(index - 1).position + max_tasks_per_tile / 2 * tile_count_;
      if (operation.plan->kind != OperationKind::snapshot && (starts_chain || follows_remote_chain))
        suspension_end_ = end + window_size_;
    }
  }
  /// The mean, in the finest partition that has had a task on this node.
  [[nodiscard]] std::uint64_t get_tiles_per_node() const { return tiles_per_node_; }

  /// Whether `extra_count` more tasks would reach the limit. They count for at most a quarter of it.
  bool is_reached(const Scheduler& scheduler, std::uint64_t extra_count) {
    if (scheduler.get_issued_count() < suspension_end_) return false;
    const std::uint64_t limit = get_limit();
    const std::uint64_t issued_count =
        scheduler.get_issued_count() - uncounted_operation_count_ + std::min(extra_count, limit / 4);
    // The workers write their counters for each task, so these are read only when the last sum does not suffice.
    if (issued_count - finished_count_ >= limit) finished_count_ = scheduler.count_finished_work();
    return issued_count - finished_count_ >= limit;
  }

 private:
  /// Several steps of a model with a few dozen tasks for each tile.
  static constexpr std::uint64_t max_tasks_per_tile = 128;

  /// Whether a chain of `max_tasks_per_tile` operations lies between `operation` and its latest predecessor, which must
  /// not be retired.
  static bool is_after_long_chain(Scheduler& scheduler, const Operation& operation) {
    std::uint64_t distance = 1;
    for (std::uint64_t missing_count = max_tasks_per_tile; missing_count != 0; --missing_count) {
      if (distance + missing_count > operation.distances[0]) return false;
      const Operation& earlier = scheduler.get_operation(operation.index - distance);
      if (earlier.distance_count == 0) return false;
      distance += earlier.distances[0];
    }
    return true;
  }
  [[nodiscard]] std::uint64_t get_limit() const {
    return max_tasks_per_tile * std::max(tiles_per_node_, worker_count_);
  }

  std::uint64_t node_count_;
  std::uint64_t worker_count_;
  std::uint64_t window_size_;
  std::uint32_t tile_count_ = 0;
  std::uint64_t tiles_per_node_ = 0;
  std::uint64_t uncounted_operation_count_;
  std::uint64_t suspension_end_;  ///< An operation's index.
  std::uint64_t finished_count_ = 0;
};

}  // namespace reprise
