#include "cluster/spare_admission.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace reprise::cluster {

void SpareAdmission::handle_join(NodeId peer, const Join& join) {
  const EpochState& state = member_.get_state();
  const auto worker = std::ranges::find(member_.get_workers(), peer, &Member::node);
  if (join.promised_epoch > state.epoch) {
    member_.fail(Failure::Kind::rejoin, peer,
                 fmt::format("{} has promised epoch {}", node_.describe(peer), join.promised_epoch));
  } else if (worker != member_.get_workers().end()) {
    if (worker->incarnation != join.incarnation)
      member_.fail(Failure::Kind::node_lost, peer, node_.describe(peer) + " restarted");
  } else if (std::ranges::count(state.spares, Member{peer, join.incarnation}) != 0) {
    member_.send_start(peer);
  } else if (!pending_joins_.contains(peer) || pending_joins_[peer].incarnation != join.incarnation) {
    member_.remove_spare(peer);
    EpochState next_state = state;
    pending_joins_[peer] = {join.incarnation, ++next_state.join_count};
    member_.apply_state(std::move(next_state));
  }
}

// A node with a rolled-back disk has forgotten its promises, and would take a deposed coordinator's state for current.
// So it is admitted only after a quorum, without it, has confirmed this epoch since its request.
void SpareAdmission::admit_spares(const SubtreeProgress& progress) {
  std::vector<Member> spares;
  for (const auto& [node, join] : pending_joins_) {
    if (progress.join_count >= join.join_count && member_.has_quorum(&SubtreeProgress::join_count, join.join_count))
      spares.push_back({node, join.incarnation});
  }
  if (spares.empty()) return;
  member_.add_spares(spares);
  for (const Member& spare : spares) {
    node_.log(node_.describe(spare.node) + " has joined as a spare");
    pending_joins_.erase(spare.node);
  }
}

}  // namespace reprise::cluster
