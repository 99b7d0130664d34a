#include "cluster/spare_admission.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/epoch_plan.hpp"

namespace reprise::cluster {
namespace {

/// A smaller gain in capacity does not show in the rate.
constexpr double min_capacity_gain = 0.01;
// The time that a handover loses. See journal/slow-workers.md.
constexpr Duration fixed_handover_cost = std::chrono::milliseconds(500);
constexpr Duration handover_cost_per_node = std::chrono::milliseconds(5);
/// A confirmation and its admissions send two states to all nodes, so in a large run each serves many requests.
constexpr Duration confirmation_interval_per_node = std::chrono::milliseconds(5);
/// While so many active nodes are missing, a handover waits so long after the last join for further ones.
constexpr std::size_t min_awaited_node_count = 8;
constexpr Duration max_join_gap = std::chrono::seconds(20);
constexpr std::uint32_t max_unanswered_admission_count = 2;
constexpr Duration readmission_delay = std::chrono::minutes(1);

}  // namespace

// The remaining run time is unknown, so a handover is due once the missing capacity has cost as much as it would.
bool is_handover_due(std::size_t active_count, std::size_t added_count, Duration epoch_duration,
                     Duration save_duration) {
  const double gain = static_cast<double>(added_count) / static_cast<double>(active_count);
  // A save sends two copies of each tile, and a load receives one.
  const Duration cost =
      std::max(fixed_handover_cost + static_cast<int>(active_count) * handover_cost_per_node, save_duration * 3 / 2);
  return gain >= min_capacity_gain && gain * epoch_duration >= cost;
}

// A link that drops large packets delivers the Join, but not the EpochStart. Checkpoints wait for each admitted spare
// until it counts as silent.
bool SpareAdmission::is_deferred(NodeId peer, const Join& join) const {
  const auto entry = unanswered_admissions_.find(peer);
  return entry != unanswered_admissions_.end() && entry->second.incarnation == join.incarnation &&
         entry->second.count >= max_unanswered_admission_count &&
         node_.get_time() < entry->second.last_time + readmission_delay;
}

bool SpareAdmission::has_matching_id(NodeId peer, const Join& join) const {
  return peer < count_nodes(node_.config, member_.get_state().history.membership) &&
         (!join.address || join.address == node_.config.get_node(peer));
}

std::uint64_t SpareAdmission::request_confirmation() {
  requested_join_count_ = member_.get_state().join_count + 1;
  start_confirmation();
  return requested_join_count_;
}

void SpareAdmission::start_confirmation() {
  if (requested_join_count_ <= member_.get_state().join_count || node_.get_time() < next_confirmation_time_) return;
  EpochState state = member_.get_state();
  ++state.join_count;
  const std::size_t node_count = std::max(node_.timeout.get_node_count(), max_small_run_node_count);
  next_confirmation_time_ =
      node_.get_time() + static_cast<int>(node_count - max_small_run_node_count) * confirmation_interval_per_node;
  member_.apply_state(std::move(state));
}

bool SpareAdmission::is_confirmed(const PendingJoin& join, const SubtreeProgress& progress) const {
  return progress.join_count >= join.join_count && member_.has_quorum(&SubtreeProgress::join_count, join.join_count);
}

void SpareAdmission::handle_join(NodeId peer, const Join& join) {
  const EpochState& state = member_.get_state();
  const auto active_node = std::ranges::find(member_.get_active_nodes(), peer, &Member::node);
  if (!has_matching_id(peer, join)) {
    // A launcher starts a further agent without waiting for the membership.
    if (!node_.config.has_launcher && !pending_refusals_.contains(peer))
      pending_refusals_[peer] = {join, request_confirmation()};
  } else if (join.promised_epoch > state.epoch && state.history.is_bound_by_promises(join.overwritten_run_id)) {
    member_.fail(Failure::Kind::rejoin, peer,
                 fmt::format("{} has promised epoch {}", node_.describe(peer), join.promised_epoch));
  } else if (active_node != member_.get_active_nodes().end()) {
    if (active_node->incarnation != join.incarnation)
      member_.fail(Failure::Kind::node_lost, peer, node_.describe(peer) + " restarted");
  } else if (std::ranges::count(state.spares, Member{peer, join.incarnation}) != 0) {
    member_.send_start(peer);
  } else if (!is_deferred(peer, join) &&
             (!pending_joins_.contains(peer) || pending_joins_[peer].request.incarnation != join.incarnation)) {
    member_.remove_spare(peer);
    pending_joins_[peer] = {join, request_confirmation()};
  }
  if (pending_joins_.contains(peer) || (node_.config.has_launcher && !has_matching_id(peer, join)))
    node_.peers.send(peer, JoinAck{join.incarnation});
}

// A deposed coordinator does not know the ids that its successor has assigned.
void SpareAdmission::refuse_unknown_nodes(const SubtreeProgress& progress) {
  std::erase_if(pending_refusals_, [&](const auto& entry) {
    const auto& [node, join] = entry;
    if (!is_confirmed(join, progress)) return false;
    if (!has_matching_id(node, join.request)) {
      node_.peers.send(node, JoinRefusal{fmt::format("the run has no node {} at {}; start this node again with --join",
                                                     node, format_address(join.request.address.value_or(Address{}))),
                                         join.request.incarnation});
    }
    return true;
  });
}

// A node with a rolled-back disk has forgotten its promises, and would take a deposed coordinator's state for current.
// So it is admitted only after a quorum, without it, has confirmed this epoch since its request.
void SpareAdmission::admit_spares(const SubtreeProgress& progress) {
  start_confirmation();
  refuse_unknown_nodes(progress);
  std::erase_if(unanswered_admissions_, [this](const auto& entry) {
    const auto child = member_.get_children().find(entry.first);
    return child != member_.get_children().end() && child->second.silence.start_time;
  });
  std::vector<Member> spares;
  for (const auto& [node, join] : pending_joins_) {
    if (is_confirmed(join, progress)) spares.push_back({node, join.request.incarnation});
  }
  if (spares.empty()) return;
  RunHistory history = member_.get_state().history;
  for (const Member& spare : spares) {
    const Join& join = pending_joins_.at(spare.node).request;
    record_member(node_.config, spare, join.is_current, join.shared_argument_hash, join.failure_domain, history);
  }
  member_.add_spares(spares, std::move(history));
  if (member_.get_state().spares.size() > peak_spare_count_) {
    peak_spare_count_ = member_.get_state().spares.size();
    peak_time_ = node_.get_time();
  }
  for (const Member& spare : spares) {
    node_.log(node_.describe(spare.node) + " has joined as a spare");
    pending_joins_.erase(spare.node);
    UnansweredAdmissions& admissions = unanswered_admissions_[spare.node];
    const std::uint32_t earlier_count = admissions.incarnation == spare.incarnation ? admissions.count : 0;
    admissions = {spare.incarnation, earlier_count + 1, node_.get_time()};
  }
}

bool SpareAdmission::are_further_joins_expected() const {
  const EpochState& state = member_.get_state();
  const std::size_t missing_count =
      state.history.get_target_active_count(node_.config) -
      std::min<std::size_t>(member_.get_active_nodes().size(), state.history.get_target_active_count(node_.config));
  return peak_time_ && node_.get_time() - *peak_time_ < max_join_gap && missing_count >= min_awaited_node_count &&
         state.spares.size() < missing_count;
}

void SpareAdmission::update_unfit_nodes() {
  const std::map<NodeId, std::string>& previous_nodes = member_.get_state().history.unfit_nodes;
  std::map<NodeId, std::string> unfit_nodes;
  for (const auto& [node, child] : member_.get_children()) {
    const bool has_reported = child.subtree.epoch == member_.get_state().epoch;
    const std::string& cause = child.subtree.progress.unfitness;
    if (!child.is_spare || (has_reported && cause.empty())) continue;
    if (const auto previous = previous_nodes.find(node); previous != previous_nodes.end()) {
      unfit_nodes.insert(*previous);
    } else if (has_reported) {
      node_.log(fmt::format("{} gets no tiles, because the program fails there: {}", node_.describe(node), cause));
      unfit_nodes[node] = cause;
    }
  }
  if (unfit_nodes == previous_nodes) return;
  EpochState state = member_.get_state();
  state.history.unfit_nodes = std::move(unfit_nodes);
  member_.apply_state(std::move(state));
}

}  // namespace reprise::cluster
