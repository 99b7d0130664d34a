#pragma once

#include <map>

#include "cluster/program_monitor.hpp"

namespace reprise::cluster {

/// An agent's part in one epoch: its links in the tree, its program, and its copy of the epoch's state.
class EpochMember {
 public:
  /// `rank` is empty for a spare.
  EpochMember(Node& node, EpochStart start, std::optional<std::uint32_t> rank);
  virtual ~EpochMember() = default;

  /// Ignores messages of other epochs and from nodes that are not neighbours in the tree.
  void handle_message(NodeId peer, const Message& message);
  void handle_lost_peer(NodeId peer);
  virtual void handle_join(NodeId peer, const Join& join);
  /// Call once in each heartbeat interval.
  virtual void handle_tick();
  /// Call after every event.
  virtual void advance();
  /// Tells the neighbours that the epoch has ended.
  void forward_end(const Message& failure_or_outcome);

  [[nodiscard]] const EpochState& get_state() const { return state_; }
  [[nodiscard]] const std::vector<Member>& get_workers() const { return start_.workers; }
  /// Set once this agent must leave the epoch.
  [[nodiscard]] const std::optional<Failure>& get_failure() const { return failure_; }
  /// Set on the coordinator once the run has ended.
  [[nodiscard]] const std::optional<Outcome>& get_outcome() const { return outcome_; }
  /// The parent and the children that have been silent for more than half of the failure timeout.
  [[nodiscard]] std::vector<NodeId> get_silent_neighbours() const;
  [[nodiscard]] RunStatus create_status() const;

 protected:
  struct Child {
    bool is_spare = false;
    std::uint32_t silent_tick_count = 0;
    SubtreeState subtree;
  };

  virtual void handle_program_event(const ProgramEvent& /*event*/) {}
  virtual void handle_relay(const Relay& relay);
  virtual void handle_lost_child(NodeId child, const std::string& cause, Duration detection_time);
  [[nodiscard]] virtual bool is_output_blocked() const { return false; }

  /// Forwards `state` to the children, and acts on its differences from the previous state.
  void apply_state(EpochState state);
  void send_heartbeat(bool is_periodic, bool is_reply_requested);
  void fail(Failure::Kind kind, NodeId suspect, std::string message, Duration detection_time = {});
  /// Combines this node with the workers below it.
  [[nodiscard]] SubtreeState aggregate_subtree() const;
  [[nodiscard]] LoadSummary aggregate_load() const;

  // NOLINTBEGIN(readability-identifier-naming)
  Node& node_;
  const EpochStart start_;
  EpochState state_;
  std::map<NodeId, Child> children_;
  std::optional<ProgramMonitor> program_;
  std::uint64_t printed_line_count_;  ///< As told to the children.
  std::optional<Outcome> outcome_;
  // NOLINTEND(readability-identifier-naming)

 private:
  [[nodiscard]] std::vector<NodeId> get_child_ids() const;
  void handle_heartbeat(const Heartbeat& heartbeat);
  void add_process_ids(const ProcessIds& ids);
  void save_state();
  void update_storage_membership();
  void report_to_parent(bool is_forced);

  std::optional<std::uint32_t> rank_;
  std::optional<NodeId> parent_;
  std::uint32_t parent_silent_tick_count_ = 0;
  Duration parent_heartbeat_time_{0};
  std::optional<SubtreeProgress> reported_milestones_;
  ProcessIds process_ids_;
  std::size_t awaited_process_id_count_ = 1;  ///< One list from this node and one from each child.
  std::uint64_t saved_sequence_ = 0;
  std::uint64_t state_version_ = 0;  ///< The version of the state file that holds `state_.checkpoint`.
  std::uint64_t acknowledged_position_ = 0;
  bool is_end_relayed_ = false;
  std::optional<Failure> failure_;
};

}  // namespace reprise::cluster
