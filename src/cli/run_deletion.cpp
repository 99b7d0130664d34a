#include "cli/run_deletion.hpp"

#include <algorithm>
#include <fstream>

#include "checkpoint/agent_state_file.hpp"
#include "checkpoint/pack_file.hpp"
#include "checkpoint/release_marker.hpp"
#include "checkpoint/stored_state.hpp"
#include "checkpoint/temporary_files.hpp"
#include "cli/collected_files.hpp"
#include "cli/node_join.hpp"
#include "cli/recorded_membership.hpp"
#include "cli/run_directory.hpp"
#include "files/server/version_journal.hpp"
#include "output/temporary_directories.hpp"
#include "reprise/error.hpp"

namespace reprise::cli {
namespace {

namespace fs = std::filesystem;

std::vector<Path> list_paths(const Path& directory) {
  if (!is_directory(directory)) return {};
  return {fs::directory_iterator(directory), fs::directory_iterator()};
}

/// Moves `path` into `trash_directory`, or deletes it if that is impossible, as on a full disk.
void discard_path(const Path& path, const Path& trash_directory) {
  std::error_code error;
  create_directory(trash_directory, error);
  rename(path, trash_directory / storage::generate_token(get_system_platform()), error);
  if (error && error != std::errc::no_such_file_or_directory) remove_all(path);
}

/// The user may keep files of their own in a directory called `checkpoints`.
void discard_shared_checkpoints(const Path& shared_directory) {
  const Path trash_directory = shared_directory / trash_directory_name;
  // A run without its record is gone as a whole, even if this process is killed next.
  discard_path(shared_directory / storage::shared_state_directory_name, trash_directory);
  get_system_disk().sync_directory(shared_directory);
  files::remove_journals(shared_directory / files::journal_directory_name);
  const Path pack_directory = shared_directory / storage::pack_directory_name;
  std::vector<Path> paths = list_paths(pack_directory);
  const std::size_t other_count = std::erase_if(paths, [](const Path& path) {
    return !storage::parse_pack_file_name(path.filename()) && !storage::is_release_marker_name(path.filename());
  });
  if (other_count == 0 && !is_symlink(pack_directory)) return discard_path(pack_directory, trash_directory);
  for (const Path& path : paths) remove(path);
}

/// Removes what commands write at the top of the run directory. The user may have files of these names too.
void remove_reports(const Path& run_directory, bool should_remove_diagnostics) {
  for (const std::string_view name : launcher_file_names) {
    const Path path = run_directory / name;
    std::error_code error;
    if (name != "status.json" || fs::is_empty(path, error) ||
        nlohmann::json::parse(std::ifstream(path), nullptr, false).contains("etcd_nodes"))
      remove(path);
  }
  remove(run_directory / cluster::collected_files_name);
  if (!should_remove_diagnostics) return;
  Disk& disk = get_system_disk();
  const Path diagnostics_directory = run_directory / "diagnostics";
  for (const Path& directory : list_paths(diagnostics_directory)) {
    if (directory.filename() == "timeline.json") remove(directory);
    const std::vector<Path> paths = list_paths(directory);
    for (const Path& path : paths) {
      const std::string name = path.filename();
      if (name.find_first_not_of("0123456789") == std::string::npos && is_regular_file(path)) remove(path);
    }
    if (!paths.empty()) disk.remove_empty_directory(directory);
  }
  disk.remove_empty_directory(diagnostics_directory);
}

/// An unreadable state must not prevent its deletion.
storage::StoredState read_state(const Path& node_directory) try {
  return storage::read_stored_state(get_system_disk(), node_directory);
} catch (const Error&) {
  return {};
}

/// Whether one of `agent.extra_directories` is left over from an overwritten run.
bool is_overwritten(const cluster::AgentConfig& agent, const cluster::RunHistory& run, const Path& directory) {
  const storage::StoredState state = read_state(directory);
  // Some file systems show a lock only on the machine that holds it.
  const bool is_joining = state.promised_epoch > state.last_epoch && state.promised_epoch >= run.first_epoch;
  if (is_joining || state.run.run_id == run.run_id) return false;
  return (agent.is_overwrite || run.has_overwritten(state.run.run_id)) && is_node_directory(directory) &&
         !is_directory_locked(directory, false);
}

}  // namespace

void delete_earlier_run(RunOptions& options) {
  const Path run_directory = options.run_directory;
  std::vector<std::string> run_ids = read_recorded_membership(run_directory).value_or(RecordedMembership{}).run_ids;
  for (const NodeId id : list_node_directories(run_directory))
    run_ids.insert(run_ids.begin(), read_state(get_node_directory(run_directory, id)).run.run_id);
  for (const std::string& run_id : run_ids) {
    if (!run_id.empty() && std::ranges::count(options.overwritten_run_ids, run_id) == 0)
      options.overwritten_run_ids.push_back(run_id);
  }
  remove_temporary_outputs(run_directory);
  for (const Path& directory : {Path(options.checkpoint_directory), run_directory}) {
    if (directory.empty() ||
        (directory != options.checkpoint_directory && !exists(directory / storage::shared_state_directory_name)))
      continue;
    discard_shared_checkpoints(directory);
    remove_all(directory / trash_directory_name);
  }
  files::remove_journals(run_directory / files::journal_directory_name);
  remove_reports(run_directory, true);
  for (const Path& path : list_run_files(run_directory)) {
    if (path.filename() != "diagnostics" && path.filename() != "status.json") remove_all(path);
  }
}

std::vector<Path> discard_earlier_run(const cluster::AgentConfig& agent, const cluster::RunHistory& run,
                                      bool is_first) {
  Disk& disk = get_system_disk();
  const Path node_directory = agent.directory;
  const Path run_directory = node_directory.parent_path();
  create_directories(disk, node_directory);
  std::vector<Path> trash_directories{node_directory / trash_directory_name};
  if (is_first && !agent.shared_directory.empty()) {
    discard_shared_checkpoints(agent.shared_directory);
    trash_directories.push_back(Path(agent.shared_directory) / trash_directory_name);
  }
  // Without an earlier run, files of these names are the user's.
  if (!agent.has_launcher && !run.overwritten_run_ids.empty()) {
    remove_reports(run_directory, is_first);
    if (is_first) files::remove_journals(run_directory / files::journal_directory_name);
  }
  for (const Path directory : agent.extra_directories) {
    if (!is_overwritten(agent, run, directory)) continue;
    output::remove_listed_directories(disk, directory);
    discard_path(directory, trash_directories[0]);
  }
  output::remove_listed_directories(disk, node_directory);
  for (const Path& path : list_paths(node_directory)) {
    const std::string name = path.filename();
    // The agent and its recorder already use these.
    const bool is_in_use = name == lock_file_name || name.find("status.json") != std::string::npos || name == "tls" ||
                           name == host_list_file_name || name == trash_directory_name ||
                           std::ranges::count(storage::state_copy_names, name) != 0;
    if (!is_in_use) discard_path(path, trash_directories[0]);
  }
  disk.sync_directory(node_directory);
  return trash_directories;
}

}  // namespace reprise::cli
