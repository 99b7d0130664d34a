#include "cli/batch_job.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "checkpoint/stored_state.hpp"
#include "checkpoint/temporary_files.hpp"
#include "cli/job_command.hpp"
#include "cli/recorded_membership.hpp"
#include "cli/run_directory.hpp"
#include "cluster/printed_lines.hpp"

namespace reprise::cli {
namespace {

constexpr const char* job_commands_name = "job-commands";

/// The result has no key.
JobCommand parse_job_id(const std::string& job_id) { return parse_job_command(job_id + ':').value_or(JobCommand{}); }

/// The job's commands in all starts.
std::vector<JobCommand> list_job_commands(const RunCommands& commands, const std::string& job_id) {
  std::vector<JobCommand> job_commands;
  for (const RunCommand& entry : commands) {
    const std::optional<JobCommand> command = parse_job_command(entry.id);
    if (command && command->job_name == parse_job_id(job_id).job_name) job_commands.push_back(*command);
  }
  return job_commands;
}

/// Whether the job's last command is of an earlier start. One start of a job may have several commands.
bool has_earlier_start(const RunCommands& commands, const std::string& job_id) {
  const std::vector<JobCommand> job_commands = list_job_commands(commands, job_id);
  return !job_commands.empty() && job_commands.back().restart_count < parse_job_id(job_id).restart_count;
}

bool has_start_with_several_commands(const RunCommands& commands, const std::string& job_id) {
  const std::vector<JobCommand> job_commands = list_job_commands(commands, job_id);
  return std::ranges::adjacent_find(job_commands, {}, &JobCommand::restart_count) != job_commands.end();
}

/// It is empty without `--job-id`.
std::string get_command_key(const std::string& command_id) {
  return parse_job_command(command_id).value_or(JobCommand{}).key;
}

/// Whether the newest checkpoint is from an earlier start of this `--resume-from`, and not from another member of an
/// ensemble. Members whose code or earlier inputs differ have `--accept-changed-program`.
bool has_saved_own_branch(const JobProgress& progress, const RunOptions& options) {
  const std::string key = get_command_key(options.command_id);
  return get_command_key(progress.saved_command_id) == key && !progress.ambiguous_keys.contains(key) &&
         !(options.is_changed_program_accepted && (progress.has_several_commands || progress.has_finished));
}

std::string format_job_command(const RunOptions& options) {
  return parse_job_command(options.command_id).value().get_name();
}

/// The results of format_job_command() for the job's commands that have started a run, oldest first.
std::vector<std::string> read_recorded_commands(const RunOptions& options) {
  std::vector<std::string> lines;
  std::ifstream file(Path(options.run_directory) / job_commands_name);
  for (std::string line; std::getline(file, line);) {
    if (line.substr(0, line.rfind(' ')) == parse_job_id(options.job_id).job_name) lines.push_back(line);
  }
  return lines;
}

/// Whether an earlier start has run this command, and a later command of the job has overwritten its run. A command
/// whose arguments vary from start to start has no record, and continues the job's run.
bool is_overwritten_command(const JobProgress& progress, const RunOptions& options) {
  if (options.is_resume || progress.command_keys.contains(get_command_key(options.command_id))) return false;
  const std::vector<std::string> lines = read_recorded_commands(options);
  const std::string own_line = format_job_command(options);
  return std::ranges::count(lines, own_line) != 0 && (!progress.are_keys_truncated || lines.back() != own_line);
}

bool has_reported_checkpoint(const Path& run_directory) {
  const auto status = nlohmann::json::parse(std::ifstream(run_directory / "status.json"), nullptr, false);
  return status.is_object() && status.value("last_acknowledged_position", std::uint64_t{0}) != 0;
}

}  // namespace

void JobProgress::merge(const JobProgress& other) {
  started_nodes.insert(other.started_nodes.begin(), other.started_nodes.end());
  if (!has_saved && !other.run_id.empty()) run_id = other.run_id;
  if (other.saved_epoch > saved_epoch) {
    saved_epoch = other.saved_epoch;
    saved_command_id = other.saved_command_id;
    has_finished = false;
  }
  has_finished |= other.saved_epoch == saved_epoch && other.has_finished;
  command_keys.insert(other.command_keys.begin(), other.command_keys.end());
  ambiguous_keys.insert(other.ambiguous_keys.begin(), other.ambiguous_keys.end());
  are_keys_truncated |= other.are_keys_truncated;
  has_saved |= other.has_saved;
  has_several_commands |= other.has_several_commands;
  has_other_state |= other.has_other_state;
  has_run_files |= other.has_run_files;
}

std::string generate_command_id(const RunOptions& options) {
  std::string token = storage::generate_token(get_system_platform());
  if (options.job_id.empty()) return token;
  std::vector<std::string> words = options.command;
  words.push_back(options.resume_name);
  return fmt::format("{}:{:016x}-{}", options.job_id, cluster::hash_command(words, false), token);
}

bool is_requeued(const std::string& job_id) { return parse_job_id(job_id).restart_count != 0; }

JobProgress read_job_progress(const std::string& job_id, const Path& run_directory, const Path& checkpoint_directory) {
  JobProgress progress;
  if (!is_requeued(job_id)) return progress;
  Disk& disk = get_system_disk();
  const std::vector<NodeId> ids = list_node_directories(run_directory);
  progress.has_run_files =
      !ids.empty() || (exists(run_directory / lock_file_name) && !list_run_files(run_directory).empty());
  std::vector<storage::StoredState> states = storage::read_stored_states(disk, run_directory, ids);
  if (!checkpoint_directory.empty()) states.push_back(storage::read_shared_state(disk, checkpoint_directory));
  for (const storage::StoredState& state : states) {
    if (has_earlier_start(state.commands, job_id)) {
      progress.started_nodes.insert(state.node);
      progress.has_several_commands |= has_start_with_several_commands(state.commands, job_id);
      for (const JobCommand& command : list_job_commands(state.commands, job_id)) {
        if (is_key_ambiguous(state.commands, command)) progress.ambiguous_keys.insert(command.key);
      }
      if (!progress.has_saved) progress.run_id = state.run.run_id;
      if (!state.lineage || !has_earlier_start(state.lineage->commands, job_id)) continue;
      progress.has_saved = true;
      if (state.lineage->epoch >= progress.saved_epoch) {
        const std::optional<CommitRecord> record = decode_commit_record(state.record);
        progress.has_finished = (progress.has_finished && state.lineage->epoch == progress.saved_epoch) ||
                                (record && is_at_end(record->id.kind));
        progress.saved_epoch = state.lineage->epoch;
        progress.saved_command_id = state.lineage->commands.back().id;
      }
      progress.are_keys_truncated |= state.lineage->commands.size() == max_command_count;
      for (const RunCommand& command : state.lineage->commands)
        progress.command_keys.insert(get_command_key(command.id));
    } else {
      progress.has_other_state |= !state.run.run_id.empty();
    }
  }
  return progress;
}

void record_job_command(const RunOptions& options) {
  if (options.job_id.empty() || options.is_resume) return;
  const std::vector<std::string> lines = read_recorded_commands(options);
  if (!lines.empty() && lines.back() == format_job_command(options)) return;
  std::ofstream(Path(options.run_directory) / job_commands_name, std::ios::app) << format_job_command(options) << '\n';
}

void apply_job_progress(const JobProgress& progress, std::size_t node_count, RunOptions& options) {
  if (progress.has_saved) {
    if (!options.resume_name.empty() && !has_saved_own_branch(progress, options)) return;
    if (is_overwritten_command(progress, options)) return;
    options.is_resume = true;
    options.is_overwrite = options.may_start_over = false;
    options.resume_name.clear();
    options.resumed_run_id = progress.run_id;
  }
  if (options.is_resume) {
    // The checkpoint may be on other hosts than those of this command.
    options.may_start_over &=
        read_recorded_membership(options.run_directory).value_or(RecordedMembership{}).task_count == 0;
    return;
  }
  // An --overwrite that has reached only a minority is repeated.
  const bool has_started = 2 * progress.started_nodes.size() > node_count ||
                           (!progress.has_other_state &&
                            (!progress.started_nodes.empty() || (progress.has_run_files && !options.is_overwrite)));
  if (!has_started) return;
  options.is_resume = true;
  options.is_overwrite = false;
  options.resumed_run_id = progress.run_id;
  // A job that has lost most of its states after a checkpoint fails instead.
  options.may_start_over =
      2 * progress.started_nodes.size() > node_count || !has_reported_checkpoint(options.run_directory);
}

}  // namespace reprise::cli
