// When checkpoints are taken, unless the user has set an interval.
#pragma once

#include <cstdint>
#include <optional>

#include "platform/clock.hpp"

namespace reprise::cluster {

/// Measures the time that one checkpoint takes from a node's program.
class CheckpointCostMeter {
 public:
  /// See AgentConfig for `core_percent`.
  explicit CheckpointCostMeter(std::uint32_t core_percent) : core_percent_(core_percent) {}

  /// `cpu_time` includes that of the node's StorageServer.
  void add_checkpoint(Duration cpu_time);
  /// That of the next checkpoint. Before the first one, this is an estimate from the node's `field_bytes`.
  [[nodiscard]] Duration get_cost(std::uint64_t field_bytes) const;

 private:
  [[nodiscard]] Duration scale_cpu_time(Duration cpu_time) const;

  std::uint32_t core_percent_;
  std::optional<Duration> last_sample_;
  std::optional<Duration> previous_sample_;
};

/// Measures the progress that the whole run loses to a checkpoint, against its rate since the previous one.
class LostTimeMeter {
 public:
  /// Call it for each report of rank 0's program.
  void add_progress(Duration time, std::uint64_t task_position);
  void handle_request() { request_point_ = last_point_; }
  void handle_acknowledgement() { is_acknowledged_ = true; }

  [[nodiscard]] bool has_samples() const { return sample_weight_ != 0; }
  /// The time that the next checkpoint will cost, which lies between `cpu_time` and 5 times that.
  [[nodiscard]] Duration estimate_cost(Duration cpu_time) const;

 private:
  struct Point {
    Duration time;
    std::uint64_t task_position;
  };

  std::optional<Point> last_point_;
  std::optional<Point> request_point_;  ///< The last one before the checkpoint that is in progress.
  std::optional<Point> end_point_;      ///< The first one after the previous checkpoint.
  bool is_acknowledged_ = false;
  // Both sums decay with each sample.
  double lost_seconds_ = 0;
  double sample_weight_ = 0;
};

class CheckpointSchedule {
 public:
  /// `time` is when the programs began to run tasks. `failure_interval` is the time between the last two failures.
  /// `has_checkpoint` is false if the first checkpoint will also save the constant fields.
  explicit CheckpointSchedule(Duration time, std::optional<Duration> failure_interval = std::nullopt,
                              std::size_t node_count = 1, bool has_checkpoint = true)
      : start_time_(time),
        failure_interval_(failure_interval),
        node_count_(static_cast<int>(node_count)),
        has_checkpoint_(has_checkpoint),
        period_start_time_(time),
        earliest_time_(time) {}

  /// Returns true if a checkpoint is due, and then false until its acknowledgement. `cpu_time` is the mean over the
  /// nodes.
  bool take_request(Duration time, Duration cpu_time);
  void add_progress(Duration time, std::uint64_t task_position) { lost_time_.add_progress(time, task_position); }
  /// The program may have started it by itself. A request would then start another one right after it.
  void handle_snapshot_start(Duration time) { request_time_ = request_time_.value_or(time); }
  void handle_snapshot_end(Duration time) { snapshot_end_time_ = time; }
  /// All copies of the checkpoint are durable.
  void handle_commit_request(Duration time);
  void handle_acknowledgement();

 private:
  [[nodiscard]] Duration choose_interval(Duration time, Duration cpu_time) const;

  Duration start_time_;
  std::optional<Duration> failure_interval_;
  int node_count_;
  bool has_checkpoint_;
  Duration period_start_time_;
  Duration earliest_time_;
  std::optional<Duration> request_time_;
  std::optional<Duration> snapshot_end_time_;
  std::optional<Duration> save_time_;  ///< Of the previous checkpoint.
  LostTimeMeter lost_time_;
};

}  // namespace reprise::cluster
