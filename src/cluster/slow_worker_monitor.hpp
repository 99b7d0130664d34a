#pragma once

#include "cluster/program_monitor.hpp"

namespace reprise::cluster {

/// Connects the coordinator of one epoch to the SlowWorkerPolicy, and estimates what a restart costs.
class SlowWorkerMonitor {
 public:
  /// `state` is the coordinator's current one.
  SlowWorkerMonitor(Node& node, const EpochStart& start, const EpochState& state, ProgramMonitor& program);

  void handle_program_event(const ProgramEvent& event);
  /// Call once in each heartbeat interval. Requests a checkpoint if a replacement is due.
  void handle_load(LoadSummary load);
  /// Call when a new checkpoint is acknowledged. Updates `history`, and returns the cause if the epoch must end.
  std::optional<std::string> handle_acknowledgement(RunHistory& history);

 private:
  void update_policy();
  [[nodiscard]] Duration estimate_restart_cost() const;

  Node& node_;
  const EpochState& state_;
  ProgramMonitor& program_;
  SlowWorkerPolicy policy_;
  SlowWorkerPolicy::Observation observation_;
  Duration start_time_;
  std::optional<Duration> startup_duration_;  ///< Until the program had created its Runtime.
  Duration snapshot_end_time_{0};
  Duration save_duration_{0};
};

}  // namespace reprise::cluster
