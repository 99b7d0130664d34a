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

class CheckpointSchedule {
 public:
  /// `time` is when the programs began to run tasks. `failure_interval` is the time between the last two failures.
  explicit CheckpointSchedule(Duration time, std::optional<Duration> failure_interval = std::nullopt,
                              std::size_t node_count = 1)
      : start_time_(time),
        failure_interval_(failure_interval),
        node_count_(static_cast<int>(node_count)),
        period_start_time_(time),
        earliest_time_(time) {}

  /// Returns true if a checkpoint is due, and then false until its acknowledgement. `cpu_time` is the mean over the
  /// nodes.
  bool take_request(Duration time, Duration cpu_time);
  void handle_snapshot_end(Duration time) { snapshot_end_time_ = time; }
  /// All copies of the checkpoint are durable.
  void handle_commit_request(Duration time);
  void handle_acknowledgement();

 private:
  Duration start_time_;
  std::optional<Duration> failure_interval_;
  int node_count_;
  Duration period_start_time_;
  Duration earliest_time_;
  std::optional<Duration> request_time_;
  std::optional<Duration> snapshot_end_time_;
};

}  // namespace reprise::cluster
