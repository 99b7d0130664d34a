#include "cli/batch_job.hpp"

#include <algorithm>
#include <fstream>

#include "checkpoint/stored_state.hpp"
#include "checkpoint/temporary_files.hpp"
#include "cli/run_directory.hpp"

namespace reprise::cli {
namespace {

/// Splits `text` at its last colon.
std::pair<std::string, std::string> split_suffix(const std::string& text) {
  const std::size_t separator = text.rfind(':');
  if (separator == std::string::npos) return {};
  return {text.substr(0, separator), text.substr(separator + 1)};
}

std::uint64_t parse_restart_count(const std::string& job_id) {
  return std::strtoull(split_suffix(job_id).second.c_str(), nullptr, 10);
}

/// Whether the job's last command is of an earlier start. One start of a job may have several commands.
bool has_earlier_start(const RunCommands& commands, const std::string& job_id) {
  bool is_earlier = false;
  for (const RunCommand& command : commands) {
    const std::string other_id = split_suffix(command.id).first;
    if (split_suffix(other_id).first == split_suffix(job_id).first)
      is_earlier = parse_restart_count(other_id) < parse_restart_count(job_id);
  }
  return is_earlier;
}

bool has_reported_checkpoint(const Path& run_directory) {
  const auto status = nlohmann::json::parse(std::ifstream(run_directory / "status.json"), nullptr, false);
  return status.is_object() && status.value("last_acknowledged_position", std::uint64_t{0}) != 0;
}

}  // namespace

void JobProgress::merge(const JobProgress& other) {
  started_nodes.insert(other.started_nodes.begin(), other.started_nodes.end());
  if (!has_saved && !other.run_id.empty()) run_id = other.run_id;
  has_saved |= other.has_saved;
  has_other_state |= other.has_other_state;
  has_run_files |= other.has_run_files;
}

std::string generate_command_id(const std::string& job_id) {
  return (job_id.empty() ? "" : job_id + ':') + storage::generate_token(get_system_platform());
}

bool is_requeued(const std::string& job_id) { return parse_restart_count(job_id) != 0; }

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
      if (!progress.has_saved) progress.run_id = state.run.run_id;
      progress.has_saved |= state.lineage && has_earlier_start(state.lineage->commands, job_id);
    } else {
      progress.has_other_state |= !state.run.run_id.empty();
    }
  }
  return progress;
}

void apply_job_progress(const JobProgress& progress, std::size_t node_count, RunOptions& options) {
  if (progress.has_saved) {
    options.is_resume = true;
    options.is_overwrite = options.may_start_over = false;
    options.resume_name.clear();
    options.resumed_run_id = progress.run_id;
  }
  if (options.is_resume) return;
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
