#include "cluster/membership_changer.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "checkpoint/replica_placement.hpp"
#include "cluster/member_tree.hpp"

namespace reprise::cluster {
namespace {

/// Signals within this time count as one request to stop. It is the time between Slurm's SIGTERM and its SIGKILL.
constexpr Duration termination_period = std::chrono::seconds(30);

std::vector<NodeId> subtract_nodes(const std::set<NodeId>& nodes, const std::set<NodeId>& other_nodes) {
  std::vector<NodeId> difference;
  std::ranges::set_difference(nodes, other_nodes, std::back_inserter(difference));
  return difference;
}

// `sharing` is unknown until the command has written an output.
bool are_files_shared(const Node& node, Sharing sharing, const SoleFiles& files) try {
  if (node.config.output_location == OutputLocation::shared) return true;
  return sharing == Sharing::unknown ? node.platform.get_disk().exists(files.witness_path)
                                     : sharing == Sharing::verified;
} catch (const std::system_error&) {
  return false;
}

}  // namespace

MembershipChanger::MembershipChanger(Node& node, EpochMember& member, CheckpointCommitter& committer)
    : node_(node), member_(member), committer_(committer) {
  track_copies();
  // The first commit of an epoch follows the repair of all copies, those of kept checkpoints and outputs included.
  for (auto& entry : rebuild_sequences_) entry.second = 2;
}

void MembershipChanger::handle_request(const MembershipRequest& request) {
  if (state_.is_stopping) return;
  for (const Address& address : request.added_nodes) {
    if (std::ranges::count(requested_nodes_, address) == 0) requested_nodes_.push_back(address);
  }
  if (request.expected_node_count > state_.history.expected_node_count) {
    EpochState state = state_;
    state.history.expected_node_count = request.expected_node_count;
    member_.apply_state(std::move(state));
  }
  if (request.active_count && request.active_count != state_.history.requested_active_count) {
    EpochState state = state_;
    state.history.requested_active_count = request.active_count;
    member_.apply_state(std::move(state));
  }
  std::set<NodeId> remaining_nodes = list_staying_nodes();
  for (const NodeId node : request.drained_nodes) remaining_nodes.erase(node);
  if (std::ranges::any_of(remaining_nodes, std::bind_front(&EpochMember::can_run_program, &member_)))
    add_departures(request.drained_nodes, true);
}

void MembershipChanger::add_terminating_nodes(const std::vector<NodeId>& nodes) { add_departures(nodes, false); }

void MembershipChanger::add_departures(const std::vector<NodeId>& nodes, bool is_drain) {
  std::map<NodeId, std::uint64_t> incarnations;
  for (const Member& member : member_.list_members()) incarnations[member.node] = member.incarnation;
  std::map<NodeId, Departure> departures = state_.history.departures;
  for (const NodeId node : nodes) {
    const bool is_member = incarnations.contains(node);
    // A node that has lost its vote may only be cut off.
    if (!is_member && (node >= count_nodes(node_.config, membership_) || state_.history.drained_nodes.contains(node)))
      continue;
    const Departure departure{is_member ? incarnations.at(node) : 0, is_drain, node_.get_run_time().value()};
    const auto [entry, is_new] = departures.emplace(node, departure);
    if (entry->second.incarnation != departure.incarnation && is_member) entry->second = departure;
    entry->second.is_drain |= is_drain;
    if (is_new && is_member)
      node_.log(fmt::format("draining {}{}", node_.describe(node), is_drain ? "" : ", which has received SIGTERM"));
  }
  if (departures == state_.history.departures) return;
  EpochState state = state_;
  state.history.departures = std::move(departures);
  member_.apply_state(std::move(state));
  track_copies();
}

void MembershipChanger::remove_obsolete_departures() {
  if (state_.history.departures.empty()) return;
  EpochState state = state_;
  const std::vector<Member> members = member_.list_members();
  const auto is_obsolete = [&](const auto& entry) {
    const auto& [node, departure] = entry;
    const auto member = std::ranges::find(members, node, &Member::node);
    if (member != members.end()) return member->incarnation != departure.incarnation;
    // An agent that has not been released may only be cut off.
    return departure.is_drain ? departure.is_released && membership_.non_voters.contains(node)
                              : node_.get_run_time().value() > departure.run_time + termination_period;
  };
  if (std::erase_if(state.history.departures, is_obsolete) != 0) member_.apply_state(std::move(state));
}

std::size_t MembershipChanger::count_terminated_nodes() const {
  const std::vector<MemberState> states = member_.list_states();
  return std::ranges::count_if(state_.history.departures, [&](const auto& entry) {
    return !entry.second.is_drain && !entry.second.is_replaced && !is_in_epoch(states.at(entry.first));
  });
}

void MembershipChanger::track_copies() {
  const std::vector<MemberState> states = member_.list_states();
  for (NodeId node = 0; node < states.size(); ++node) {
    // The next checkpoint may be in progress.
    is_copy_holder(states[node]) ? void(rebuild_sequences_.erase(node))
                                 : void(rebuild_sequences_.emplace(node, state_.sequence + 2));
  }
}

bool MembershipChanger::are_copies_rebuilt(NodeId node) const {
  const auto entry = rebuild_sequences_.find(node);
  return entry != rebuild_sequences_.end() && member_.get_acknowledged_sequence() >= entry->second;
}

bool MembershipChanger::needs_checkpoint() const {
  const auto is_waiting = [this](const auto& entry) {
    const auto rebuild = rebuild_sequences_.find(entry.first);
    return rebuild != rebuild_sequences_.end() && state_.sequence < rebuild->second &&
           ((entry.second.is_drain && !membership_.non_voters.contains(entry.first)) ||
            member_.get_children().contains(entry.first));
  };
  return std::ranges::any_of(state_.history.departures, is_waiting);
}

std::set<NodeId> MembershipChanger::list_staying_nodes() const {
  std::set<NodeId> nodes;
  const std::vector<MemberState> states = member_.list_states();
  for (NodeId node = 0; node < states.size(); ++node) {
    if (states[node] == MemberState::active ||
        (is_staying(states[node]) && member_.get_children().at(node).subtree.progress.saved_sequence != 0))
      nodes.insert(node);
  }
  return nodes;
}

std::set<NodeId> MembershipChanger::choose_non_voters() const {
  const std::set<NodeId> staying_nodes = list_staying_nodes();
  Membership next = membership_;
  std::vector<Member> staying_members;
  for (const NodeId node : staying_nodes) {
    next.non_voters.erase(node);
    staying_members.push_back({node});
  }
  for (const auto& [node, departure] : state_.history.departures) {
    // A node that has failed after its SIGTERM is a lost one.
    const bool is_orderly = departure.is_drain || departure.is_released || member_.get_children().contains(node);
    if (is_orderly && are_copies_rebuilt(node)) next.non_voters.insert(node);
  }
  // An overdue node is released before its copies are rebuilt, which may be after its departure has expired.
  for (const NodeId node : state_.history.drained_nodes) {
    if (are_copies_rebuilt(node)) next.non_voters.insert(node);
  }
  const auto has_quorum = [&] { return create_quorum(node_.config, next).is_reached_by(staying_nodes); };
  // Two voters survive no more failures than three of which one is absent, and that one may return.
  if (!has_quorum() || storage::count_required_copies(node_.list_storage_peers(staying_members, state_.history)) ==
                           storage::replication_factor) {
    for (const auto& entry : rebuild_sequences_) {
      if (are_copies_rebuilt(entry.first)) next.non_voters.insert(entry.first);
    }
  }
  return has_quorum() ? next.non_voters : membership_.non_voters;
}

void MembershipChanger::change_voters(const std::set<NodeId>& non_voters) {
  const std::vector<NodeId> added_voters = subtract_nodes(membership_.non_voters, non_voters);
  const std::size_t listed_count = node_.config.nodes.size();
  const auto joined_count = std::ranges::count_if(added_voters, [&](NodeId node) { return node >= listed_count; });
  if (joined_count != 0) {
    // A machine that joins replaces one that has left, or else adds to the active nodes.
    EpochState state = state_;
    const std::size_t spare_count = listed_count - node_.config.target_active_count;
    const std::size_t staying_count = list_staying_nodes().size();
    if (staying_count > spare_count) {
      state.history.grown_active_count =
          std::max<std::uint32_t>(state.history.grown_active_count, staying_count - spare_count);
    }
    auto unused_count = joined_count;
    for (auto& [node, departure] : state.history.departures)
      departure.is_replaced = departure.is_replaced || (!departure.is_drain && unused_count-- > 0);
    member_.apply_state(std::move(state));
  }
  Membership next = membership_;
  next.previous_non_voters = std::exchange(next.non_voters, non_voters);
  committer_.propose_membership(std::move(next));
}

// A file has copies on three machines or on all, and one of them is that of an active node.
bool MembershipChanger::has_staying_copies() const {
  if (!state_.checkpoint || !node_.config.shared_directory.empty()) return true;
  if (member_.get_acknowledged_sequence() < 2) return false;
  const std::vector<MemberState> states = member_.list_states();
  std::vector<Member> former_holders;
  for (NodeId node = 0; node < states.size(); ++node) {
    if (states[node] == MemberState::handing_over) return false;
    if (!is_staying(states[node]) && !are_copies_rebuilt(node)) former_holders.push_back({node});
  }
  return storage::count_required_copies(node_.list_storage_peers(former_holders, state_.history)) <
         storage::replication_factor;
}

void MembershipChanger::mark_as_drained(NodeId node, const SoleFiles& files, RunHistory& history) const {
  const AgentConfig& config = node_.config;
  const std::string& host = config.get_node(node).host;
  if (!history.drained_nodes.insert(node).second || host == config.get_node(config.id).host) return;
  if (state_.checkpoint && state_.checkpoint->has_missing_outputs && host == history.output_host) {
    history.needed_disks[node] = "earlier output files";
  } else if (!files.description.empty() && !are_files_shared(node_, history.sharing, files)) {
    history.needed_disks[node] = files.description;
  }
}

void MembershipChanger::release_leaving_nodes(bool are_voters_settled) {
  if (state_.history.departures.empty()) return;
  if (!member_.get_quorum().is_reached_by(list_staying_nodes())) return;
  const bool may_release_overdue = has_staying_copies();
  const std::vector<MemberState> states = member_.list_states();
  EpochState state = state_;
  for (auto& [node, departure] : state.history.departures) {
    if (departure.is_drain && states.at(node) == MemberState::removed && are_voters_settled)
      mark_as_drained(node, {}, state.history);
    const bool is_overdue = !departure.is_drain && node_.get_run_time().value() >= departure.run_time + drain_timeout;
    if (states.at(node) != MemberState::providing_copies ||
        (state_.output_holder && state_.output_holder->node == node) ||
        !((are_voters_settled && are_copies_rebuilt(node)) || (is_overdue && may_release_overdue)))
      continue;
    departure.is_released = true;
    const SubtreeProgress& progress = member_.get_children().at(node).subtree.progress;
    mark_as_drained(node, progress.sole_files, state.history);
    if (!node_.config.has_launcher && node < node_.config.nodes.size())
      state.history.directory_hashes[node] = progress.directory_hash;
  }
  if (state.history.departures != state_.history.departures ||
      state.history.drained_nodes != state_.history.drained_nodes)
    member_.apply_state(std::move(state));
}

void MembershipChanger::advance(bool may_change_voters) {
  if (state_.is_stopping) return;
  remove_obsolete_departures();
  track_copies();
  release_leaving_nodes(advance_voters(may_change_voters));
}

bool MembershipChanger::advance_voters(bool may_change_voters) {
  if (!committer_.can_propose_membership()) return false;
  Membership next = membership_;
  if (const auto previous = std::exchange(next.previous_non_voters, std::nullopt)) {
    if (const std::vector<NodeId> removed_nodes = subtract_nodes(next.non_voters, *previous); !removed_nodes.empty()) {
      node_.log(fmt::format("the quorum no longer counts node{} {}; {} nodes vote", removed_nodes.size() > 1 ? "s" : "",
                            fmt::join(removed_nodes, ", "), count_nodes(node_.config, next) - next.non_voters.size()));
    }
    committer_.propose_membership(std::move(next));
    return false;
  }
  for (const Address& address : std::exchange(requested_nodes_, {})) {
    if (std::ranges::count(node_.config.nodes, address) + std::ranges::count(next.added_nodes, address) != 0) continue;
    next.non_voters.insert(count_nodes(node_.config, next));
    next.added_nodes.push_back(address);
  }
  if (next.added_nodes != membership_.added_nodes) {
    committer_.propose_membership(std::move(next));
    return false;
  }
  // Until the epoch has committed a record of its own, the program may refuse the one that it resumes from.
  if (!may_change_voters || member_.get_acknowledged_sequence() < 2) return false;
  const std::set<NodeId> non_voters = choose_non_voters();
  if (non_voters == membership_.non_voters) return true;
  change_voters(non_voters);
  return false;
}

}  // namespace reprise::cluster
