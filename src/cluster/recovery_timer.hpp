#pragma once

#include "cluster/epoch_member.hpp"

namespace reprise::cluster {

inline constexpr const char* recovery_document_name = "recoveries";

/// The `recoveries` of `--report`, as JSON text.
std::string format_recoveries(const std::vector<Recovery>& recoveries);

/// Completes the Recovery with which the coordinator's epoch began, and saves the list for `reprise explain`.
class RecoveryTimer {
 public:
  RecoveryTimer(Node& node, EpochMember& member);

  void add_restore_time(Duration duration) { restore_time_ += duration; }
  /// Call after every event once all programs run tasks. `task_position` is that of the coordinator's.
  void handle_progress(std::uint64_t task_position);

 private:
  Node& node_;
  EpochMember& member_;
  Duration start_time_;
  Duration restore_time_{0};
  std::optional<Duration> running_time_;  ///< When all programs ran tasks.
  bool is_complete_;
};

}  // namespace reprise::cluster
