#pragma once

#include "cluster/checkpoint_committer.hpp"
#include "cluster/follower_schedule.hpp"
#include "cluster/membership_changer.hpp"
#include "cluster/node_excluder.hpp"
#include "cluster/output_forwarder.hpp"
#include "cluster/recovery_timer.hpp"
#include "cluster/spare_admission.hpp"

namespace reprise::cluster {

/// What the member with rank 0 does beyond the others. It connects commits, standard output and spares, and ends the
/// run.
class Coordinator final : public RootObserver {
 public:
  /// `member` must outlive this object.
  Coordinator(Node& node, EpochMember& member);

  void handle_join(NodeId peer, const Join& join) { admission_.handle_join(peer, join); }
  void handle_request(const MembershipRequest& request);
  /// Call after EpochMember::handle_tick().
  void handle_tick();
  /// Call after EpochMember::process_events().
  void process_events();
  /// Call once, with the failure that ends the epoch. Returns it, or one whose suspect is this node.
  Failure choose_suspect(Failure failure);
  /// Set once the run has ended.
  [[nodiscard]] const std::optional<Outcome>& get_outcome() const { return outcome_; }

 private:
  void handle_program_event(const ProgramEvent& event) override;
  void handle_relay(const Relay& relay) override;
  [[nodiscard]] bool is_output_blocked() const override { return output_.is_blocked(); }

  void acknowledge_checkpoint(EpochState state);
  /// Lets the nodes that keep a Node::fallback_state save the epoch's record.
  void announce_restore();
  /// Without a checkpoint, nothing else would tell a later epoch that its script must start the program.
  void announce_runtime();
  void update_lagging_spares();
  /// Ends the epoch once all programs stand by.
  void hand_over(const SubtreeProgress& progress);
  /// Returns why the active nodes should change at the next checkpoint.
  [[nodiscard]] std::optional<std::string> find_handover_cause(bool has_progressed) const;
  void request_handover(bool has_progressed);
  /// Whether the handover that is due only adds active nodes, and should not wait for the copies of its checkpoint.
  [[nodiscard]] bool is_provisional_handover_possible() const;
  /// Whether the user has asked for more active nodes, and a spare is to become one.
  [[nodiscard]] bool is_growth_requested() const;
  void advance_membership();
  /// Starts the drain of the nodes that have received SIGTERM, and requests the checkpoints that drains wait for.
  void advance_drains(const SubtreeProgress& progress);
  /// Tells a few nodes outside the epoch where the run is, since all the nodes that they know of may be gone.
  void invite_absent_nodes();
  /// `progress` is that of the active nodes. The result includes spares.
  [[nodiscard]] std::vector<NodeId> list_terminating_nodes(const SubtreeProgress& progress) const;
  [[nodiscard]] bool may_lose_copies(std::size_t terminating_count) const;
  /// What the signals so far mean.
  enum class Termination : std::uint8_t { undecided, drain, stop };
  [[nodiscard]] Termination classify_termination(const SubtreeProgress& progress) const;
  /// Returns a part of the message of a stop that names the terminated nodes, if a resume may need their disks.
  [[nodiscard]] std::string describe_needed_disks(const SubtreeProgress& progress) const;
  /// Ends the epoch if a terminated node has kept its rank for too long.
  void evacuate_overdue_nodes(const SubtreeProgress& progress);
  void update_placement_state();
  /// Sets EpochState::output_holder.
  void update_output_holder();
  void check_end(const SubtreeState& total);

  Node& node_;
  EpochMember& member_;
  const EpochState& state_ = member_.get_state();
  ProgramMonitor& program_ = member_.get_program();
  Duration start_time_ = node_.get_time();
  SpareAdmission admission_{node_, member_};
  OutputForwarder output_{node_, member_};
  CheckpointCommitter committer_{node_, member_};
  MembershipChanger changer_{node_, member_, committer_};
  NodeExcluder excluder_{node_, member_};
  RecoveryTimer recovery_timer_{node_, member_};
  bool is_recovering_ = !state_.history.recoveries.empty();
  std::optional<CheckpointSchedule> schedule_;
  FollowerSchedule follower_schedule_;
  std::optional<Duration> snapshot_end_time_;  ///< Of the checkpoint in progress.
  std::uint64_t snapshot_position_ = 0;        ///< Of the last CheckpointStart.
  std::optional<Duration> last_save_duration_;
  Duration save_duration_{0};  ///< See is_handover_due().
  std::optional<std::string> handover_cause_;
  std::size_t terminating_count_ = 0;
  Duration termination_time_{0};          ///< When `terminating_count_` last grew.
  std::uint64_t requested_sequence_ = 0;  ///< The EpochState::sequence at the last request of advance_drains().
  bool is_resize_requested_ = false;
  bool is_sharing_outdated_ = false;  ///< A program has reported Sharing::outdated.
  /// The active nodes as the programs know them.
  std::vector<StoragePeer> initial_peers_ = node_.list_storage_peers(member_.get_active_nodes(), state_.history);
  std::tuple<std::uint64_t, std::uint64_t, std::size_t> placement_version_;  ///< Of the last update_placement_state().
  NodeId notified_node_ = 0;
  std::string storage_status_;
  std::string storage_progress_;
  std::uint32_t no_quorum_tick_count_ = 0;
  std::optional<std::pair<Outcome, Duration>> relayed_error_;  ///< With the time of its arrival.
  std::optional<Outcome> outcome_;
};

}  // namespace reprise::cluster
