#pragma once

#include "cluster/checkpoint_committer.hpp"
#include "cluster/member_state.hpp"

namespace reprise::cluster {

/// After SIGTERM, a node waits so long for the checkpoints of its drain. Slurm kills a process 30 s after SIGTERM.
inline constexpr Duration drain_timeout = std::chrono::seconds(24);

/// The coordinator's policy for the Membership. A member of the epoch becomes a voter, and an absent or leaving node
/// loses its vote once a checkpoint has all its copies elsewhere.
class MembershipChanger {
 public:
  MembershipChanger(Node& node, EpochMember& member, CheckpointCommitter& committer);

  /// Does nothing for a request that has been handled before.
  void handle_request(const MembershipRequest& request);
  /// Records the departure of the members among `nodes`, which have received SIGTERM.
  void add_terminating_nodes(const std::vector<NodeId>& nodes);
  /// Call once in each heartbeat interval, and whenever a checkpoint or a membership has been committed.
  void advance(bool may_change_voters);

  /// Whether a node that leaves waits for a further checkpoint.
  [[nodiscard]] bool needs_checkpoint() const;
  /// The nodes that have left after a SIGTERM, so recently that it may have been meant for the whole run.
  [[nodiscard]] std::size_t count_terminated_nodes() const;

 private:
  void add_departures(const std::vector<NodeId>& nodes, bool is_drain);
  void remove_obsolete_departures();
  void track_copies();
  [[nodiscard]] bool are_copies_rebuilt(NodeId node) const;
  /// The members of the epoch that are not leaving, and have saved a commit record in it.
  [[nodiscard]] std::set<NodeId> list_staying_nodes() const;
  [[nodiscard]] std::set<NodeId> choose_non_voters() const;
  void change_voters(const std::set<NodeId>& non_voters);
  /// Whether each file has a copy on a node that stays, although some copies are yet to be rebuilt.
  [[nodiscard]] bool has_staying_copies() const;
  /// Also notes the outputs that only the machine of `node` has.
  void mark_as_drained(NodeId node, const SoleFiles& files, RunHistory& history) const;
  /// Releases the leaving spares whose copies are rebuilt if `are_voters_settled`, and the overdue ones that it can.
  void release_leaving_nodes(bool are_voters_settled);
  /// Proposes the next version of the membership, if one is due. Returns whether the voters need no further change.
  bool advance_voters(bool may_change_voters);

  Node& node_;
  EpochMember& member_;
  CheckpointCommitter& committer_;
  const EpochState& state_ = member_.get_state();
  const Membership& membership_ = state_.history.membership;
  std::vector<Address> requested_nodes_;  ///< To add to the membership.
  /// For each node that is absent or a leaving spare: the first EpochState::sequence with no copy on it.
  std::map<NodeId, std::uint64_t> rebuild_sequences_;
};

}  // namespace reprise::cluster
