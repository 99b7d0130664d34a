#include "cluster/system/program_files.hpp"

#include <absl/strings/str_split.h>

#include <csignal>

#include "files/server/file_server.hpp"

namespace reprise::cluster {
namespace {

namespace fs = std::filesystem;

Path get_node_directory(const AgentConfig& agent) { return weakly_canonical(absolute(Path(agent.directory))); }
Path get_private_parent_directory(const AgentConfig& agent) { return get_node_directory(agent) / "private-files"; }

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

files::ViewOptions create_view_options(const AgentConfig& agent, const ProgramConfig& config) {
  static std::atomic<std::uint64_t> program_count = 0;
  return {fs::current_path(),
          get_node_directory(agent).parent_path(),
          get_journal_parent_directory(agent),
          get_private_parent_directory(agent) / std::to_string(++program_count),
          config.history_id,
          list_direct_paths()};
}

}  // namespace

ProgramFiles::ProgramFiles(const AgentConfig& agent, const ProgramConfig& config)
    : server_(std::make_unique<files::FileServer>(create_view_options(agent, config))) {
  observe_config(config);
}

ProgramFiles::~ProgramFiles() = default;

std::vector<std::string> ProgramFiles::get_variables() {
  const Path directory = fs::read_symlink("/proc/self/exe").parent_path();
  const Path installed_directory = (directory / REPRISE_RELATIVE_LIBRARY_DIRECTORY).lexically_normal();
  const bool is_installed = exists(installed_directory / files::preload_library_name);
  return server_->get_variables(is_installed ? installed_directory : directory.parent_path() / "lib");
}

void ProgramFiles::start_serving(pid_t program_pid, std::function<void(ProgramMessage)> add_message) {
  server_->start_serving(program_pid, [=, this, add_message = std::move(add_message)](
                                          const std::string& message, std::optional<std::uint64_t> position) {
    if (position && can_reject_checkpoint_) {
      add_message(CheckpointMismatch{"cannot resume, because " + message, *position, 0});
    } else {
      add_message(ProgramFailure{message});
    }
    kill(-program_pid, SIGKILL);
  });
}

void ProgramFiles::stop_serving() { server_->stop_serving(); }

void ProgramFiles::observe_config(const ProgramConfig& config) {
  const auto record = decode_commit_record(config.resume_record);
  can_reject_checkpoint_ = config.can_reject_checkpoint;
  server_->set_role({config.epoch, config.options.node_index == 0 && !config.is_follower,
                     !record && !config.is_follower, record ? record->id.position : 0,
                     config.is_changed_program_accepted, config.options.is_sequential});
}

void ProgramFiles::observe_command(const ProgramCommand& command) {
  const std::scoped_lock lock(mutex_);
  if (!kept_positions_.empty() && command.acknowledged_position == kept_positions_.front())
    server_->release_versions(std::exchange(kept_positions_, {}));
}

void ProgramFiles::observe_message(const ProgramMessage& message) {
  const auto* request = std::get_if<CommitRequest>(&message);
  if (request == nullptr) return;
  server_->sync_journal();
  const std::scoped_lock lock(mutex_);
  kept_positions_.clear();
  for (const CheckpointId& id : list_checkpoints(decode_commit_record(request->record).value()))
    kept_positions_.push_back(id.position);
}

void prepare_program_files(const AgentConfig& agent) {
  std::error_code ignored;
  remove_all(get_private_parent_directory(agent), ignored);
  files::link_journals(get_journal_parent_directory(agent), fs::current_path(ignored));
}

void clean_up_program_files(const AgentConfig& agent) {
  std::error_code ignored;
  remove_all(get_private_parent_directory(agent), ignored);
  files::unlink_journals(get_journal_parent_directory(agent), fs::current_path(ignored));
}

}  // namespace reprise::cluster
