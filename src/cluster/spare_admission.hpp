#pragma once

#include "cluster/epoch_member.hpp"

namespace reprise::cluster {

/// Whether `added_count` spares should join `active_count` active nodes, which have run without them for
/// `epoch_duration`. Their last checkpoint has taken `save_duration` from its snapshot to its acknowledgement.
bool is_handover_due(std::size_t active_count, std::size_t added_count, Duration epoch_duration,
                     Duration save_duration);

/// Makes the nodes that ask the coordinator to join spares of its epoch.
class SpareAdmission {
 public:
  SpareAdmission(Node& node, EpochMember& member) : node_(node), member_(member) {}

  void handle_join(NodeId peer, const Join& join);
  /// Call after every event, with the progress of all active nodes.
  void admit_spares(const SubtreeProgress& progress);
  /// Copies the spares' reports on their Fitness to the epoch's state. Call once in each heartbeat interval.
  void update_unfit_nodes();
  /// Whether nodes keep joining, and the run needs many, and more than it has. One handover then serves for all of
  /// them.
  [[nodiscard]] bool are_further_joins_expected() const;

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
  /// Sends the requested EpochState::join_count to the members, unless the previous one is too recent.
  void start_confirmation();
  [[nodiscard]] bool is_confirmed(const PendingJoin& join, const SubtreeProgress& progress) const;
  void refuse_unknown_nodes(const SubtreeProgress& progress);

  Node& node_;
  EpochMember& member_;
  std::uint64_t requested_join_count_ = 0;
  std::size_t peak_spare_count_ = 0;
  std::optional<Duration> peak_time_;  ///< When an admission last raised `peak_spare_count_`.
  Duration next_confirmation_time_ = Duration::min();
  std::map<NodeId, UnansweredAdmissions> unanswered_admissions_;
  std::map<NodeId, PendingJoin> pending_joins_;
  std::map<NodeId, PendingJoin> pending_refusals_;  ///< Separate, since such a node may claim the id of a member.
};

}  // namespace reprise::cluster
