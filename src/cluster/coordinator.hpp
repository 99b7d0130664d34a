#pragma once

#include "cluster/checkpoint_committer.hpp"
#include "cluster/follower_schedule.hpp"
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
  void hand_over();
  [[nodiscard]] std::size_t count_terminating_spares() const;
  [[nodiscard]] bool may_lose_copies(std::size_t terminating_count) const;
  [[nodiscard]] bool is_stop_requested(std::size_t terminating_active_count) const;
  void check_end(const SubtreeState& total);

  Node& node_;
  EpochMember& member_;
  const EpochState& state_ = member_.get_state();
  ProgramMonitor& program_ = member_.get_program();
  Duration start_time_ = node_.get_time();
  SpareAdmission admission_{node_, member_};
  OutputForwarder output_{node_, member_};
  CheckpointCommitter committer_{node_, member_};
  RecoveryTimer recovery_timer_{node_, member_};
  bool is_recovering_ = !state_.history.recoveries.empty();
  std::optional<CheckpointSchedule> schedule_;
  FollowerSchedule follower_schedule_;
  std::optional<std::string> handover_cause_;
  std::string storage_status_;
  std::string storage_progress_;
  std::uint32_t no_quorum_tick_count_ = 0;
  std::optional<std::pair<Outcome, Duration>> relayed_error_;  ///< With the time of its arrival.
  std::optional<Outcome> outcome_;
};

}  // namespace reprise::cluster
