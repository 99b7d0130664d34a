// When checkpoints are taken, unless the user has set an interval.
#pragma once

#include <cstdint>
#include <optional>

#include "platform/clock.hpp"

namespace reprise::cluster {

/// Measures the time that one checkpoint takes from a node's program.
class CheckpointCostMeter {
 public:
  /// See AgentConfig for `core_percent`, and add_checkpoint() for `cpu_time`.
  CheckpointCostMeter(std::uint32_t core_percent, Duration cpu_time)
      : core_percent_(core_percent), cpu_time_(cpu_time) {}

  /// `cpu_time` is the total that the node has spent on saving and storing checkpoints.
  void add_checkpoint(Duration cpu_time);
  /// Before the first checkpoint, this is an estimate from the node's `field_bytes`.
  [[nodiscard]] Duration get_cost(std::uint64_t field_bytes) const;

 private:
  std::uint32_t core_percent_;
  Duration cpu_time_;
  std::optional<Duration> last_sample_;
  std::optional<Duration> previous_sample_;
};

class CheckpointSchedule {
 public:
  /// `time` is when the programs began to run tasks.
  explicit CheckpointSchedule(Duration time) : period_start_time_(time), earliest_time_(time) {}

  /// Returns true if a checkpoint is due, and then false until its acknowledgement. `cost` is the highest of any node.
  bool take_request(Duration time, Duration cost);
  void handle_snapshot_end(Duration time) { snapshot_end_time_ = time; }
  /// All copies of the checkpoint are durable.
  void handle_commit_request(Duration time);
  void handle_acknowledgement();

 private:
  Duration period_start_time_;
  Duration earliest_time_;
  std::optional<Duration> request_time_;
  std::optional<Duration> snapshot_end_time_;
};

}  // namespace reprise::cluster
