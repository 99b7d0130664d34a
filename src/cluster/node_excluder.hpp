#pragma once

#include "cluster/culprits.hpp"
#include "cluster/epoch_member.hpp"

namespace reprise::cluster {

/// The coordinator's handling of degraded nodes. It requests measurements, takes the ranks from the culprits, and lets
/// them return. An excluded node stays a spare, so the run keeps its vote and its copies.
class NodeExcluder {
 public:
  NodeExcluder(Node& node, EpochMember& member) : node_(node), member_(member) {}

  void handle_checkpoint_start() { checkpoint_start_time_ = checkpoint_start_time_.value_or(node_.get_time()); }
  void handle_acknowledgement();
  /// Call once in each heartbeat interval, with the state of all active nodes. It may end the epoch.
  void handle_tick(const SubtreeState& total);

  [[nodiscard]] Duration get_acknowledgement_time() const { return acknowledgement_time_; }
  /// Set while an excluded node has a rank.
  [[nodiscard]] std::optional<std::string> find_handover_cause() const;
  /// Whether the spare `node` would delay the run if it got a rank now.
  [[nodiscard]] bool is_spare_degraded(NodeId node) const { return degraded_spares_.contains(node); }
  /// Why no final checkpoint can be expected, or an empty string.
  [[nodiscard]] const std::string& get_stop_obstacle() const { return stop_obstacle_; }

 private:
  /// How long the checkpoint or the commit that is in progress has taken.
  [[nodiscard]] Duration get_checkpoint_age() const;
  [[nodiscard]] HealthEvidence collect_evidence(const SubtreeState& total) const;
  void request_measurements(const HealthEvidence& evidence, const SubtreeProgress& progress);
  void update_slow_disks(const HealthEvidence& evidence);
  void exclude_culprits(const HealthEvidence& evidence, bool is_running, RunHistory& history);
  /// Starts the back-off of new exclusions, and ends those whose nodes have passed their tests.
  void update_exclusions(const HealthEvidence& evidence, RunHistory& history);
  /// Names a program that has not started long after most others, or returns an empty string.
  std::string describe_late_start(const SubtreeState& total);
  [[nodiscard]] std::string describe_symptom(NodeId node, const std::string& description) const;

  Node& node_;
  EpochMember& member_;
  const EpochState& state_ = member_.get_state();
  Duration acknowledgement_time_ = node_.get_time();
  Duration progress_time_ = acknowledgement_time_;  ///< When `task_position_` last changed.
  std::uint64_t task_position_ = 0;
  std::optional<Duration> checkpoint_start_time_;
  std::optional<Duration> handover_deadline_;
  std::optional<Duration> majority_start_time_;     ///< Since when at least half of the programs have been running.
  Duration next_link_test_time_ = Duration::min();  ///< Of all nodes.
  std::map<NodeId, std::string> degraded_spares_;   ///< See list_degraded_spares().
  std::string stop_obstacle_;
};

}  // namespace reprise::cluster
