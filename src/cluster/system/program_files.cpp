#include "cluster/system/program_files.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <csignal>

#include "checkpoint/disk_probe.hpp"
#include "cluster/messages.hpp"
#include "cluster/state_file.hpp"
#include "files/server/file_backups.hpp"
#include "files/server/file_server.hpp"
#include "files/server/local_file_system.hpp"
#include "files/server/publication_log.hpp"
#include "identity/pinned_code.hpp"

namespace reprise::cluster {
namespace {

namespace fs = std::filesystem;

constexpr NodeId max_explaining_node_count = 2;
constexpr const char* input_log_directory_name = "read-inputs";

const std::int64_t agent_start_time = files::get_file_time();
/// Set before the first program starts.
std::shared_ptr<const files::InputLog::Snapshot> start_snapshot;

/// The server of the agent's last program that has executed tasks, or else of any that has ended.
std::shared_ptr<files::FileServer> final_server;
std::mutex final_server_mutex;

Path get_node_directory(const AgentConfig& agent) { return weakly_canonical(absolute(Path(agent.directory))); }
Path get_private_parent_directory(const AgentConfig& agent) {
  return get_node_directory(agent) / private_files_directory_name;
}
Path get_backup_directory(const AgentConfig& agent) { return get_node_directory(agent) / "replaced-files"; }

Path get_journal_parent_directory(const AgentConfig& agent) {
  return (agent.shared_directory.empty() ? get_node_directory(agent).parent_path()
                                         : weakly_canonical(absolute(Path(agent.shared_directory)))) /
         files::journal_directory_name;
}

std::vector<std::string> list_direct_paths() {
  const char* user_paths = std::getenv(files::direct_paths_variable);
  std::vector<std::string> paths = absl::StrSplit(user_paths != nullptr ? user_paths : "", ':', absl::SkipEmpty());
  // Libraries keep caches and settings there, which differ between machines and change between invocations.
  if (const char* home = std::getenv("HOME"))
    paths.insert(paths.end(), {Path(home) / ".cache", Path(home) / ".config"});
  for (std::string& path : paths) {
    std::error_code ignored;
    path = weakly_canonical(fs::absolute(path), ignored);
    if (path.ends_with('/')) path.pop_back();
  }
  return paths;
}

files::InputLog::Options create_input_log_options(const AgentConfig& agent, const ProgramConfig& config) {
  const Path node_directory = get_node_directory(agent);
  const Path relative_path = Path(input_log_directory_name) / fmt::format("{:016x}", config.invocation_id);
  files::InputLog::Options options{node_directory / relative_path,
                                   {node_directory / relative_path},
                                   config.invocation_id,
                                   agent_start_time,
                                   config.first_epoch,
                                   start_snapshot};
  for (NodeId id = 0; agent.is_local && id < agent.get_node_count(); ++id) {
    if (id != agent.id)
      options.readable_directories.push_back(node_directory.parent_path() / fmt::format("node-{}", id) / relative_path);
  }
  return options;
}

files::ViewOptions create_view_options(const AgentConfig& agent, const ProgramConfig& config,
                                       files::WriterNotes& writer_notes) {
  static std::atomic<std::uint64_t> program_count = 0;
  return {fs::current_path(),
          get_node_directory(agent).parent_path(),
          get_journal_parent_directory(agent),
          get_private_parent_directory(agent) / std::to_string(++program_count),
          get_backup_directory(agent),
          config.history_id,
          list_direct_paths(),
          agent.is_local ? nullptr : &writer_notes,
          !agent.is_local && agent.output_location == OutputLocation::local,
          config.pin_directory,
          create_input_log_options(agent, config),
          config.invocation_id,
          agent.command_hash,
          config.has_resume_name || agent.is_changed_program_accepted,
          agent.standard_output_path};
}

}  // namespace

ProgramFiles::ProgramFiles(const AgentConfig& agent, const ProgramConfig& config, files::WriterNotes& writer_notes)
    : node_directory_(agent.directory),
      has_other_disks_(!agent.is_local && agent.get_node_count() > 1),
      server_(std::make_shared<files::FileServer>(create_view_options(agent, config, writer_notes))) {
  observe_config(config);
}

ProgramFiles::~ProgramFiles() = default;

std::vector<std::string> ProgramFiles::get_variables() {
  const Path directory = fs::read_symlink("/proc/self/exe").parent_path();
  const Path installed_directory = (directory / REPRISE_RELATIVE_LIBRARY_DIRECTORY).lexically_normal();
  const bool is_installed = exists(installed_directory / files::preload_library_name);
  return server_->get_variables(is_installed ? installed_directory : directory.parent_path() / "lib");
}

void ProgramFiles::start_serving(pid_t program_pid, std::function<void(ProgramMessage)> add_message,
                                 std::function<bool()> has_pending_text) {
  const auto end_program = [program_pid, add_message = std::move(add_message)](ProgramMessage message) {
    add_message(std::move(message));
    kill(-program_pid, SIGKILL);
  };
  const auto check_disk = [this, end_program] {
    const auto message = storage::find_disk_failure(get_system_disk(), node_directory_);
    if (message) end_program(StorageStatus{*message});  // The agent leaves the run when it cannot save the next epoch.
    return message.has_value();
  };
  const auto handle_failure = [this, end_program, check_disk](const files::FileServer::Failure& failure) {
    if (failure.is_output_conflict || failure.is_launch_conflict || failure.is_worker_conflict)
      return end_program(OutputConflict{failure.message, failure.is_launch_conflict, failure.is_worker_conflict});
    if (failure.needs_restart) return end_program(LogText{failure.message, true});  // The signal ends the epoch.
    if (check_disk()) return;
    if (failure.is_node_disk_full && has_other_disks_) return end_program(FullDisk{failure.message});
    if (failure.position && can_reject_checkpoint_)
      return end_program(CheckpointMismatch{"cannot resume, because " + failure.message, *failure.position, 0});
    end_program(ProgramFailure{failure.message});
  };
  server_->start_serving(program_pid, handle_failure, check_disk, std::move(has_pending_text));
}

void ProgramFiles::stop_serving() {
  server_->stop_serving();
  const std::scoped_lock lock(final_server_mutex);
  const files::ViewRole& role = server_->get_final_role();
  if (!final_server || (role.is_executing && role.epoch >= final_server->get_final_role().epoch))
    final_server = server_;
}

void ProgramFiles::observe_config(const ProgramConfig& config) {
  const auto record = decode_commit_record(config.resume_record);
  can_reject_checkpoint_ = config.can_reject_checkpoint;
  server_->set_role(
      {config.epoch, config.options.node_index == 0 && !config.is_follower, !record && !config.is_follower,
       record ? record->id.position : 0, config.is_changed_program_accepted, config.options.is_sequential,
       config.options.are_outputs_synchronous, config.options.is_sequential || config.options.are_launches_synchronous,
       record ? record->id.origin_epoch : 0, config.options.is_sequential || config.options.worker_count == 1,
       config.is_follower});
}

void ProgramFiles::observe_command(const ProgramCommand& command) {
  const std::scoped_lock lock(mutex_);
  if (!kept_checkpoints_.empty() && command.acknowledged_position == kept_checkpoints_.front().position)
    server_->release_versions(std::exchange(kept_checkpoints_, {}));
}

bool ProgramFiles::observe_message(const ProgramMessage& message) {
  const auto* request = std::get_if<CommitRequest>(&message);
  if (request == nullptr) return true;
  const bool is_synced = server_->sync_journal();
  const std::scoped_lock lock(mutex_);
  // A later fsync may succeed although the data are lost.
  has_failed_sync_ |= !is_synced;
  if (has_failed_sync_) return false;
  kept_checkpoints_.clear();
  for (const CheckpointId& id : list_checkpoints(decode_commit_record(request->record).value()))
    kept_checkpoints_.push_back({id.position, id.origin_epoch});
  return true;
}

std::uint64_t read_journal_epoch(const AgentConfig& agent) {
  std::error_code ignored;
  const files::VersionJournal journal(get_journal_parent_directory(agent),
                                      load_state(get_system_disk(), agent).history.run_id, fs::current_path(ignored),
                                      {});
  return journal.read_last_epoch();
}

std::string find_other_branch_output(const AgentConfig& agent, const std::string& run_id,
                                     const std::vector<BranchFork>& forks) {
  const Path working_directory = fs::current_path();
  const files::VersionJournal journal(get_journal_parent_directory(agent), run_id, working_directory, {});
  const auto is_of_other_branch = [&](files::CheckpointKey task) {
    return !is_descendant({.position = UINT64_MAX, .origin_epoch = UINT64_MAX},
                          {.position = task.position + 1, .origin_epoch = task.epoch}, forks);
  };
  return files::find_present_output(journal, working_directory, is_of_other_branch).value_or("");
}

bool prepare_program_files(const AgentConfig& agent) {
  if (!agent.is_local) {
    std::error_code ignored;
    Path directory = get_journal_parent_directory(agent);
    while (!exists(directory, ignored) && directory.has_relative_path()) directory = directory.parent_path();
    if (files::is_on_local_file_system(directory))
      start_snapshot = std::make_shared<files::InputLog::Snapshot>(files::create_start_snapshot(fs::current_path()));
  }
  std::error_code ignored;
  remove_all(get_private_parent_directory(agent), ignored);
  return files::link_journals(get_journal_parent_directory(agent), fs::current_path(ignored));
}

std::vector<std::string> finish_program_files(const AgentConfig& agent, const Outcome& outcome) {
  const std::scoped_lock lock(final_server_mutex);
  if (final_server && outcome.epoch != 0) final_server->finish_run(outcome.epoch, outcome.exit_status == 0);
  std::error_code ignored;
  if (!outcome.is_unconfirmed) remove_all(get_node_directory(agent) / input_log_directory_name, ignored);
  std::vector messages{files::prune_backups(get_backup_directory(agent), fs::current_path(ignored))};
  if (const std::string path = final_server ? final_server->get_uncertain_path() : "";
      !path.empty() && agent.id < max_explaining_node_count &&
      outcome.message.find("the program diverged") != std::string::npos) {
    messages.push_back(fmt::format(
        "node {} may have seen {} differently from rank 0, whose working directory it does not share", agent.id, path));
  }
  std::erase(messages, "");
  return messages;
}

void clean_up_program_files(const AgentConfig& agent, bool should_unlink_journal) {
  std::error_code ignored;
  remove_all(get_private_parent_directory(agent), ignored);
  if (should_unlink_journal) files::unlink_journals(get_journal_parent_directory(agent), fs::current_path(ignored));
}

}  // namespace reprise::cluster
