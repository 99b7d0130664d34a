#include "cluster/coordinator.hpp"
#include "checkpoint/protocol.hpp"
#include "checkpoint/replica_placement.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/checkpoint_choice.hpp"
#include "cluster/epoch_plan.hpp"
#include "cluster/member_tree.hpp"

namespace reprise::cluster {
namespace {

constexpr Duration exclusion_time = std::chrono::minutes(5);
/// While the user waits for a resize that needs the excluded nodes.
constexpr Duration short_exclusion_time = std::chrono::seconds(30);
constexpr std::size_t max_returned_peer_count = 3;
constexpr std::size_t max_invitations_per_tick = 4;
/// A longer epoch shows that the coordinator's network works, even without checkpoints.
constexpr Duration silent_peer_period = std::chrono::minutes(1);
/// A SIGTERM that is meant for the whole run reaches all nodes within this time, so it causes no drain.
constexpr Duration drain_delay = std::chrono::seconds(1);
/// If the leaving nodes may hold all copies of a file, a new checkpoint delays the rescue of those copies by so long.
constexpr Duration last_copy_handover_timeout = std::chrono::seconds(7);
/// A rolling restart terminates the next agent while the previous one is starting, which takes less than this.
constexpr Duration agent_restart_time = std::chrono::seconds(5);
/// The repair of the copies with which an epoch begins ends in a commit, unless it fails. A drain waits so long for it.
constexpr Duration repair_wait_time = std::chrono::seconds(5);
constexpr Duration checkpoint_interval_during_growth = std::chrono::seconds(15);
/// If the copies take less time, a handover waits for them.
constexpr Duration min_provisional_save_duration = std::chrono::milliseconds(500);

Outcome create_stop_outcome(const EpochState& state) {
  Outcome outcome{state.epoch, stopped_exit_status, true, "stopped without a checkpoint", {}, {}};
  if (is_selection_pending(state) && !state.history.resume_name.empty()) {
    outcome.message = fmt::format("stopped before the checkpoint {0} was restored; pass --resume-from {0} to continue",
                                  state.history.resume_name);
  } else if (state.checkpoint) {
    outcome.message = fmt::format("stopped at the checkpoint at task {}; pass --resume to continue",
                                  state.history.acknowledged_task_count);
  }
  return outcome;
}

}  // namespace

Coordinator::Coordinator(Node& node, EpochMember& member) : node_(node), member_(member) {
  member.set_root_observer(*this);
  const std::size_t active_count = member_.get_active_nodes().size();
  if (is_recovering_ && state_.history.recoveries.back().epoch == state_.epoch) {
    const Recovery& recovery = state_.history.recoveries.back();
    node.log(fmt::format(
        "epoch {} starts on {} of {} nodes from {}; cause: {}", state_.epoch, active_count,
        state_.history.get_target_active_count(node.config),
        state_.checkpoint ? fmt::format("the checkpoint at task {}", recovery.resumed_position) : "the beginning",
        recovery.cause));
  } else if (!state_.checkpoint && active_count < node.config.target_active_count) {
    node.log(fmt::format("starting on {} of {} nodes; the others can join at a checkpoint", active_count,
                         node.config.target_active_count));
  }
}

void Coordinator::handle_request(const MembershipRequest& request) {
  is_resize_requested_ |= request.active_count.has_value();
  changer_.handle_request(request);
  advance_membership();
}

void Coordinator::handle_relay(const Relay& relay) {
  if (const auto* documents = std::get_if<std::vector<Diagnostics>>(&relay.content)) {
    for (const Diagnostics& document : *documents) node_.host.emit_event(document);
  }
  const auto* error = std::get_if<Outcome>(&relay.content);
  if (error != nullptr && !relayed_error_) relayed_error_ = {*error, node_.get_time()};
}

void Coordinator::handle_program_event(const ProgramEvent& event) {
  output_.handle_program_event(event);
  if (std::holds_alternative<ProgramExit>(event) && !program_.get_failure() && !state_.is_stopping) output_.finish();
  const auto* message = std::get_if<ProgramMessage>(&event);
  if (message == nullptr) return;
  if (const auto* request = std::get_if<CommitRequest>(message)) committer_.request_commit(*request);
  if (const auto* restore = std::get_if<RestoreTime>(message)) recovery_timer_.add_restore_time(restore->duration);
  if (const auto* report = std::get_if<NodeReport>(message); schedule_ && report != nullptr)
    schedule_->add_progress(node_.get_time(), report->task_position);
  if (std::holds_alternative<CheckpointStart>(*message)) excluder_.handle_checkpoint_start();
  if (schedule_ && std::holds_alternative<CheckpointStart>(*message))
    schedule_->handle_snapshot_start(node_.get_time());
  if (std::holds_alternative<SnapshotEnd>(*message)) snapshot_end_time_ = node_.get_time();
  if (schedule_ && std::holds_alternative<SnapshotEnd>(*message)) schedule_->handle_snapshot_end(node_.get_time());
  if (const auto* start = std::get_if<CheckpointStart>(message)) snapshot_position_ = start->position;
  if (schedule_ && std::holds_alternative<CommitRequest>(*message)) schedule_->handle_commit_request(node_.get_time());
  node_.state.task_position = program_.get_node_report().task_position;
  if (program_.get_node_report().is_finishing) committer_.bypass_own_store();
}

void Coordinator::handle_tick() {
  output_.save_line_count();
  no_quorum_tick_count_ = member_.has_quorum(&SubtreeProgress::saved_sequence, 0) ? 0 : no_quorum_tick_count_ + 1;
  if (no_quorum_tick_count_ > node_.config.get_heartbeats_per_timeout()) {
    member_.fail(Failure::Kind::node_lost, node_.config.id,
                 "the active nodes and the remaining spares are no longer a majority");
  }
  const NodeReport& report = program_.get_node_report();
  const SubtreeState total = member_.aggregate_subtree();
  node_.host.emit_event(
      Progress{report.task_position, report.is_fast_forwarding, total.report, report.progress, total.load_percents});
  update_lagging_spares();
  excluder_.handle_tick(total);
  admission_.update_unfit_nodes();
  advance_membership();
  advance_drains(total.progress);
  invite_absent_nodes();
}

void Coordinator::advance_drains(const SubtreeProgress& progress) {
  if (state_.is_stopping) return;
  if (classify_termination(progress) == Termination::drain && node_.get_time() - termination_time_ >= drain_delay)
    changer_.add_terminating_nodes(list_terminating_nodes(progress));
  evacuate_overdue_nodes(progress);
  if (!progress.is_all_running || !state_.is_acknowledged) return;
  request_handover(false);
  const bool is_repairing =
      state_.sequence == 1 && state_.checkpoint && node_.get_time() - start_time_ < repair_wait_time;
  // A spare's follower is ready once it has reached a checkpoint.
  const bool needs_followers = is_growth_requested() && !admission_.are_further_joins_expected();
  if (!handover_cause_ && ((changer_.needs_checkpoint() && !is_repairing) || needs_followers) &&
      std::exchange(requested_sequence_, state_.sequence) != state_.sequence)
    program_.request_checkpoint();
}

// The leaving nodes stay in the next epoch as spares, and provide their copies.
void Coordinator::evacuate_overdue_nodes(const SubtreeProgress& progress) {
  if (state_.history.departures.empty() || node_.get_time() - start_time_ < node_.config.failure_timeout) return;
  const Duration timeout =
      may_lose_copies(list_terminating_nodes(progress).size()) ? last_copy_handover_timeout : drain_timeout;
  const bool is_replicating_outputs = is_sharing_outdated_ || node_.has_unreplicated_outputs(state_);
  const std::vector<MemberState> states = member_.list_states();
  for (const auto& [node, departure] : state_.history.departures) {
    if (states.at(node) != MemberState::handing_over || departure.is_drain ||
        node_.get_run_time().value() < departure.run_time + timeout)
      continue;
    if (node == node_.config.id && is_replicating_outputs) continue;
    return member_.fail(Failure::Kind::evacuation, node_.config.id,
                        fmt::format("{} has received SIGTERM, and the checkpoint for its handover has taken over {} s",
                                    node_.describe(node), timeout / std::chrono::seconds(1)));
  }
}

void Coordinator::advance_membership() {
  update_output_holder();
  changer_.advance(!program_.get_node_report().is_finishing);
}

void Coordinator::update_output_holder() {
  std::optional<Member> holder;
  for (const Member& spare : state_.spares) {
    // An excluded holder slows the run, but one that is leaving gets no other chance to copy its outputs.
    if (member_.get_children().at(spare.node).subtree.progress.is_output_holder &&
        (!state_.history.is_excluded(spare.node) ||
         (state_.history.is_leaving(spare) && !state_.history.unfit_nodes.contains(spare.node))))
      holder = spare;
  }
  if (holder && !(state_.checkpoint && state_.checkpoint->has_missing_outputs)) holder.reset();
  if (holder == state_.output_holder) return;
  EpochState state = state_;
  state.output_holder = holder;
  member_.apply_state(std::move(state));
}

void Coordinator::update_placement_state() {
  const std::tuple version(state_.history.membership.version, state_.join_count, state_.spares.size());
  if (!node_.config.shared_directory.empty() || std::exchange(placement_version_, version) == version) return;
  const auto get_constraints = [](const StoragePeer& peer) {
    return std::tuple(peer.domain, peer.required_domain_count, storage::count_max_adjacent_losses(peer));
  };
  EpochState state = state_;
  state.is_placement_outdated =
      !std::ranges::equal(initial_peers_, node_.list_storage_peers(member_.get_active_nodes(), state_.history), {},
                          get_constraints, get_constraints);
  if (state.is_placement_outdated != state_.is_placement_outdated) member_.apply_state(std::move(state));
}

void Coordinator::invite_absent_nodes() {
  const RunHistory& history = state_.history;
  if (history.membership.added_nodes.empty()) return;
  const std::vector<MemberState> states = member_.list_states();
  std::size_t invitation_count = 0;
  for (std::size_t count = 0; count < states.size() && invitation_count < max_invitations_per_tick; ++count) {
    const NodeId node = notified_node_ = (notified_node_ + 1) % states.size();
    // The agent of a drained node has exited, and a launcher gives its next one all addresses.
    if (is_in_epoch(states[node]) || (node_.config.has_launcher && history.drained_nodes.contains(node))) continue;
    ++invitation_count;
    const auto directory_hash = history.directory_hashes.find(node);
    node_.peers.send(
        node, Redirect{node_.config.id, history.membership.added_nodes, history.run_id, node_.config.argument_hash,
                       directory_hash != history.directory_hashes.end() ? directory_hash->second : 0,
                       node_.get_run_time().value_or(Duration::zero())});
  }
}

void Coordinator::announce_restore() {
  if (state_.sequence != 1 || state_.is_acknowledged || state_.is_restored || !is_checkpoint_choosable(state_)) return;
  EpochState state = state_;
  state.is_restored = true;
  member_.apply_state(std::move(state));
}

void Coordinator::announce_runtime() {
  if (state_.checkpoint || state_.history.has_runtime) return;
  EpochState state = state_;
  state.history.has_runtime = true;
  member_.apply_state(std::move(state));
}

void Coordinator::update_lagging_spares() {
  std::vector<NodeId> spares;
  for (const auto& [id, child] : member_.get_children()) {
    if (child.is_spare &&
        (child.subtree.progress.standby_state == StandbyState::lagging || excluder_.is_spare_degraded(id)))
      spares.push_back(id);
  }
  if (spares == state_.lagging_spares) return;
  EpochState state = state_;
  state.lagging_spares = std::move(spares);
  member_.apply_state(std::move(state));
}

void Coordinator::acknowledge_checkpoint(EpochState state) {
  const bool has_progressed = state.sequence > 1 && !program_.get_node_report().is_finishing &&
                              state.history.acknowledged_task_count != state_.history.acknowledged_task_count;
  if (has_progressed) node_.silent_peers = {};
  excluder_.handle_acknowledgement();
  // The first snapshot of an epoch may end before the commit of its repair is acknowledged.
  if (snapshot_end_time_ && state.checkpoint && state.checkpoint->get_record().id.position == snapshot_position_) {
    // One slow checkpoint may have waited for etcd or a stalled disk.
    const Duration duration = node_.get_time() - *std::exchange(snapshot_end_time_, std::nullopt);
    save_duration_ = std::min(duration, std::exchange(last_save_duration_, duration).value_or(duration));
  }
  if (schedule_ && state.sequence > 1) schedule_->handle_acknowledgement();
  const bool needs_excluded_nodes =
      is_resize_requested_ && member_.get_active_nodes().size() + list_available_spares(state).size() <
                                  state.history.get_target_active_count(node_.config);
  if (node_.get_time() - start_time_ > (needs_excluded_nodes ? short_exclusion_time : exclusion_time))
    state.history.excluded_nodes.clear();
  if (needs_excluded_nodes && node_.get_time() - start_time_ > short_exclusion_time && !excluder_.find_handover_cause())
    state.history.degraded_nodes.clear();
  state.history.peak_rss_bytes =
      std::max(state.history.peak_rss_bytes, member_.aggregate_subtree().report.peak_rss_bytes);
  if (has_progressed && !state.is_stopping &&
      follower_schedule_.take_target(program_.get_node_report().restart_time,
                                     node_.get_run_time().value_or(Duration::zero())))
    state.follower_sequence = state.sequence;
  state.history.has_followers |= state.follower_sequence != 0;
  member_.apply_state(std::move(state));
  advance_membership();
  if (has_progressed) request_handover(true);
}

bool Coordinator::is_growth_requested() const {
  return is_resize_requested_ && !list_available_spares(state_).empty() &&
         member_.get_active_nodes().size() < state_.history.get_target_active_count(node_.config);
}

std::optional<std::string> Coordinator::find_handover_cause(bool has_progressed) const {
  const std::vector<Member>& active_nodes = member_.get_active_nodes();
  const std::size_t target_count = state_.history.get_target_active_count(node_.config);
  std::vector<Member> spares = list_available_spares(state_);
  if (state_.output_holder && !state_.checkpoint->has_unreplicated_outputs)
    return node_.describe(state_.output_holder->node) + " takes rank 0, since only its disk has some output files";
  const auto is_leaving = std::bind_front(&RunHistory::is_leaving, &state_.history);
  if (const auto leaving = std::ranges::find_if(active_nodes, is_leaving); leaving != active_nodes.end()) {
    if (spares.empty() && std::ranges::all_of(active_nodes, is_leaving)) return std::nullopt;
    return node_.describe(leaving->node) + " hands over its tiles";
  }
  if (auto cause = excluder_.find_handover_cause()) return cause;
  if (active_nodes.size() > target_count) return fmt::format("the run shrinks to {} active nodes", target_count);
  // The programs wait for the checkpoint of a handover, so an optional one follows right after another has succeeded.
  if (!has_progressed && !is_growth_requested()) return std::nullopt;
  const std::size_t available_count = std::min(spares.size(), target_count - active_nodes.size());
  if (has_progressed && !is_handover_due(active_nodes.size(), available_count, std::chrono::hours(1), save_duration_)) {
    if (is_sharing_outdated_) return "the output files get copies, since a machine lacks their directory";
    if (state_.is_placement_outdated) return "the copies are spread over the machines that have joined";
  }
  std::erase_if(spares, [&](const Member& spare) {
    // The first write of a spare tests its disk.
    const SubtreeProgress& progress = member_.get_children().at(spare.node).subtree.progress;
    return progress.standby_state != StandbyState::ready || progress.saved_sequence == 0 ||
           excluder_.is_spare_degraded(spare.node);
  });
  const std::size_t added_count = std::min(spares.size(), available_count);
  const bool is_due = is_growth_requested() ? added_count == available_count
                                            : is_handover_due(active_nodes.size(), added_count,
                                                              node_.get_time() - start_time_, save_duration_);
  if (!is_due || admission_.are_further_joins_expected()) return std::nullopt;
  const NodeId node = spares.front().node;
  return node_.describe(node) + (node < node_.config.nodes.size() ? " rejoins the run" : " joins the active nodes");
}

void Coordinator::request_handover(bool has_progressed) {
  if (handover_cause_ || state_.is_stopping || program_.get_node_report().is_finishing) return;
  handover_cause_ = find_handover_cause(has_progressed);
  if (!handover_cause_) return;
  using enum CheckpointService::Request;
  program_.request_checkpoint(is_provisional_handover_possible() ? provisional_checkpoint_and_stand_by
                                                                 : checkpoint_and_stand_by);
}

bool Coordinator::is_provisional_handover_possible() const {
  const std::vector<Member>& active_nodes = member_.get_active_nodes();
  const auto is_replaced = [this](const Member& member) {
    return state_.history.is_leaving(member) || state_.history.degraded_nodes.contains(member.node);
  };
  return last_save_duration_ >= min_provisional_save_duration && node_.config.shared_directory.empty() &&
         node_.config.standby_mode != StandbyMode::off && !state_.output_holder && !is_sharing_outdated_ &&
         active_nodes.size() < state_.history.get_target_active_count(node_.config) &&
         !list_available_spares(state_).empty() && std::ranges::none_of(active_nodes, is_replaced);
}

// A machine that loses many incoming packets finds each peer silent in turn, while they still hear it.
Failure Coordinator::choose_suspect(Failure failure) {
  const NodeId self = node_.config.id;
  const bool is_own_link = failure.kind == Failure::Kind::node_silent
                               ? member_.get_children().contains(failure.suspect)
                               : failure.kind == Failure::Kind::link_silent && failure.reporter == self;
  if (node_.get_time() - start_time_ > silent_peer_period) node_.silent_peers = {};
  auto& [silent_members, returned_nodes] = node_.silent_peers;
  for (const auto* members : {&member_.get_active_nodes(), &state_.spares}) {
    for (const Member& member : *members) {
      if (std::ranges::count(silent_members, member) != 0) returned_nodes.insert(member.node);
    }
  }
  const auto suspect = std::ranges::find(member_.get_active_nodes(), failure.suspect, &Member::node);
  if (!is_own_link || suspect == member_.get_active_nodes().end()) return failure;
  if (std::ranges::count(silent_members, *suspect) == 0) silent_members.push_back(*suspect);
  // A peer that has not returned may really have failed, and a single one may have a bad link of its own.
  if (returned_nodes.size() <
      std::clamp<std::size_t>(member_.get_quorum().list_voters().size() - 1, 2, max_returned_peer_count))
    return failure;
  return {failure.epoch, Failure::Kind::node_silent, self,
          fmt::format("{} has found {} running peers silent in a row; {}", node_.describe(self), returned_nodes.size(),
                      failure.message),
          failure.detection_time};
}

void Coordinator::hand_over(const SubtreeProgress& progress) {
  // No tile moves to a node that has received SIGTERM since the request.
  if (classify_termination(progress) == Termination::drain)
    changer_.add_terminating_nodes(list_terminating_nodes(progress));
  const std::string cause = handover_cause_.value();
  const std::optional<Checkpoint>& provisional = state_.provisional_checkpoint;
  node_.log(fmt::format("at the {}checkpoint at task {}, {}", provisional ? "provisional " : "",
                        provisional ? provisional->get_record().id.task_count : state_.history.acknowledged_task_count,
                        cause));
  member_.fail(Failure::Kind::handover, node_.config.id, cause);
}

void Coordinator::check_end(const SubtreeState& total) {
  const SubtreeProgress& progress = total.progress;
  std::optional<Outcome> outcome = program_.get_error();
  const bool is_runtime_missing = progress.has_runtime && progress.has_exit_without_runtime;
  const Duration abort_time =
      relayed_error_ ? relayed_error_->second + node_.config.failure_timeout / 4 : Duration::max();
  const bool needs_exited_node = progress.has_early_exit && program_.is_stalled_after(abort_time);
  // The same error usually reaches rank 0, whose output and files are the only ones that count.
  const bool awaits_program = !program_.has_exited() && !progress.needs_abort && !needs_exited_node &&
                              !is_runtime_missing && !state_.is_stopping;
  if (!outcome && relayed_error_ && !awaits_program && !program_.is_script_finishing() &&
      node_.get_time() > abort_time) {
    outcome = relayed_error_->first;
  }
  if (!outcome && !relayed_error_ && is_runtime_missing) {
    outcome = Outcome{state_.epoch, 1, false, "the program created a Runtime on some nodes but not on others", {}, {}};
  }
  // Without a Runtime and during a fast-forward, a checkpoint would save nothing.
  if (!outcome && state_.is_stopping && !progress.is_all_exited && !state_.is_provisional() &&
      (!progress.has_runtime || is_recovering_)) {
    outcome = create_stop_outcome(state_);
  }
  if (!outcome && state_.is_stopping && !progress.is_all_exited && !excluder_.get_stop_obstacle().empty()) {
    outcome = create_stop_outcome(state_);
    outcome->message = excluder_.get_stop_obstacle() + "; " + outcome->message;
  }
  if (!outcome && progress.is_all_exited && !progress.has_runtime &&
      (state_.checkpoint || state_.history.has_runtime)) {
    outcome = Outcome{state_.epoch, 1, false, "the command has ended without creating the Runtime that ", {}, {}};
    outcome->message += state_.checkpoint ? "saved the checkpoint; pass --resume to continue"
                                          : "it had before the restart; check the program and the inputs of its script";
  }
  if (!outcome && progress.is_all_exited && !committer_.is_committing_selection()) {
    outcome = progress.has_stopped ? create_stop_outcome(state_) : Outcome{state_.epoch, 0, false, "", {}, {}};
    outcome->rank_zero_id = node_.config.id;
    if (!progress.has_stopped) output_.finish();
  }
  if (!outcome && !committer_.get_fatal_error().empty()) {
    outcome = create_stop_outcome(state_);
    outcome->message = committer_.get_fatal_error() + "; " + outcome->message;
    outcome->is_stopped = state_.is_stopping;
    if (!state_.is_stopping) outcome->exit_status = 1;
  }
  if (!outcome) return;
  if (outcome->is_stopped && state_.is_stopping) outcome->message += describe_needed_disks(progress);
  // Output waits for the first acknowledgement. A resume prints again what a stop before it has left.
  const bool may_drop_output = outcome->is_stopped && is_recovering_ && state_.sequence == 1 && !state_.is_acknowledged;
  if (!output_.flush(outcome->exit_status == 0) && !may_drop_output) return announce_restore();
  if (state_.sequence > 1 && state_.checkpoint->has_missing_outputs) {
    const std::string& host = state_.history.output_host;
    const bool is_host_known = !host.empty() && host != node_.config.get_node(node_.config.id).host;
    node_.log(fmt::format("warning: some earlier output files have no copies, and are only on {}; {} has the others",
                          is_host_known ? host : "the machine of an earlier rank 0", node_.describe(node_.config.id)));
  }
  outcome->report = total.report;
  const NodeReport& report = program_.get_node_report();
  node_.host.emit_event(Progress{report.task_position, report.is_fast_forwarding, total.report, report.progress});
  merge_reports(outcome->report, {.peak_rss_bytes = state_.history.peak_rss_bytes});
  outcome->recoveries = state_.history.recoveries;
  outcome_ = std::move(outcome);
}

std::vector<NodeId> Coordinator::list_terminating_nodes(const SubtreeProgress& progress) const {
  std::vector<NodeId> nodes = progress.terminating_nodes;
  for (const auto& [id, child] : member_.get_children()) {
    if (child.is_spare) std::ranges::copy(child.subtree.progress.terminating_nodes, std::back_inserter(nodes));
  }
  return nodes;
}

// Spares hold copies of a checkpoint only if the active nodes are too few or too close together.
bool Coordinator::may_lose_copies(std::size_t terminating_count) const {
  return node_.config.shared_directory.empty() && terminating_count >= storage::replication_factor;
}

// SIGTERM on a minority of the nodes, as at the shutdown of one machine, drains them. Nodes that have just been drained
// still count unless they return, since the signals of one request to stop may be seconds apart.
Coordinator::Termination Coordinator::classify_termination(const SubtreeProgress& progress) const {
  const std::vector<NodeId> terminating_nodes = list_terminating_nodes(progress);
  const std::size_t terminating_count = terminating_nodes.size();
  if (terminating_count == 0) return Termination::undecided;
  const auto is_unavailable = [&](const Member& member) {
    return std::ranges::count(terminating_nodes, member.node) != 0 || !member_.can_run_program(member.node);
  };
  if (!state_.history.unfit_nodes.empty() && std::ranges::all_of(member_.list_members(), is_unavailable))
    return Termination::stop;
  const std::size_t remaining_count = member_.get_active_nodes().size() + state_.spares.size() - terminating_count;
  const std::size_t terminated_count = changer_.count_terminated_nodes();
  if (terminating_count + terminated_count <= remaining_count) return Termination::drain;
  const bool may_become_drain = terminating_count <= remaining_count + terminated_count &&
                                node_.get_time() - termination_time_ < agent_restart_time;
  return may_become_drain ? Termination::undecided : Termination::stop;
}

std::string Coordinator::describe_needed_disks(const SubtreeProgress& progress) const {
  std::vector<NodeId> nodes = list_terminating_nodes(progress);
  const bool are_all_terminating = nodes.size() == member_.get_active_nodes().size() + state_.spares.size();
  if (are_all_terminating || !state_.checkpoint || !node_.config.shared_directory.empty() || node_.config.is_local)
    return "";
  std::ranges::sort(nodes);
  const std::size_t listed_count = std::min(nodes.size(), max_listed_nodes);
  return fmt::format(". Too few nodes were left to take the copies, so keep the disks of the terminated nodes {}{}",
                     fmt::join(std::span(nodes).first(listed_count), ", "), listed_count < nodes.size() ? ", ..." : "");
}

void Coordinator::process_events() {
  if (member_.get_failure()) return;
  const SubtreeState total = member_.aggregate_subtree();
  const SubtreeProgress& progress = total.progress;
  if (auto state = committer_.find_acknowledged_state(progress)) acknowledge_checkpoint(*std::move(state));
  if (committer_.acknowledge_membership(progress)) advance_membership();
  admission_.admit_spares(progress);
  if (progress.has_runtime) announce_runtime();
  update_placement_state();
  is_sharing_outdated_ |= progress.sharing == Sharing::outdated;
  if (const Sharing sharing = std::min(progress.sharing, Sharing::refuted); sharing > state_.history.sharing) {
    EpochState state = state_;
    state.history.sharing = sharing;
    member_.apply_state(std::move(state));
  }
  if (const auto mark = output_.print_until(committer_.get_requested_position())) committer_.begin_commit(*mark);
  if (progress.is_all_running) {
    is_recovering_ = false;
    announce_restore();
    if (!schedule_ && node_.config.is_checkpoint_interval_adaptive)
      schedule_.emplace(node_.get_time(), node_.failure_interval, member_.get_active_nodes().size(),
                        state_.checkpoint.has_value());
    recovery_timer_.handle_progress(program_.get_node_report().task_position);
  }
  // Each checkpoint costs every new spare a write and a fast-forward, which would delay the start of the others.
  const bool is_deferred = is_resize_requested_ && admission_.are_further_joins_expected() &&
                           node_.get_time() - excluder_.get_acknowledgement_time() < checkpoint_interval_during_growth;
  if (schedule_ && !handover_cause_ && !is_deferred &&
      schedule_->take_request(node_.get_time(), total.checkpoint_cost / member_.get_active_nodes().size()))
    program_.request_checkpoint();
  if (progress.is_all_standing_by) return hand_over(progress);
  const std::size_t terminating_count = list_terminating_nodes(progress).size();
  if (std::exchange(terminating_count_, terminating_count) < terminating_count) termination_time_ = node_.get_time();
  if (!state_.is_stopping && classify_termination(progress) == Termination::stop) {
    node_.log("received SIGTERM; stopping after a final checkpoint");
    EpochState state = state_;
    state.is_stopping = true;
    member_.apply_state(std::move(state));
  }
  if (!state_.is_stopping && !state_.are_copies_leaving && may_lose_copies(terminating_count)) {
    EpochState state = state_;
    state.are_copies_leaving = true;
    member_.apply_state(std::move(state));
  }
  if (std::exchange(storage_progress_, progress.storage_progress) != progress.storage_progress)
    node_.host.emit_event(member_.create_status());
  if (storage_status_ != progress.storage_status) {
    storage_status_ = progress.storage_status;
    if (state_.is_provisional() && storage::is_missing_copy_message(storage_status_)) {
      return member_.fail(Failure::Kind::evacuation, node_.config.id,
                          "the provisional checkpoint of the handover is incomplete: " + storage_status_);
    }
    if (!storage_status_.empty()) node_.log(storage_status_);
    EpochState state = state_;
    state.missing_copy_message = storage::is_missing_copy_message(storage_status_) ? storage_status_ : "";
    if (state.missing_copy_message != state_.missing_copy_message) member_.apply_state(std::move(state));
    node_.host.emit_event(member_.create_status());
  }
  committer_.drive_store(progress);
  check_end(total);
}

}  // namespace reprise::cluster
