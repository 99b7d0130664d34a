#include "cluster/program_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "checkpoint/protocol.hpp"

namespace reprise::cluster {
namespace {

/// The recovery waits for a demoted program, which must first finish its running tasks.
constexpr Duration min_demotion_timeout = std::chrono::milliseconds(500);
constexpr Duration max_demotion_timeout = std::chrono::seconds(2);
/// After a program has exited without finishing its Runtime, the others may be retrying their connections to it.
constexpr Duration early_exit_timeout = std::chrono::seconds(30);
constexpr std::uint32_t max_timeout_report_tick_count = 4;
constexpr std::size_t max_tail_bytes = 4096;
constexpr std::ptrdiff_t max_output_tail_line_count = 10;

void append_to_tail(std::string& tail, const std::string& text) {
  tail += text;
  tail.erase(0, tail.size() - std::min(tail.size(), max_tail_bytes));
}

std::string format_tail(std::string_view stream_name, std::string_view tail) {
  if (tail.empty()) return "";
  return fmt::format("{} ends with:\n{}", stream_name, tail.substr(0, tail.find_last_not_of('\n') + 1));
}

constexpr std::string_view standby_failure_prefix = "the standby process has failed";

bool follows_standby_failure(const EpochState& state) {
  const auto& recoveries = state.history.recoveries;
  return state.are_standbys_outdated || (!recoveries.empty() && recoveries.back().epoch == state.epoch &&
                                         recoveries.back().cause.starts_with(standby_failure_prefix));
}

}  // namespace

ProgramMonitor::ProgramMonitor(Node& node, const EpochStart& start, std::uint32_t rank)
    : node_(node),
      epoch_(start.state.epoch),
      rank_(rank),
      active_nodes_(get_node_ids(start.active_nodes)),
      server_cpu_time_(node.storage_server->get_cpu_time()) {
  // An unfit node has its rank for lack of others, so its error is the run's.
  if (start.state.history.unfit_nodes.contains(node.config.id)) node.fitness.is_on_trial = false;
  const ProgramConfig config = create_program_config(node, start.active_nodes, start.state, rank);
  if (start.state.is_provisional())
    provisional_position_ = start.state.provisional_checkpoint->get_record().id.position;
  // This node's standbys may have the same fault, and another node's new process would take it for a divergence.
  if (follows_standby_failure(start.state)) node.standbys.clear();
  program_ = node.standbys.promote(config);
  is_promoted_ = program_ != nullptr;
  if (!is_promoted_) program_ = node.host.start_program(config);
  if (is_promoted_) unsent_config_ = config;
  pid_ = program_->get_pid();
  complete_promotion();
}

void ProgramMonitor::complete_promotion() {
  if (!unsent_config_ || node_.standbys.is_demoting()) return;
  program_->send_config(*std::exchange(unsent_config_, std::nullopt));
  if (command_ != ProgramCommand{}) program_->send_command(command_);
}

void ProgramMonitor::release_program(bool may_demote) {
  if (exit_) return;
  const bool is_provisional =
      std::max(provisional_position_, command_.provisional_position) > command_.acknowledged_position;
  if (standby_position_)
    return node_.standbys.add_stopped_program(std::move(program_), *standby_position_, is_provisional);
  if (!may_demote || is_provisional || own_exit_ || !node_.standbys.has_follower() || !is_running_ ||
      report_.is_finishing || reported_error_ || program_->is_suspended())
    return;
  ProgramCommand command = command_;
  command.is_demoted = true;
  program_->send_command(command);
  node_.standbys.add_demoted_program(std::move(program_),
                                     std::clamp(report_.restart_time / 4, min_demotion_timeout, max_demotion_timeout));
}

std::optional<ProgramEvent> ProgramMonitor::take_event() {
  complete_promotion();
  auto event = program_->take_event();
  if (!event) return event;
  if (const auto* message = std::get_if<ProgramMessage>(&*event)) handle_message(*message);
  if (const auto* exit = std::get_if<ProgramExit>(&*event)) handle_exit(*exit);
  if (const auto* output = std::get_if<OutputText>(&*event)) append_to_tail(output_tail_, output->text);
  if (const auto* error = std::get_if<ErrorText>(&*event)) {
    append_to_tail(error_tail_, error->text);
    if (rank_ == 0) node_.host.emit_event(*error);
  }
  return event;
}

void ProgramMonitor::handle_message(const ProgramMessage& message) {
  has_runtime_ = true;
  if (const auto* report = std::get_if<NodeReport>(&message)) {
    report_ = *report;
    report_time_ = node_.get_time();
    is_running_ = !report->is_fast_forwarding;
    if (is_running_) node_.fitness = {.cause = {}, .is_on_trial = false, .has_passed = true};
  } else if (const auto* failure = std::get_if<ProgramFailure>(&message)) {
    if (!reported_error_) reported_error_ = failure->message;
    if (const std::string text = format_hidden_text(false); failure->is_from_own_task && !text.empty())
      node_.log("a task has failed on " + node_.describe(node_.config.id) + text);
  } else if (const auto* status = std::get_if<StorageStatus>(&message)) {
    // Each waiting activity repeats its message. The first one, or the first on a missing copy, is shown until an
    // activity completes.
    if (!status->activity.empty()) {
      storage_progress_[status->activity] = status->message;
    } else if (status->message.empty()) {
      storage_status_.clear();
    } else if (storage_status_.empty() || (storage::is_missing_copy_message(status->message) &&
                                           !storage::is_missing_copy_message(storage_status_))) {
      storage_status_ = node_.describe(node_.config.id) + ": " + status->message;
    }
  } else if (const auto* diagnostics = std::get_if<Diagnostics>(&message)) {
    diagnostics_[diagnostics->name] = *diagnostics;
    node_.host.emit_event(*diagnostics);
  } else if (const auto* peer = std::get_if<UnreachablePeer>(&message)) {
    unreachable_peer_ = *peer;
    // The other end sees only a closed connection, and its account may become the cause of the recovery.
    if (peer->reason.starts_with("checksum mismatch")) {
      node_.log(fmt::format("{} received corrupt data from {}: {}", node_.describe(node_.config.id),
                            node_.describe(active_nodes_.at(peer->node_index)), peer->reason));
    }
  } else if (const auto* task = std::get_if<LongTask>(&message)) {
    task_status_ = task->description.empty() ? "" : node_.describe(node_.config.id) + ": " + task->description;
    if (task->is_blocking_stop) {
      error_ =
          Outcome{epoch_, stopped_exit_status, true, "stopped without a final checkpoint; " + task_status_, {}, {}};
    }
  } else if (const auto* mismatch = std::get_if<CheckpointMismatch>(&message)) {
    is_stopped_ = true;
    failure_ = Failure{epoch_,
                       Failure::Kind::checkpoint_mismatch,
                       node_.config.id,
                       "--resume takes the newest checkpoint that matches, and " + mismatch->message,
                       {},
                       *mismatch};
  } else if (const auto* conflict = std::get_if<OutputConflict>(&message)) {
    const auto [kind, consequence] =
        conflict->needs_single_worker ? std::pair(Failure::Kind::worker_conflict, "each node has one worker")
        : conflict->needs_synchronous_launches
            ? std::pair(Failure::Kind::launch_conflict, "launches wait for their tasks")
            : std::pair(Failure::Kind::output_conflict, "launches wait for their output files");
    failure_ =
        Failure{epoch_, kind, node_.config.id, fmt::format("{}, so {} from now on", conflict->message, consequence)};
  } else if (const auto* result = std::get_if<SharingReport>(&message)) {
    sharing_ = std::max(sharing_, result->sharing);
  } else if (const auto* disk = std::get_if<FullDisk>(&message)) {
    failure_ = Failure{epoch_, Failure::Kind::disk_full, node_.config.id,
                       fmt::format("the disk of {} is full: {}", node_.describe(node_.config.id), disk->message)};
  } else if (const auto* cost = std::get_if<CheckpointCost>(&message)) {
    const Duration previous_time = std::exchange(server_cpu_time_, node_.storage_server->get_cpu_time());
    node_.checkpoint_cost.add_checkpoint(cost->cpu_time + server_cpu_time_ - previous_time);
  } else if (const auto* ready = std::get_if<StandbyReady>(&message)) {
    if (ready->epoch == epoch_) standby_position_ = ready->position;
  } else if (const auto* exit = std::get_if<OwnExit>(&message)) {
    own_exit_ = *exit;
  } else if (const auto* change = std::get_if<CodeChange>(&message)) {
    overwritten_path_ = change->path;
  } else if (const auto* line = std::get_if<LogText>(&message)) {
    node_.log(line->text);
    needs_restart_ |= line->needs_restart;
  } else if (std::holds_alternative<TaskExit>(message)) {
    has_task_exited_ = true;
  } else if (std::holds_alternative<ProgramStop>(message)) {
    is_stopped_ = true;
  }
}

std::string ProgramMonitor::format_hidden_text(bool has_crashed) const {
  // The last lines of rank 0 are not printed if its crash ends the epoch.
  std::string_view output = rank_ != 0 || has_crashed ? output_tail_ : std::string_view();
  while (std::ranges::count(output, '\n') > max_output_tail_line_count) output.remove_prefix(output.find('\n') + 1);
  std::string_view error = rank_ != 0 ? error_tail_ : std::string_view();
  if (const auto offset = reported_error_ ? error.find(*reported_error_) : std::string::npos;
      offset != std::string::npos)
    error = error.substr(0, error.rfind('\n', offset) + 1);
  return format_tail("; its standard output", output) +
         format_tail(output.empty() ? "; its standard error" : "\nand its standard error", error);
}

void ProgramMonitor::set_error(int exit_status, const std::string& description) {
  std::string message;
  if (!reported_error_) {
    message =
        fmt::format("the program {} on {}{}", description, node_.describe(node_.config.id), format_hidden_text(false));
  } else if (rank_ != 0 || error_tail_.find(*reported_error_) == std::string::npos) {
    message = *reported_error_;
  }
  if (!node_.fitness.is_on_trial) {
    error_ = Outcome{epoch_, exit_status, false, message, {}, {}};
    return;
  }
  // If the error is not this node's fault, it recurs without it.
  node_.fitness.cause = reported_error_.value_or(message);
  node_.standbys.clear();
  failure_ = Failure{epoch_, Failure::Kind::node_unfit, node_.config.id, node_.fitness.cause};
}

void ProgramMonitor::handle_exit(const ProgramExit& exit) {
  exit_ = exit;
  if (failure_ && failure_->kind >= Failure::Kind::output_conflict) return;
  const int signal_number = exit.signal_number;
  if (failure_ && failure_->mismatch) return;
  if (overwritten_path_) {
    node_.standbys.clear();  // They have loaded the same file.
    failure_ = Failure{epoch_, Failure::Kind::program_killed, node_.config.id,
                       fmt::format("{} was opened for writing while the program on {} had it loaded",
                                   *overwritten_path_, node_.describe(node_.config.id))};
  } else if (is_promoted_ && !is_running_) {
    // The standby may have depended on something that has changed since, such as a file. A new process decides.
    node_.standbys.clear();
    failure_ = Failure{
        epoch_, needs_restart_ ? Failure::Kind::standby_outdated : Failure::Kind::program_killed, node_.config.id,
        fmt::format("{} on {}: {}", standby_failure_prefix, node_.describe(node_.config.id),
                    reported_error_.value_or(signal_number != 0 ? strsignal(signal_number) : "it exited"))};
  } else if (signal_number != 0 && !reported_error_) {
    failure_ =
        Failure{epoch_, signal_number == SIGKILL ? Failure::Kind::program_killed : Failure::Kind::program_crashed,
                node_.config.id,
                fmt::format("the program received signal {} ({}) on {}{}", signal_number, strsignal(signal_number),
                            node_.describe(node_.config.id), signal_number == SIGKILL ? "" : format_hidden_text(true))};
  } else if (exit.exit_status != 0 || reported_error_) {
    set_error(exit.exit_status != 0 ? exit.exit_status : 1, fmt::format("exited with status {}", exit.exit_status));
  } else if (has_runtime_ && !report_.is_final && !is_stopped_) {
    set_error(1, "exited before Runtime::finish() or the destruction of its Runtime");
  }
}

bool ProgramMonitor::needs_abort() const {
  if (reported_error_ || has_task_exited_ || (error_ && error_->is_stopped)) return true;
  if (report_.is_final) return false;
  if (error_) return exit_tick_count_ * node_.config.get_heartbeat_interval() >= early_exit_timeout;
  return unreachable_tick_count_ >= node_.config.get_heartbeats_per_timeout() / 4;
}

void ProgramMonitor::handle_tick() {
  if (error_) ++exit_tick_count_;
  if (exit_) return;
  const Duration interval = node_.config.get_heartbeat_interval();
  suspended_tick_count_ = program_->is_suspended() ? suspended_tick_count_ + 1 : 0;
  if (suspended_tick_count_ >= node_.timeout.get_tick_count()) {
    failure_ =
        Failure{epoch_, Failure::Kind::program_suspended, node_.config.id,
                "the program is suspended on " + node_.describe(node_.config.id), suspended_tick_count_ * interval};
  }
  if (own_exit_) return watch_script(own_exit_->exit_status);
  if (reported_error_ && ++error_tick_count_ >= node_.config.get_heartbeats_per_timeout()) set_error(1, "failed");
  // A crash also breaks connections. The delay lets the report of the crash arrive first.
  // After a timeout, the agents have had as long to find a silent machine.
  const std::uint32_t delay_tick_count = node_.config.get_heartbeats_per_timeout() / 2;
  if (unreachable_peer_ && !report_.is_final && !reported_error_ &&
      ++unreachable_tick_count_ >= (unreachable_peer_->is_timed_out
                                        ? std::min(delay_tick_count, max_timeout_report_tick_count)
                                        : delay_tick_count)) {
    const NodeId suspect = active_nodes_.at(unreachable_peer_->node_index);
    const bool is_timed_out = unreachable_peer_->is_timed_out;
    failure_ =
        Failure{epoch_, is_timed_out ? Failure::Kind::link_silent : Failure::Kind::link_lost, suspect,
                fmt::format("the program on {} cannot reach {}: {}", node_.describe(node_.config.id),
                            node_.describe(suspect), unreachable_peer_->reason),
                unreachable_tick_count_ * interval + (is_timed_out ? node_.config.failure_timeout : Duration(0))};
    failure_->reporter = node_.config.id;
  }
}

void ProgramMonitor::watch_script(int program_exit_status) {
  // The other programs wait for this one. Only the script of rank 0 changes files, so only that one must finish.
  if (rank_ != 0 && (reported_error_ || !report_.is_final) && !error_ &&
      ++error_tick_count_ > node_.config.get_heartbeats_per_timeout() / 8) {
    set_error(std::max(program_exit_status, 1), fmt::format("exited with status {}", program_exit_status));
  }
  if (command_.is_stop_requested && !error_ &&
      ++stop_tick_count_ * node_.config.get_heartbeat_interval() >= 10 * node_.config.options.stall_report_interval) {
    error_ = Outcome{epoch_,
                     stopped_exit_status,
                     true,
                     "stopped after the end of the program, while its script or a background process was running on " +
                         node_.describe(node_.config.id) + "; pass --resume to repeat that",
                     {},
                     {}};
  }
}

void ProgramMonitor::send_command(const ProgramCommand& command) {
  if (std::exchange(command_, command) != command && !unsent_config_) program_->send_command(command);
}

void ProgramMonitor::request_checkpoint(CheckpointService::Request request) {
  ProgramCommand command = command_;
  command.checkpoint_request = request;
  program_->send_command(command);
}

RunReport ProgramMonitor::get_run_report() const {
  return {report_.tasks_analyzed, report_.tasks_replayed, exit_ ? exit_->peak_rss_bytes : report_.peak_rss_bytes,
          rank_ == 0 ? report_.migrations : MigrationTotals{}};
}

void ProgramMonitor::fill_progress(SubtreeProgress& progress) const {
  progress.is_all_exited = exit_ && !error_ && !failure_;
  progress.is_all_running = is_running_ || progress.is_all_exited;
  progress.has_runtime = has_runtime_;
  progress.has_exit_without_runtime = exit_ && !failure_ && !has_runtime_;
  progress.has_early_exit = error_ && !report_.is_final;
  progress.needs_abort = needs_abort();
  progress.has_stopped = is_stopped_;
  progress.sharing = sharing_;
  progress.is_all_standing_by = standby_position_.has_value();
  progress.storage_status = storage_status_.empty() ? task_status_ : storage_status_;
  for (const auto& [activity, text] : storage_progress_) {
    if (text.empty()) continue;
    progress.storage_progress += progress.storage_progress.empty() ? node_.describe(node_.config.id) + ": " : "; ";
    progress.storage_progress += fmt::format("{}: {}", activity, text);
  }
}

}  // namespace reprise::cluster
