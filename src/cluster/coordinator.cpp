#include "cluster/coordinator.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/codec.hpp"

namespace reprise::cluster {
namespace {

constexpr std::size_t max_pending_output_bytes = std::size_t{1} << 20;
/// A run that ends sooner, without a checkpoint, never starts etcd.
constexpr Duration store_start_delay = std::chrono::seconds(1);
constexpr Duration exclusion_time = std::chrono::minutes(5);

std::optional<OutputPosition> get_resume_position(const EpochState& state) {
  return state.checkpoint ? std::optional(state.checkpoint->output) : std::nullopt;
}

Outcome create_stop_outcome(const EpochState& state) {
  Outcome outcome{state.epoch, stopped_exit_status, true, "stopped without a checkpoint", {}, {}};
  if (state.checkpoint) {
    outcome.message = fmt::format("stopped at the checkpoint at task {}; pass --resume to continue",
                                  state.history.acknowledged_task_count);
  }
  return outcome;
}

}  // namespace

Coordinator::Coordinator(Node& node, EpochStart start)
    : EpochMember(node, std::move(start), 0),
      start_time_(node.get_time()),
      output_(get_resume_position(state_)),
      is_recovering_(!state_.history.recoveries.empty()) {
  const std::size_t worker_count = start_.workers.size();
  if (is_recovering_) {
    const Recovery& recovery = state_.history.recoveries.back();
    node.log(fmt::format(
        "epoch {} starts on {} of {} nodes from {}; cause: {}", state_.epoch, worker_count,
        node.config.target_worker_count,
        state_.checkpoint ? fmt::format("the checkpoint at task {}", recovery.resumed_position) : "the beginning",
        recovery.cause));
  } else if (worker_count < node.config.target_worker_count) {
    node.log(fmt::format("starting on {} of {} nodes; the others can join at a checkpoint", worker_count,
                         node.config.target_worker_count));
  }
}

Coordinator::~Coordinator() { node_.store_driver.clear_goal(); }

void Coordinator::handle_join(NodeId peer, const Join& join) {
  const auto worker = std::ranges::find(start_.workers, peer, &Member::node);
  if (join.promised_epoch > state_.epoch) {
    fail(Failure::Kind::rejoin, peer,
         fmt::format("{} has promised epoch {}", node_.describe(peer), join.promised_epoch));
  } else if (worker != start_.workers.end()) {
    if (worker->incarnation != join.incarnation)
      fail(Failure::Kind::node_lost, peer, node_.describe(peer) + " restarted");
  } else if (std::ranges::count(state_.spares, Member{peer, join.incarnation}) != 0) {
    send_start({peer});
  } else if (!pending_joins_.contains(peer) || pending_joins_[peer].incarnation != join.incarnation) {
    EpochState state = state_;
    pending_joins_[peer] = {join.incarnation, ++state.join_count};
    children_.erase(peer);
    std::erase_if(state.spares, [&](const Member& member) { return member.node == peer; });
    apply_state(std::move(state));
  }
}

void Coordinator::send_start(const std::vector<NodeId>& spares) {
  node_.peers.send(spares, EpochStart{start_.claim_token, start_.workers, printed_line_count_, state_});
}

// A node with a rolled-back disk has forgotten its promises, and would take a deposed coordinator's state for current.
// So it is admitted only after a quorum, without it, has confirmed this epoch since its request.
void Coordinator::admit_spares(const SubtreeProgress& milestones) {
  if (pending_joins_.empty()) return;
  EpochState state = state_;
  std::vector<NodeId> admitted_nodes;
  for (const auto& [node, applicant] : pending_joins_) {
    if (milestones.join_count < applicant.join_count || !has_quorum(&SubtreeProgress::join_count, applicant.join_count))
      continue;
    admitted_nodes.push_back(node);
    state.spares.push_back({node, applicant.incarnation});
  }
  if (admitted_nodes.empty()) return;
  apply_state(std::move(state));
  send_start(admitted_nodes);
  for (const NodeId node : admitted_nodes) {
    node_.log(node_.describe(node) + " has joined as a spare");
    pending_joins_.erase(node);
    children_[node].is_spare = true;
  }
}

void Coordinator::handle_lost_child(NodeId child, const std::string& cause, Duration detection_time) {
  if (!children_[child].is_spare) {
    EpochMember::handle_lost_child(child, cause, detection_time);
    return;
  }
  node_.log("the spare " + node_.describe(child) + cause);
  children_.erase(child);
  EpochState state = state_;
  std::erase_if(state.spares, [&](const Member& member) { return member.node == child; });
  apply_state(std::move(state));
}

void Coordinator::handle_relay(const Relay& relay) {
  if (const auto* diagnostics = std::get_if<Diagnostics>(&relay.content)) node_.host.emit_event(*diagnostics);
  const auto* error = std::get_if<Outcome>(&relay.content);
  if (error != nullptr && !relayed_error_) relayed_error_ = {*error, node_.get_time()};
}

void Coordinator::handle_program_event(const ProgramEvent& event) {
  slow_workers_.handle_program_event(event);
  if (const auto* text = std::get_if<OutputText>(&event)) output_.append_text(text->text, node_.get_time());
  if (const auto* mark = std::get_if<OutputMark>(&event)) output_.add_mark(mark->position);
  if (std::holds_alternative<ProgramExit>(event) && !program_->get_failure() && !state_.is_stopping) {
    output_.finish(node_.get_time());
  }
  const auto* message = std::get_if<ProgramMessage>(&event);
  if (message == nullptr) return;
  if (const auto* request = std::get_if<CommitRequest>(message)) requested_record_ = request->record;
  if (const auto* restore = std::get_if<RestoreTime>(message)) restore_time_ += restore->duration;
  node_.state.task_position = program_->get_node_report().task_position;
}

bool Coordinator::is_output_blocked() const { return output_.get_pending_bytes() > max_pending_output_bytes; }

bool Coordinator::is_printed(std::uint64_t line_count) const {
  return output_.get_taken_line_count() >= line_count && node_.host.get_pending_event_count() == 0;
}

void Coordinator::save_line_count() {
  if (std::exchange(saved_line_count_, printed_line_count_) != printed_line_count_) node_.save_state();
}

void Coordinator::emit_lines(OutputLines output) {
  OutputLines batch;
  std::uint64_t index = output.first_index;
  for (std::string& line : output.lines) {
    const bool is_repeat = !node_.config.has_launcher && node_.printed_lines.is_repeat(index, line);
    if (!node_.config.has_launcher) node_.printed_lines.add_line(index, line);
    if (batch.lines.empty()) batch.first_index = index;
    if (!is_repeat) batch.lines.push_back(std::move(line));
    const bool is_last = ++index == output.first_index + output.lines.size();
    if ((is_repeat || is_last) && !batch.lines.empty()) node_.host.emit_event(std::exchange(batch, {}));
  }
}

void Coordinator::print_output(bool is_urgent) {
  // The program treats the checkpoint that it resumes from as acknowledged, so it must not be heard until that is true.
  if (state_.sequence == 1 && !state_.is_acknowledged) return;
  const Duration now = node_.get_time();
  Duration confirmed_time = now;
  if (!node_.config.has_launcher) {
    // Nothing removes repeated lines later. A line is printed only if the children have followed this coordinator since
    // the line arrived, and so recently that they cannot have replaced it.
    for (const auto& [id, child] : children_) confirmed_time = std::min(confirmed_time, child.subtree.heartbeat_time);
  }
  // While the reader is behind, lines stay in `output_`, which bounds their bytes and batches them.
  if (now - confirmed_time < node_.config.failure_timeout / 2 && node_.host.get_pending_event_count() < 2)
    emit_lines(output_.take_lines(confirmed_time));
  if (node_.config.has_launcher) return;
  node_.confirm_printed_lines();
  if (node_.state.printed_line_count > printed_line_count_) {
    printed_line_count_ = node_.state.printed_line_count;
    send_heartbeat(false, false);
    // Without children, lines are not batched by heartbeats, and the next tick saves their count.
    if (!children_.empty()) save_line_count();
  }
  if (is_urgent && output_.get_pending_bytes() != 0 && confirmed_time >= reply_request_time_) {
    reply_request_time_ = now;
    send_heartbeat(false, true);
  }
}

bool Coordinator::has_quorum(std::uint64_t SubtreeProgress::*counter, std::uint64_t minimum) const {
  std::size_t count = start_.workers.size();
  bool has_node_zero = std::ranges::count(start_.workers, 0U, &Member::node) != 0;
  for (const auto& [id, child] : children_) {
    if (!child.is_spare || child.subtree.milestones.*counter < minimum) continue;
    ++count;
    has_node_zero |= id == 0;
  }
  return node_.config.is_quorum(count, has_node_zero);
}

void Coordinator::handle_tick() {
  EpochMember::handle_tick();
  send_heartbeat(true, false);
  save_line_count();
  no_quorum_tick_count_ = has_quorum(&SubtreeProgress::saved_sequence, 0) ? 0 : no_quorum_tick_count_ + 1;
  if (no_quorum_tick_count_ > heartbeats_per_timeout) {
    fail(Failure::Kind::node_lost, node_.config.id, "the workers and the remaining spares are no longer a majority");
  }
  slow_workers_.handle_load(aggregate_load());
  const NodeReport& report = program_->get_node_report();
  node_.host.emit_event(Progress{report.task_position, report.is_fast_forwarding, aggregate_subtree().report});
}

void Coordinator::drive_store(const SubtreeProgress& milestones) {
  const Duration delay = std::min(store_start_delay, node_.config.checkpoint_interval / 2);
  const bool is_needed = !state_.store.members.empty() || next_checkpoint_ || state_.sequence > 1 ||
                         state_.is_stopping || (delay.count() != 0 && node_.get_time() - start_time_ >= delay);
  if (!is_needed) return;
  StoreDriver::Goal goal{
      state_.history.run_id, {state_.epoch, start_.claim_token}, "", state_.spares, milestones.failed_store_members};
  if (const auto& checkpoint = next_checkpoint_ ? next_checkpoint_ : state_.checkpoint)
    goal.record = encode(*checkpoint);
  // Spares host etcd first, and then the leaves of the tree.
  goal.hosts.insert(goal.hosts.end(), start_.workers.rbegin(), start_.workers.rend());
  for (const auto& [id, child] : children_) {
    if (!child.is_spare) continue;
    std::ranges::copy(child.subtree.milestones.failed_store_members, std::back_inserter(goal.failed_members));
  }
  node_.store_driver.set_goal(goal, state_.store);

  const StoreDriver::Result result = node_.store_driver.get_result();
  if (store_error_.empty() && !result.error.empty()) node_.log("waiting for etcd: " + result.error);
  store_error_ = result.error;
  if (result.config.version != state_.store.version) {
    EpochState state = state_;
    state.store = result.config;
    apply_state(std::move(state));
  }
  if (!result.contents) return;
  if (result.contents->claim != goal.claim) {
    node_.highest_claimed_epoch = result.contents->claim.epoch;
    fail(Failure::Kind::rejoin, node_.config.id, fmt::format("epoch {} was claimed", result.contents->claim.epoch));
  } else if (next_checkpoint_ && result.contents->record == goal.record) {
    EpochState state = state_;
    ++state.sequence;
    state.checkpoint = std::exchange(next_checkpoint_, std::nullopt);
    state.is_acknowledged = false;
    apply_state(std::move(state));
  }
}

void Coordinator::acknowledge_checkpoint() {
  EpochState state = state_;
  state.is_acknowledged = true;
  if (state.checkpoint) state.history.acknowledged_task_count = state.checkpoint->get_record().id.task_count;
  const bool has_progressed =
      state.sequence > 1 && state.history.acknowledged_task_count != state_.history.acknowledged_task_count;
  const auto replacement_cause = has_progressed ? slow_workers_.handle_acknowledgement(state.history) : std::nullopt;
  apply_state(std::move(state));
  if (replacement_cause) fail(Failure::Kind::slow_worker, node_.config.id, *replacement_cause);

  if (!has_progressed || state_.is_stopping || start_.workers.size() >= node_.config.target_worker_count) return;
  const bool is_exclusion_over = node_.get_time() - start_time_ > exclusion_time;
  for (const Member& spare : state_.spares) {
    if (is_exclusion_over || std::ranges::count(state_.history.excluded_nodes, spare.node) == 0) {
      fail(Failure::Kind::rejoin, spare.node, node_.describe(spare.node) + " rejoins the run");
    }
  }
}

void Coordinator::complete_recovery() {
  is_recovering_ = false;
  EpochState state = state_;
  Recovery& recovery = state.history.recoveries.back();
  recovery.restore_time = restore_time_;
  recovery.fast_forward_time = node_.get_time() - start_time_ - restore_time_;
  apply_state(std::move(state));
}

void Coordinator::check_end(const SubtreeState& total) {
  const SubtreeProgress& milestones = total.milestones;
  std::optional<Outcome> outcome = program_->get_error();
  // The same error usually reaches rank 0, whose output explains it.
  if (!outcome && relayed_error_ && node_.get_time() - relayed_error_->second > node_.config.failure_timeout / 4) {
    outcome = relayed_error_->first;
  }
  if (!outcome && !relayed_error_ && milestones.has_runtime && milestones.has_exit_without_runtime) {
    outcome = Outcome{state_.epoch, 1, false, "the program created a Runtime on some nodes but not on others", {}, {}};
  }
  // Without a Runtime and during a fast-forward, a checkpoint would save nothing.
  if (!outcome && state_.is_stopping && !milestones.is_all_exited && (!milestones.has_runtime || is_recovering_)) {
    outcome = create_stop_outcome(state_);
  }
  if (!outcome && milestones.is_all_exited) {
    outcome = milestones.has_stopped ? create_stop_outcome(state_) : Outcome{state_.epoch, 0, false, "", {}, {}};
    if (!milestones.has_stopped) output_.finish(node_.get_time());
  }
  if (!outcome) return;
  print_output(true);
  if (output_.get_pending_bytes() != 0 || !is_printed(0)) return;
  outcome->report = total.report;
  outcome->recoveries = state_.history.recoveries;
  outcome_ = std::move(outcome);
}

void Coordinator::advance() {
  EpochMember::advance();
  if (get_failure()) return;
  const SubtreeState total = aggregate_subtree();
  const SubtreeProgress& milestones = total.milestones;
  if (!state_.is_acknowledged && milestones.saved_sequence == state_.sequence &&
      has_quorum(&SubtreeProgress::saved_sequence, state_.sequence)) {
    acknowledge_checkpoint();
  }
  admit_spares(milestones);
  const bool was_output_blocked = is_output_blocked();
  // No epoch prints output from before the checkpoint again, so it must be out before the commit. Later lines wait, or
  // a slow connection to the launcher would never drain.
  const auto mark = !requested_record_.empty() && state_.is_acknowledged
                        ? output_.find_mark(decode_commit_record(requested_record_).value().id.position)
                        : std::nullopt;
  const bool is_draining = mark && output_.get_taken_line_count() >= mark->line_count && node_.config.has_launcher;
  if (!is_draining) print_output(was_output_blocked || !requested_record_.empty());
  if (mark && is_printed(mark->line_count)) next_checkpoint_ = {std::exchange(requested_record_, {}), *mark};
  if (is_draining ? requested_record_.empty() : was_output_blocked && !is_output_blocked()) node_.peers.wake();
  if (is_recovering_ && milestones.is_all_running) complete_recovery();
  // SIGTERM on a minority of the nodes, as at the shutdown of one machine, is a node failure.
  if (!state_.is_stopping && 2 * milestones.terminating_count > start_.workers.size()) {
    node_.log("received SIGTERM; stopping after a final checkpoint");
    EpochState state = state_;
    state.is_stopping = true;
    apply_state(std::move(state));
  }
  if (storage_status_ != milestones.storage_status) {
    storage_status_ = milestones.storage_status;
    if (!storage_status_.empty()) node_.log(storage_status_);
    node_.host.emit_event(create_status());
  }
  drive_store(milestones);
  check_end(total);
}

}  // namespace reprise::cluster
