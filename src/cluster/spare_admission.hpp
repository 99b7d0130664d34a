#pragma once

#include "cluster/epoch_member.hpp"

namespace reprise::cluster {

/// Whether `added_count` spares should join `active_count` active nodes, which have run without them for
/// `epoch_duration`.
bool is_handover_due(std::size_t active_count, std::size_t added_count, Duration epoch_duration);

/// Makes the nodes that ask the coordinator to join spares of its epoch.
class SpareAdmission {
 public:
  SpareAdmission(Node& node, EpochMember& member) : node_(node), member_(member) {}

  void handle_join(NodeId peer, const Join& join);
  /// Call after every event, with the progress of all active nodes.
  void admit_spares(const SubtreeProgress& progress);
  /// Copies the spares' reports on their Fitness to the epoch's state. Call once in each heartbeat interval.
  void update_unfit_nodes();

 private:
  struct PendingJoin {
    Join request;
    std::uint64_t join_count = 0;  ///< The first EpochState::join_count after the request.
  };

  /// Consecutive admissions of one agent, none of which it has answered.
  struct UnansweredAdmissions {
    std::uint64_t incarnation = 0;
    std::uint32_t count = 0;
    Duration last_time{0};
  };

  [[nodiscard]] bool is_deferred(NodeId peer, const Join& join) const;
  [[nodiscard]] bool has_matching_id(NodeId peer, const Join& join) const;
  /// Returns the EpochState::join_count with which the members confirm that this epoch is still the current one.
  std::uint64_t request_confirmation();
  [[nodiscard]] bool is_confirmed(const PendingJoin& join, const SubtreeProgress& progress) const;
  void refuse_unknown_nodes(const SubtreeProgress& progress);

  Node& node_;
  EpochMember& member_;
  std::map<NodeId, UnansweredAdmissions> unanswered_admissions_;
  std::map<NodeId, PendingJoin> pending_joins_;
  std::map<NodeId, PendingJoin> pending_refusals_;  ///< Separate, since such a node may claim the id of a member.
};

}  // namespace reprise::cluster
