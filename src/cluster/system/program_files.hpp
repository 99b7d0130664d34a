#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "cluster/agent_config.hpp"
#include "files/server/epoch_tree.hpp"
#include "supervision/agent_link.hpp"

namespace reprise::files {
class FileServer;
class WriterNotes;
}  // namespace reprise::files

namespace reprise::cluster {

struct Outcome;

/// Connects the FileServer of one program with the messages between the program and its agent. Thread-safe.
class ProgramFiles {
 public:
  ProgramFiles(const AgentConfig& agent, const ProgramConfig& config, files::WriterNotes& writer_notes);
  ~ProgramFiles();

  /// NAME=VALUE, for the environment of the program.
  std::vector<std::string> get_variables();
  /// After an error, this calls `add_message` as if the program had sent one, and kills the program. See
  /// FileServer::PendingTextCheck.
  void start_serving(pid_t program_pid, std::function<void(ProgramMessage)> add_message,
                     std::function<bool()> has_pending_text);
  /// Call this once the program has ended.
  void stop_serving();

  void observe_config(const ProgramConfig& config);
  void observe_command(const ProgramCommand& command);
  /// Returns false if the agent must not receive `message`.
  [[nodiscard]] bool observe_message(const ProgramMessage& message);

 private:
  const std::string node_directory_;
  const bool has_other_disks_;  ///< The run has nodes that may not share the disk of `node_directory_`.
  std::atomic<bool> can_reject_checkpoint_ = false;
  std::mutex mutex_;
  std::vector<files::CheckpointKey> kept_checkpoints_;  ///< Of the commit record that is not acknowledged yet.
  bool has_failed_sync_ = false;
  std::shared_ptr<files::FileServer> server_;
};

/// The last epoch in which the run of `agent` has changed files outside tasks, or 0.
std::uint64_t read_journal_epoch(const AgentConfig& agent);

/// See Host::find_other_branch_output().
std::string find_other_branch_output(const AgentConfig& agent, const std::string& run_id,
                                     const std::vector<BranchFork>& forks);

// An agent calls these at its start and at its end.
/// Returns whether it has linked the journal of file versions, which no live run was using then.
bool prepare_program_files(const AgentConfig& agent);
/// Returns messages for the user. Throws Error.
std::vector<std::string> finish_program_files(const AgentConfig& agent, const Outcome& outcome);
void clean_up_program_files(const AgentConfig& agent, bool should_unlink_journal);

}  // namespace reprise::cluster
