#include "cluster/agent.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/coordinator.hpp"
#include "cluster/end_notifier.hpp"
#include "cluster/epoch_search.hpp"
#include "cluster/member_tree.hpp"
#include "cluster/shared_options.hpp"
#include "cluster/shutdown.hpp"

namespace reprise::cluster {
namespace {

/// After SIGTERM, an agent that may hold the last copies of a file waits so long for an epoch that could rebuild them.
constexpr Duration last_copy_epoch_timeout = std::chrono::seconds(60);

/// The state of an agent that is in an epoch.
struct Participation {
  Participation(Node& node, const EpochStart& start, std::optional<std::uint32_t> rank) : member(node, start, rank) {
    if (rank == 0) coordinator.emplace(node, member);
  }

  void process_events() {
    member.process_events();
    if (coordinator) coordinator->process_events();
  }

  EpochMember member;
  std::optional<Coordinator> coordinator;  ///< Set on rank 0.
};

/// Runs the event loop, and changes between the states of an agent.
class Agent {
 public:
  Agent(Platform& platform, const AgentConfig& config, Host& host) : node_(platform, config, host) {}

  Outcome run() {
    while (!is_done_) {
      const auto* search = std::get_if<EpochSearch>(&state_);
      const Duration wake_time = std::min(tick_time_, search != nullptr ? search->get_wake_time() : tick_time_);
      const auto delivery = node_.peers.receive(std::max(Duration(0), wake_time - node_.get_time()));
      node_.host.handle_interrupt([this](auto unprinted_index) { save_final_line_count(unprinted_index); });
      if (delivery && delivery->peer == joining_node) {
        answer_joining_node(*delivery);
      } else if (delivery) {
        delivery->message ? dispatch_message(delivery->peer, *delivery->message) : handle_lost_peer(*delivery);
      }
      if (node_.get_time() >= tick_time_) handle_tick();
      process_events();
    }
    node_.peers.linger();
    const auto* shutdown = std::get_if<Shutdown>(&state_);
    if (shutdown != nullptr) return shutdown->get_outcome();
    return {0, is_refused_ ? 1 : stopped_exit_status, !is_refused_, exit_message_, {}, {}};
  }

 private:
  Participation* find_participation() { return std::get_if<Participation>(&state_); }

  /// Tells a successor and a resume which lines this agent has printed. See Host::handle_interrupt().
  void save_final_line_count(std::optional<std::uint64_t> unprinted_index) {
    if (!node_.is_current) return;
    NodeState& state = node_.state;
    if (!std::holds_alternative<Shutdown>(state_)) {
      node_.confirm_printed_lines();
      state.printed_line_count = std::max(state.printed_line_count, unprinted_index.value_or(0));
      if (node_.printed_lines.has_new_lines() && !unprinted_index)
        state.failed_run_lines = node_.printed_lines.get_last_lines(false);
    }
    if (Participation* participation = find_participation(); participation != nullptr && participation->coordinator)
      participation->member.announce_printed_lines(state.printed_line_count);
    const std::uint64_t version = node_.save_state(SharedCopy::optional);
    while (!node_.state_file.is_saved(version) && node_.state_file.get_error().empty())
      node_.peers.receive(config_.get_heartbeat_interval());
  }

  void submit_request(const MembershipRequest& request) {
    Participation* participation = find_participation();
    if (participation == nullptr) return;
    if (participation->coordinator) return participation->coordinator->handle_request(request);
    node_.peers.send(participation->member.get_active_nodes()[0].node, request);
  }

  /// An id is final only in a committed membership.
  void answer_joining_node(const Peers::Delivery& delivery) {
    const auto* request = std::get_if<MembershipRequest>(&delivery.message.value());
    if (request == nullptr) return;
    HostList reply{config_.nodes, config_.target_active_count, {}};
    if (const Participation* participation = find_participation()) {
      submit_request({.added_nodes = request->added_nodes});
      const EpochState& state = participation->member.get_state();
      if (state.is_membership_committed) reply.added_nodes = state.history.membership.added_nodes;
    } else if (request->added_nodes.empty()) {
      reply.added_nodes = config_.added_nodes;
    } else if (const Membership& membership = node_.state.history.membership;
               !has_other_host_list(config_, membership)) {
      // A node gets its vote after its id has been committed.
      reply.added_nodes = membership.added_nodes;
      while (!reply.added_nodes.empty() &&
             membership.non_voters.contains(config_.nodes.size() + reply.added_nodes.size() - 1))
        reply.added_nodes.pop_back();
      if (config_.is_overwrite || std::ranges::count(reply.added_nodes, request->added_nodes.front()) == 0) return;
    } else {
      return;
    }
    node_.peers.send_reply(delivery.connection, reply);
  }

  void dispatch_message(NodeId peer, const Message& message) {
    if (auto* shutdown = std::get_if<Shutdown>(&state_)) return shutdown->handle_message(peer, message);
    if (const auto* notice = std::get_if<EndNotice>(&message)) return handle_end_notice(*notice);
    if (has_command_ended(message)) {
      // An Outcome would end the agents of the user's next command too.
      exit_message_ = "stopped, because the run has ended while this node could not reach the others";
      is_done_ = true;
      return;
    }
    if (const auto* outcome = std::get_if<Outcome>(&message)) return handle_outcome(peer, *outcome);
    if (const auto* start = std::get_if<EpochStart>(&message)) return handle_start(peer, *start);
    if (const auto* notes = std::get_if<FileNotes>(&message)) return handle_file_notes(peer, *notes);
    if (const auto* request = std::get_if<MembershipRequest>(&message)) return submit_request(*request);
    if (const auto* refusal = std::get_if<JoinRefusal>(&message);
        refusal != nullptr && !node_.is_current && refusal->incarnation == node_.incarnation) {
      exit_message_ = refusal->message;
      is_refused_ = is_done_ = true;
      return;
    }
    if (const auto* redirect = std::get_if<Redirect>(&message); redirect != nullptr && is_separate_run(*redirect)) {
      exit_message_ = fmt::format(
          "this machine has been drained from a run of the same command in other directories, which is still in "
          "progress "
          "on node {}. Give a separate run another secret or --port. To join that run, use its directories or --join",
          redirect->coordinator);
      is_refused_ = is_done_ = true;
      return;
    }
    if (const auto* redirect = std::get_if<Redirect>(&message); redirect != nullptr && is_second_run(*redirect))
      return end_second_run(*redirect);
    if (const auto* probe = std::get_if<Probe>(&message);
        probe != nullptr && is_other_run(probe->run_id) && find_participation() != nullptr)
      return;
    if (const auto* run = std::get_if<RunInProgress>(&message)) {
      node_.is_restart = true;
      if (!node_.is_current) node_.command_id = run->command_id;
    }
    if (std::holds_alternative<Redirect>(message)) node_.former_neighbours.erase(peer);
    if (node_.is_run_in_progress() && is_from_new_agent(peer, message))
      node_.peers.send(peer, RunInProgress{node_.command_id});
    // A message that ends the participation is then handled by the search too.
    if (Participation* participation = find_participation()) handle_member_message(*participation, peer, message);
    if (auto* search = std::get_if<EpochSearch>(&state_)) search->handle_message(peer, message);
  }

  void handle_end_notice(const EndNotice& notice) {
    const auto* search = std::get_if<EpochSearch>(&state_);
    if (!end_notices_.handle_notice(notice, search == nullptr || !search->is_quorum_missing())) return;
    exit_message_ = missed_outcome_message;
    is_done_ = true;
  }

  /// Whether `invitation` would draw the first start of a run into one that this machine has left.
  [[nodiscard]] bool is_separate_run(const Redirect& invitation) const {
    return node_.state.history.run_id.empty() && invitation.argument_hash == config_.argument_hash &&
           invitation.directory_hash != 0 && invitation.directory_hash != node_.hash_directories();
  }

  /// Whether this epoch has begun on empty disks, before `invitation` could tell them of their run. Both runs may
  /// invite each other, so only the younger one yields.
  [[nodiscard]] bool is_second_run(const Redirect& invitation) {
    return find_participation() != nullptr && !config_.has_launcher && !config_.is_resume && !config_.is_overwrite &&
           is_other_run(invitation.run_id) && invitation.argument_hash == config_.argument_hash &&
           invitation.run_time > node_.get_run_time().value_or(Duration::max());
  }

  void end_second_run(const Redirect& invitation) {
    const EpochMember& member = find_participation()->member;
    if (!find_participation()->coordinator) return node_.peers.send(member.get_active_nodes()[0].node, invitation);
    const std::string message =
        "these machines have left a run of the same command, which is still in progress and may write the same files. "
        "To join it, delete their run directories and use --join. Give a separate run another secret or --port";
    begin_shutdown({member.get_state().epoch, 1, false, message, {}, {}, node_.state.history.run_id},
                   {.source = {}, .members = get_node_ids(member.list_members())});
  }

  /// Whether `run_id` is that of a run which only shares the secret and some addresses with this agent's.
  [[nodiscard]] bool is_other_run(const std::string& run_id) const {
    const RunHistory& history = node_.state.history;
    return node_.is_current && !run_id.empty() && run_id != history.run_id && !history.has_overwritten(run_id);
  }

  /// Whether the sender of `message` has received an outcome that this agent has missed, or belongs to another command.
  [[nodiscard]] bool has_command_ended(const Message& message) const {
    const RunHistory* history = nullptr;
    if (const auto* start = std::get_if<EpochStart>(&message)) history = &start->state.history;
    if (const auto* response = std::get_if<ProbeResponse>(&message); response != nullptr && response->is_current)
      history = &response->state.history;
    if (history != nullptr && node_.is_current && history->command_change_epoch > node_.state.last_epoch) return true;
    const CommandEnd* end = nullptr;
    if (const auto* join = std::get_if<Join>(&message)) end = &join->command_end;
    if (const auto* probe = std::get_if<Probe>(&message)) end = &probe->command_end;
    if (const auto* response = std::get_if<ProbeResponse>(&message)) end = &response->state.command_end;
    return end != nullptr && node_.is_current && end->command_id == node_.command_id &&
           end->epoch >= node_.state.last_epoch;
  }

  void handle_file_notes(NodeId peer, const FileNotes& message) {
    node_.host.merge_file_notes(message.notes);
    const Participation* participation = find_participation();
    if (participation != nullptr && participation->member.get_parent() == peer)
      node_.peers.send(participation->member.get_child_ids(), message);
  }

  [[nodiscard]] bool is_from_new_agent(NodeId peer, const Message& message) const {
    if (const auto* join = std::get_if<Join>(&message)) return !join->is_in_progress;
    // Node 0 starts as a candidate instead.
    const auto* request = std::get_if<SuccessionRequest>(&message);
    return peer == 0 && peer != config_.id &&
           (std::holds_alternative<Probe>(message) || (request != nullptr && request->is_first()));
  }

  void handle_member_message(Participation& participation, NodeId peer, const Message& message) {
    EpochMember& member = participation.member;
    const std::uint64_t epoch = member.get_state().epoch;
    const Redirect redirect{member.get_active_nodes()[0].node, member.get_state().history.membership.added_nodes};
    if (const auto* join = std::get_if<Join>(&message)) {
      if (participation.coordinator) participation.coordinator->handle_join(peer, *join);
      if (node_.state.rank > 0U) node_.peers.send(peer, redirect);
    } else if (const auto* probe = std::get_if<Probe>(&message)) {
      if (probe->failed_epoch < epoch) return node_.peers.send(peer, redirect);
      leave_epoch(participation, peer, " has left the epoch");
    } else if (const auto* prepare = std::get_if<Prepare>(&message)) {
      if (prepare->epoch <= epoch) return node_.peers.send(peer, Promise{prepare->epoch, {}});
      leave_epoch(participation, peer, " has begun a new epoch");
    } else if (const auto* request = std::get_if<SuccessionRequest>(&message)) {
      if (request->epoch <= epoch) return node_.peers.send(peer, redirect);
      if (node_.can_refute_failure(request->failure.value()))
        return node_.peers.send(peer, SubtreePromise{request->epoch, request->attempt, true});
      leave_epoch(member, member.get_failure().value_or(request->failure.value()), false);
    } else {
      member.handle_message(peer, message);
      const auto* heartbeat = std::get_if<Heartbeat>(&message);
      if (heartbeat != nullptr && heartbeat->is_periodic && heartbeat->epoch == epoch) align_tick();
    }
  }

  void handle_lost_peer(const Peers::Delivery& loss) {
    if (Participation* participation = find_participation()) {
      if (!was_paused()) participation->member.record_exit(loss.peer);
      participation->member.handle_lost_peer(loss.peer);
    }
    if (auto* search = std::get_if<EpochSearch>(&state_)) search->handle_lost_peer(loss);
    if (auto* shutdown = std::get_if<Shutdown>(&state_)) shutdown->handle_lost_peer(loss.peer);
  }

  /// Ticks follow the parent's. All nodes are then interrupted at once, rather than each delaying a different step.
  void align_tick() {
    const Duration interval = config_.get_heartbeat_interval();
    if (node_.get_time() - last_tick_time_ >= interval / 2) handle_tick();
    tick_time_ = node_.get_time() + interval + interval / 8;
  }

  void handle_tick() {
    const Duration previous_time = std::exchange(last_tick_time_, node_.get_time());
    if (last_tick_time_ - previous_time > node_.timeout.get_duration()) node_.pause_end_time = last_tick_time_;
    tick_time_ = last_tick_time_ + config_.get_heartbeat_interval();
    node_.peers.close_unanswered_connections();
    node_.check_metadata_store_member();
    if (Participation* participation = find_participation()) {
      participation->member.handle_tick();
      if (participation->coordinator) participation->coordinator->handle_tick();
    }
    if (auto* search = std::get_if<EpochSearch>(&state_)) search->handle_tick();
    node_.timeout.handle_tick();
    node_.standbys.handle_tick();
    // A disk that hangs or fails prevents the next commit, which would otherwise be the next write.
    if (node_.state_file.handle_tick() && find_participation() != nullptr) find_participation()->member.test_disk();
    const std::string error = node_.state_file.get_error();
    if (!error.empty() && state_error_.empty()) {
      node_.log(fmt::format("{} is unavailable until it can write: {}", node_.describe(config_.id), error));
    }
    state_error_ = error;
    check_termination();
    if (is_unfit_joiner()) submit_request({.drained_nodes = {config_.id}});
    const auto* search = std::get_if<EpochSearch>(&state_);
    if (search == nullptr) return;
    if ((config_.has_launcher || node_.host.is_termination_requested()) && search->has_missed_outcome()) {
      if (!config_.has_launcher) exit_message_ = missed_outcome_message;
      is_done_ = true;
    }
    if (const auto message = search->find_late_start()) {
      exit_message_ = *message;
      is_done_ = true;
    }
  }

  /// Such a node leaves through a drain, since it may have got a vote and copies. A launcher decides that for its
  /// nodes.
  [[nodiscard]] bool is_unfit_joiner() const {
    return !config_.has_launcher && config_.id >= config_.nodes.size() && !node_.fitness.has_passed &&
           !node_.fitness.cause.empty();
  }

  /// A terminated agent stays in its epoch until that releases it or stops. Without an epoch, no copy can be rebuilt.
  void check_termination() {
    if (!node_.host.is_termination_requested() || std::holds_alternative<Shutdown>(state_)) return;
    if (const Participation* participation = find_participation()) {
      const EpochState& state = participation->member.get_state();
      may_hold_last_copies_ = !state.is_stopping && (may_hold_last_copies_ || state.are_copies_leaving);
      return;
    }
    const Duration timeout = std::max((node_.is_current ? 2 : 1) * config_.failure_timeout,
                                      may_hold_last_copies_ ? last_copy_epoch_timeout : Duration::zero());
    if (++termination_tick_count_ * config_.get_heartbeat_interval() <= timeout) return;
    if (may_hold_last_copies_) {
      exit_message_ = fmt::format("stopped without a quorum; keep {}, which may hold the last copies of a checkpoint",
                                  config_.directory);
    }
    is_done_ = true;
  }

  /// Returns why the command line of this agent does not fit the epoch of `start`.
  [[nodiscard]] std::optional<std::string> find_command_conflict(const EpochStart& start) const {
    const NodeId coordinator = start.active_nodes[0].node;
    if (start.state.history.has_other_arguments(config_.id, config_.shared_argument_hash)) {
      return fmt::format(
          "{} is running this program with other arguments; pass the same ones, or end all agents of that command "
          "before --resume",
          node_.describe(coordinator));
    }
    if (start.shared_options.empty()) return std::nullopt;
    return compare_shared_options(coordinator, start.shared_options, config_.id, list_shared_options(config_));
  }

  void handle_start(NodeId peer, const EpochStart& start) {
    const std::uint64_t epoch = start.state.epoch;
    if (find_participation() != nullptr && node_.state.last_epoch >= epoch) return;
    const auto rank = find_rank(start.active_nodes, config_.id);
    if (rank && (start.active_nodes[*rank].incarnation != node_.incarnation || epoch != node_.state.promised_epoch ||
                 epoch == node_.state.last_epoch)) {
      node_.peers.send(peer, Failure{epoch, Failure::Kind::node_lost, config_.id,
                                     node_.describe(config_.id) + " did not accept the epoch"});
      return;
    }
    const bool is_spare = std::ranges::count(start.state.spares, Member{config_.id, node_.incarnation}) != 0;
    const bool is_bound = start.state.history.is_bound_by_promises(node_.get_overwritten_run_id());
    if ((is_bound && epoch < node_.state.promised_epoch) || !(rank || is_spare)) return;
    if (auto message = find_command_conflict(start)) {
      exit_message_ = *std::move(message);
      is_refused_ = is_done_ = true;
      return;
    }
    termination_tick_count_ = 0;
    const bool is_new_branch = start.state.history.output_branch != node_.state.history.output_branch;
    if (!std::exchange(node_.is_current, true) || is_new_branch)
      node_.printed_lines = {start.printed_line_count, start.last_lines, config_.command_hash};
    node_.printed_lines.raise_line_count(start.printed_line_count);
    state_.emplace<Participation>(node_, start, rank);
  }

  void leave_epoch(Participation& participation, NodeId peer, const std::string& cause) {
    participation.process_events();
    EpochMember& member = participation.member;
    member.handle_departed_peer(peer, node_.describe(peer) + cause);
    leave_epoch(member, member.get_failure().value(), true);
  }

  /// If so, the other nodes may have left the epoch long ago.
  [[nodiscard]] bool was_paused() const {
    const Duration now = node_.get_time();
    return now - last_tick_time_ > node_.timeout.get_duration() ||
           (node_.pause_end_time && now - *node_.pause_end_time < 2 * config_.failure_timeout);
  }

  /// Destroys `member`.
  void leave_epoch(EpochMember& member, const Failure& failure, bool may_request_succession) {
    member.forward_failure(failure);
    if ((failure.kind == Failure::Kind::program_killed || failure.kind == Failure::Kind::program_suspended) &&
        failure.suspect == config_.id && !config_.is_local)
      node_.health.add_program_failure(failure, member.get_state().history.acknowledged_task_count);
    if (node_.state.rank == 0 || !config_.has_launcher) {
      RunStatus status = member.create_status();
      status.state = "recovering";
      status.message = failure.message;
      std::ranges::fill(status.pids, 0);
      node_.host.emit_event(std::move(status));
    }
    EpochEnd end{failure, get_node_ids(member.get_active_nodes()), member.get_silent_tick_counts(), std::nullopt};
    if (may_request_succession)
      end.request = plan_succession(config_, member.get_active_nodes(), member.get_state(), failure);
    member.release_program(!was_paused());
    termination_tick_count_ = 0;
    state_.emplace<EpochSearch>(node_, end);
  }

  void handle_outcome(NodeId peer, const Outcome& outcome) {
    // A slow agent of the user's previous command repeats the outcome that this node has already received.
    const bool is_repeat = !node_.is_current && (config_.is_resume || config_.is_overwrite) &&
                           !outcome.run_id.empty() && outcome.run_id == node_.state.history.run_id &&
                           outcome.epoch == node_.state.command_end.epoch;
    if (is_repeat) return node_.peers.send(peer, OutcomeAck{{config_.id}});
    if ((outcome.epoch < node_.state.last_epoch && node_.is_current) ||
        (is_other_run(outcome.run_id) && find_participation() != nullptr))
      return node_.peers.send(peer, OutcomeAck{});
    begin_shutdown(outcome, {peer});
  }

  /// `outcome` must not belong to the current state.
  void begin_shutdown(const Outcome& outcome, Shutdown::Route route) {
    if (const Participation* participation = find_participation()) {
      route.parent = participation->member.get_parent();
      route.children = participation->member.get_child_ids();
    }
    state_.emplace<Shutdown>(node_, outcome, route);
  }

  [[nodiscard]] std::string describe_release(const EpochMember& member) const {
    const RunHistory& history = member.get_state().history;
    std::string message = node_.describe(config_.id) + " has been drained; the run continues on the other nodes";
    if (history.needed_disks.contains(config_.id))
      return message + ", but only this machine has " + history.needed_disks.at(config_.id) + ". Keep its disk";
    message += ", which have its data";
    if (!history.has_separate_outputs(config_) || !history.former_coordinators.contains(config_.id)) return message;
    return message + ". The output files here are incomplete; the complete ones go to " +
           node_.describe(member.get_active_nodes()[0].node);
  }

  void process_member_events(Participation& participation) {
    participation.process_events();
    EpochMember& member = participation.member;
    node_.host.send_file_notes(
        [&](std::string notes) { node_.peers.send(member.get_child_ids(), FileNotes{std::move(notes)}); });
    if (participation.coordinator && participation.coordinator->get_outcome()) {
      std::vector<NodeId> members = get_node_ids(member.get_active_nodes());
      for (const Member& spare : member.get_state().spares) members.push_back(spare.node);
      Outcome outcome = *participation.coordinator->get_outcome();
      outcome.run_id = node_.state.history.run_id;
      begin_shutdown(outcome, {.source = {}, .members = std::move(members)});
    } else if (member.is_released() && !member.get_state().is_stopping) {
      exit_message_ = describe_release(member);
      is_refused_ = is_unfit_joiner();
      if (is_refused_) exit_message_ = "cannot join, and the run continues without this node: " + node_.fitness.cause;
      is_done_ = true;
    } else if (member.get_failure()) {
      const Failure& failure = *member.get_failure();
      leave_epoch(member, participation.coordinator ? participation.coordinator->choose_suspect(failure) : failure,
                  true);
    }
  }

  void process_events() {
    if (!std::holds_alternative<Shutdown>(state_)) node_.confirm_printed_lines();
    node_.standbys.process_events();
    if (const auto request = node_.host.take_membership_request()) submit_request(*request);
    if (Participation* participation = find_participation()) process_member_events(*participation);
    if (auto* search = std::get_if<EpochSearch>(&state_)) {
      if (const auto outcome = search->process_events())
        begin_shutdown(*outcome, {.source = {}, .members = search->get_present_nodes()});
    }
    if (auto* shutdown = std::get_if<Shutdown>(&state_)) is_done_ |= shutdown->process_events();
  }

  Node node_;
  const AgentConfig& config_ = node_.config;
  std::variant<EpochSearch, Participation, Shutdown> state_{std::in_place_type<EpochSearch>, node_};
  EndNoticeReceiver end_notices_{node_};
  Duration last_tick_time_ = node_.get_time();
  Duration tick_time_ = last_tick_time_;
  std::string state_error_;
  std::string exit_message_;
  std::uint32_t termination_tick_count_ = 0;  ///< Since this agent last entered or left an epoch.
  bool may_hold_last_copies_ = false;         ///< See EpochState::are_copies_leaving.
  bool is_refused_ = false;                   ///< `exit_message_` is an error.
  bool is_done_ = false;
};

}  // namespace

Outcome run_agent(Platform& platform, const AgentConfig& config, Host& host) {
  return std::make_unique<Agent>(platform, config, host)->run();
}

}  // namespace reprise::cluster
