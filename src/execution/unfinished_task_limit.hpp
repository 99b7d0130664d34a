#pragma once

#include <algorithm>
#include <span>

#include "execution/scheduler.hpp"

namespace reprise {

/// Bounds the unfinished tasks for each tile of a node. The other limits follow measured durations, so they admit a
/// full window when the tasks of a known type become long. Finished tasks do not count, even if an older one is still
/// running, so issuing still reaches independent tasks that are a whole window apart.
class UnfinishedTaskLimit {
 public:
  explicit UnfinishedTaskLimit(const ExecutionOptions& options)
      : node_count_(options.layout.node_count),
        worker_count_(options.worker_count),
        uncounted_operation_count_(options.initial_position) {}

  /// Call it for each fresh analysis.
  void add_tile_counts(std::span<const OperationPlan> plans) {
    for (const OperationPlan& plan : plans) {
      if (plan.kind == OperationKind::task) tile_count_ = std::max(tile_count_, plan.placement.tile_count);
    }
    tiles_per_node_ = (std::uint64_t{tile_count_} + node_count_ - 1) / node_count_;
  }
  /// Call it for each send or receive that is issued. Folds and snapshots count as tasks.
  void exclude_transfer() { ++uncounted_operation_count_; }
  /// The mean, in the finest partition that has had a task on this node.
  [[nodiscard]] std::uint64_t get_tiles_per_node() const { return tiles_per_node_; }

  /// Whether `extra_count` more tasks would reach the limit. They count for at most a quarter of it.
  bool is_reached(const Scheduler& scheduler, std::uint64_t extra_count) {
    const std::uint64_t limit = max_tasks_per_tile * std::max(tiles_per_node_, worker_count_);
    const std::uint64_t issued_count =
        scheduler.get_issued_count() - uncounted_operation_count_ + std::min(extra_count, limit / 4);
    // The workers write their counters for each task, so these are read only when the last sum does not suffice.
    if (issued_count - finished_count_ >= limit) finished_count_ = scheduler.count_finished_work();
    return issued_count - finished_count_ >= limit;
  }

 private:
  /// Several steps of a model with a few dozen tasks for each tile.
  static constexpr std::uint64_t max_tasks_per_tile = 128;

  std::uint64_t node_count_;
  std::uint64_t worker_count_;
  std::uint32_t tile_count_ = 0;
  std::uint64_t tiles_per_node_ = 0;
  std::uint64_t uncounted_operation_count_;
  std::uint64_t finished_count_ = 0;
};

}  // namespace reprise
