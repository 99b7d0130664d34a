// A batch system starts a job again with the same command. The states of the nodes tell what is left of that command.
#pragma once

#include <set>

#include "cli/run_options.hpp"
#include "encoding/serialization.hpp"

namespace reprise::cli {

/// What the earlier starts of the job with one `--job-id` have left in the states of nodes.
struct JobProgress {
  std::set<NodeId> started_nodes;  ///< They have been in an epoch of the job.
  bool has_saved = false;          ///< The job has saved a checkpoint.
  bool has_other_state = false;    ///< A node has a state that precedes the job.
  bool has_run_files = false;
  bool has_several_commands = false;     ///< In one start.
  std::string run_id;                    ///< Of the states in `started_nodes`.
  std::uint64_t saved_epoch = 0;         ///< Of the newest record with a checkpoint of the job.
  bool has_finished = false;             ///< That record's checkpoint is at the end of its program.
  std::string saved_command_id;          ///< Of the command that has saved that record.
  std::set<std::string> command_keys;    ///< Of the commands that have led to the records with a checkpoint of the job.
  bool are_keys_truncated = false;       ///< A record has `max_command_count` commands, and may lack earlier ones.
  std::set<std::string> ambiguous_keys;  ///< See is_key_ambiguous().

  void merge(const JobProgress& other);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobProgress, started_nodes, has_saved, has_other_state, has_run_files, run_id,
                                   saved_epoch, saved_command_id, has_several_commands, has_finished, command_keys,
                                   are_keys_truncated, ambiguous_keys)

/// A new value of AgentConfig::command_id. With `options.job_id`, it includes a hash of the command.
std::string generate_command_id(const RunOptions& options);

/// `job_id` is NAME:RESTART_COUNT, or empty.
bool is_requeued(const std::string& job_id);

/// Reads the states that this machine sees. Returns no progress unless the job is requeued.
JobProgress read_job_progress(const std::string& job_id, const Path& run_directory, const Path& checkpoint_directory);

/// Notes in the run directory, which must exist, that this command of the job starts a run. `--overwrite` keeps that.
void record_job_command(const RunOptions& options);

/// Replaces the options that `progress` shows to be carried out by those that continue the run of `node_count` nodes.
void apply_job_progress(const JobProgress& progress, std::size_t node_count, RunOptions& options);

}  // namespace reprise::cli
