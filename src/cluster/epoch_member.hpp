#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "cluster/member_state.hpp"
#include "cluster/program_monitor.hpp"

namespace reprise::cluster {

void merge_reports(RunReport& total, const RunReport& part);

/// Receives what arrives at the root of the tree.
class RootObserver {
 public:
  virtual ~RootObserver() = default;
  virtual void handle_program_event(const ProgramEvent& event) = 0;
  virtual void handle_relay(const Relay& relay) = 0;
  /// While this is true, the program's events are not read.
  [[nodiscard]] virtual bool is_output_blocked() const = 0;
};

/// An agent's part in one epoch: its links in the tree, its program, and its copy of the epoch's state.
class EpochMember {
 public:
  struct Silence {
    std::uint32_t tick_count = 0;
    std::optional<Duration> start_time;      ///< That of the neighbour's last message.
    std::optional<Duration> gap_end_time{};  ///< When the neighbour last ended a silence of over two intervals.
  };
  struct Child {
    bool is_spare = false;
    Silence silence;
    SubtreeState subtree;
  };

  /// `rank` is empty for a spare.
  EpochMember(Node& node, EpochStart start, std::optional<std::uint32_t> rank);

  /// Ignores messages of other epochs and from nodes that are not neighbours in the tree.
  void handle_message(NodeId peer, const Message& message);
  void handle_lost_peer(NodeId peer);
  /// Precedes handle_lost_peer(). See ObservedExits.
  void record_exit(NodeId peer);
  /// The member fails if the write does.
  void save_state();
  /// If the epoch has checkpoints, this node fails unless its disk accepts a write.
  void test_disk() {
    if (has_checkpoints_) state_version_ = node_.state_file.repeat_write();
  }
  /// Call once in each heartbeat interval.
  void handle_tick();
  /// Call after every event.
  void process_events();
  /// Tells the neighbours that the epoch has ended.
  void forward_failure(const Failure& failure);
  /// See ProgramMonitor::release_program(). Only the destructor may follow.
  void release_program(bool may_demote) {
    if (program_) program_->release_program(may_demote);
  }
  /// Forwards `state` to the children, and acts on its differences from the previous state.
  void apply_state(EpochState state);
  void fail(Failure::Kind kind, NodeId suspect, std::string message, Duration detection_time = {});
  /// `peer` has left the epoch, as `message` says.
  void handle_departed_peer(NodeId peer, const std::string& message);

  [[nodiscard]] const EpochStart& get_start() const { return start_; }
  [[nodiscard]] const EpochState& get_state() const { return state_; }
  [[nodiscard]] const std::vector<Member>& get_active_nodes() const { return start_.active_nodes; }
  [[nodiscard]] const std::map<NodeId, Child>& get_children() const { return children_; }
  /// The active nodes, and then the spares.
  [[nodiscard]] std::vector<Member> list_members() const;
  /// False for an unfit spare.
  [[nodiscard]] bool can_run_program(NodeId node) const {
    return !state_.history.unfit_nodes.contains(node) || std::ranges::count(state_.spares, node, &Member::node) == 0;
  }
  [[nodiscard]] std::vector<MemberState> list_states() const {
    return list_member_states(node_.config, start_.active_nodes, state_);
  }
  [[nodiscard]] const Quorum& get_quorum() const { return quorum_; }
  [[nodiscard]] std::uint64_t get_acknowledged_sequence() const {
    return state_.sequence - (state_.is_acknowledged ? 0 : 1);
  }
  /// Whether this agent has been drained, and may exit.
  [[nodiscard]] bool is_released() const;
  /// Set once this agent must leave the epoch.
  [[nodiscard]] const std::optional<Failure>& get_failure() const { return failure_; }
  [[nodiscard]] std::optional<NodeId> get_parent() const { return parent_; }
  [[nodiscard]] std::vector<NodeId> get_child_ids() const;
  [[nodiscard]] SilentTickCounts get_silent_tick_counts() const;
  [[nodiscard]] RunStatus create_status() const;
  /// Combines this node with the active nodes below it.
  [[nodiscard]] SubtreeState aggregate_subtree() const;
  /// Whether `spare` checks that the directory of the checkpoints is shared. Rank 0 looks for the packs of the other
  /// active nodes, which proves nothing if all of them are on its machine.
  [[nodiscard]] bool is_shared_directory_witness(NodeId spare) const;

  // For rank 0.

  void set_root_observer(RootObserver& observer) { root_observer_ = &observer; }
  ProgramMonitor& get_program() { return program_.value(); }
  void send_start(NodeId spare);
  /// `history` replaces that of the epoch.
  void add_spares(const std::vector<Member>& spares, RunHistory history);
  /// Does nothing unless `node` is a spare.
  void remove_spare(NodeId node);
  /// Whether the active nodes and the spares whose `counter` has reached `minimum` are a quorum.
  [[nodiscard]] bool has_quorum(std::uint64_t SubtreeProgress::*counter, std::uint64_t minimum) const;
  /// The count that the children were told.
  [[nodiscard]] std::uint64_t get_printed_line_count() const { return printed_line_count_; }
  void announce_printed_lines(std::uint64_t line_count);
  /// The following heartbeats carry `request`.
  void set_health_request(HealthRequest request) { health_request_ = std::move(request); }
  /// Sends a heartbeat that the children answer at once.
  void request_replies() { send_heartbeat(false, true); }

 private:
  void send_heartbeat(bool is_periodic, bool is_reply_requested);
  /// Whether this node is degraded, or most of its neighbours other than `peer` have recently been silent and returned.
  [[nodiscard]] bool has_faulty_link(NodeId peer) const;
  /// Returns `failure`, whose suspect may be healthy, or one whose suspect is this node if has_faulty_link().
  [[nodiscard]] Failure verify_own_link(Failure failure) const;
  void handle_silent_neighbour(NodeId peer, const std::string& cause, Duration detection_time);
  /// Returns `failure`, or one whose suspect is `reporter` or this node.
  [[nodiscard]] Failure verify_failure(NodeId reporter, const Failure& failure) const;
  void handle_heartbeat(const Heartbeat& heartbeat);
  void handle_subtree(NodeId peer, Child& child, const SubtreeState& subtree);
  void handle_relay(const Relay& relay);
  void flush_diagnostics();
  void handle_lost_child(NodeId child, const std::string& cause, Duration detection_time);
  void add_process_ids(const ProcessIds& ids);
  void end_silence(Silence& silence);
  /// Returns the time since the presumed failure, once the silence exceeds the timeout.
  std::optional<Duration> extend_silence(Silence& silence) const;
  void probe_former_neighbours();
  [[nodiscard]] StandbyState get_standby_state() const;
  void update_fitness();
  void update_standbys(const CommitRecord& record);
  void describe_membership(RunStatus& status) const;
  void update_storage_membership();
  void report_to_parent(bool is_forced);

  Node& node_;
  const EpochStart start_;
  EpochState state_;
  absl::flat_hash_set<NodeId> active_ids_;
  Quorum quorum_;  ///< Of the membership in `state_`.
  std::map<NodeId, Child> children_;
  std::optional<ProgramMonitor> program_;
  RootObserver* root_observer_ = nullptr;
  std::uint64_t printed_line_count_;
  std::optional<std::uint32_t> rank_;
  const SoleFiles sole_files_ = rank_ ? SoleFiles{} : node_.find_sole_files(start_.state);
  std::optional<NodeId> parent_;
  Silence parent_silence_;
  Duration run_heartbeat_delay_{0};
  Duration parent_heartbeat_time_{0};
  Duration heartbeat_arrival_time_{0};
  HealthRequest health_request_;  ///< For the next heartbeat.
  std::optional<SubtreeProgress> reported_progress_;
  /// Those of a subtree share a message, since the exit waits for the coordinator to receive all of them.
  std::vector<Diagnostics> unsent_diagnostics_;
  std::size_t unsent_diagnostics_bytes_ = 0;
  ProcessIds process_ids_;
  std::size_t awaited_process_id_count_ = 1;  ///< One list from this node and one from each child.
  std::uint64_t saved_sequence_ = 0;
  std::uint64_t saved_membership_count_ = 0;
  std::uint64_t state_version_ = 0;  ///< The version of the state file that holds `state_.checkpoint`.
  std::uint64_t acknowledged_position_ = 0;
  /// See Heartbeat.
  bool has_checkpoints_ = node_.config.is_checkpoint_interval_adaptive || node_.config.checkpoint_interval.count() != 0;
  /// The first EpochState::sequence whose copies were all placed with the present spares. That of 1 is an earlier
  /// epoch's.
  std::uint64_t placed_sequence_ = 2;
  bool has_diverted_copies_ = false;       ///< That of the last acknowledged storage::ManifestLocation.
  bool has_unreplicated_outputs_ = false;  ///< That of the last acknowledged Checkpoint.
  bool is_end_relayed_ = false;
  bool is_line_count_holder_ = false;
  std::optional<bool> is_shared_state_visible_;  ///< See SubtreeProgress.
  std::optional<Failure> failure_;
};

}  // namespace reprise::cluster
