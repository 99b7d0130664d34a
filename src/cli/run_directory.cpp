#include "cli/run_directory.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "checkpoint/agent_state_file.hpp"
#include "checkpoint/stored_state.hpp"
#include "cli/mount_check.hpp"
#include "cli/remote_protocol.hpp"
#include "cli/usage_error.hpp"
#include "cluster/system/child_process.hpp"
#include "files/server/publication_log.hpp"
#include "output/temporary_directories.hpp"

namespace reprise::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* default_parent_directory = "reprise-runs";
/// A disk with more node directories is taken to be shared, so that each of them has its own node.
constexpr std::size_t max_unshared_directory_count = 16;

std::optional<NodeId> parse_node_directory_name(const std::string& name) {
  static const std::regex pattern(R"(node-(0|[1-9]\d{0,8}))");
  std::smatch match;
  return std::regex_match(name, match, pattern) ? std::optional<NodeId>(std::stoul(match[1])) : std::nullopt;
}

/// The values of N for which `run_directory` has an entry `node-N`, in ascending order.
std::vector<NodeId> list_node_names(const Path& run_directory) {
  std::vector<NodeId> ids;
  if (!exists(run_directory)) return ids;
  for (const auto& entry : fs::directory_iterator(run_directory)) {
    if (const auto id = parse_node_directory_name(entry.path().filename())) ids.push_back(*id);
  }
  std::ranges::sort(ids);
  return ids;
}

std::vector<Path> list_shared_files(const Path& shared_directory) {
  std::vector<Path> paths;
  for (const char* name :
       {storage::shared_state_directory_name, storage::pack_directory_name, files::journal_directory_name}) {
    if (exists(shared_directory / name)) paths.push_back(shared_directory / name);
  }
  return paths;
}

[[noreturn]] void throw_foreign_file_error(const Path& path) {
  throw std::invalid_argument(path.string() + " exists and does not belong to a run; use another directory");
}

/// Throws if `path` is or contains a directory of another user whose entries this process cannot remove.
void check_deletion_rights(const Path& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return;
  if (status.st_uid != geteuid() && access(path.c_str(), R_OK | W_OK | X_OK) != 0 && errno == EACCES) {
    throw std::invalid_argument(fmt::format(
        "--overwrite cannot delete {}, which belongs to another user; use another run directory", path.string()));
  }
  std::error_code error;
  for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    if (entry->is_directory(error)) check_deletion_rights(*entry);
  }
}

/// Throws unless the options allow `directory` to hold `run_files`.
void check_run_files(const RunOptions& options, const Path& directory, const std::vector<Path>& run_files) {
  if (run_files.empty() || options.is_resume) return;
  if (!exists(directory / lock_file_name) && list_node_directories(directory).empty())
    throw_foreign_file_error(run_files.front());
  if (options.is_overwrite) {
    std::ranges::for_each(run_files, check_deletion_rights);
    return;
  }
  if (is_directory_locked(directory, false)) lock_directory(directory);
  throw_earlier_run_error(directory);
}

bool has_separate_shared_directory(const RunOptions& options) {
  std::error_code error;
  return !options.checkpoint_directory.empty() &&
         !fs::equivalent(options.checkpoint_directory, options.run_directory, error);
}

/// Returns whether the run in the checkpoint directory differs from the last one in the directories of the nodes `ids`.
/// Throws if those hold its checkpoints.
bool has_other_run(const RunOptions& options, const std::vector<NodeId>& ids) {
  Disk& disk = get_system_disk();
  const RunIdentity run = storage::read_shared_state(disk, options.checkpoint_directory).run;
  const std::string& run_id = run.run_id;
  bool is_other_run = false;
  for (const NodeId id : run_id.empty() ? std::vector<NodeId>() : ids) {
    const Path directory = get_node_directory(options.run_directory, id);
    const storage::StoredState state = storage::read_stored_state(disk, directory);
    if (state.run.run_id.empty() || state.run.run_id == run_id) continue;
    is_other_run = true;
    if (state.record.empty() || run.has_overwritten(state.run.run_id) ||
        !exists(directory / storage::pack_directory_name))
      continue;
    throw std::invalid_argument(
        fmt::format("{} holds the checkpoints of run {}, but {} those of run {}; use another run directory",
                    directory.string(), state.run.run_id, options.checkpoint_directory, run_id));
  }
  return is_other_run;
}

void check_shared_checkpoints(const RunOptions& options) {
  if (options.is_resume && !options.checkpoint_directory.empty() &&
      !exists(Path(options.checkpoint_directory) / lock_file_name) &&
      list_shared_files(options.checkpoint_directory).empty())
    throw std::invalid_argument("cannot resume: " + options.checkpoint_directory + " holds no acknowledged checkpoint");
}

/// Throws if node `id` has the record of a checkpoint in the checkpoint directory, but finds nothing there.
void check_shared_directory_mounted(const RunOptions& options, NodeId id) {
  const Path directory = get_node_directory(options.run_directory, id);
  if (!list_shared_files(options.checkpoint_directory).empty() || exists(directory / storage::pack_directory_name) ||
      storage::read_stored_state(get_system_disk(), directory).record.empty())
    return;
  throw std::invalid_argument(
      fmt::format("{} has a commit record, but --checkpoint-directory {} holds no checkpoint on "
                  "this machine; mount its file system",
                  directory.string(), options.checkpoint_directory));
}

Path get_journal_parent_directory(const RunOptions& options) {
  const Path directory = options.checkpoint_directory.empty() ? options.run_directory : options.checkpoint_directory;
  return weakly_canonical(absolute(directory)) / files::journal_directory_name;
}

/// Throws if the journal in `directory` is another user's, or a copy by such a user, which has none of its files.
void check_journal_files(const Path& directory) {
  if (std::error_code error; !fs::is_empty(directory, error) && error != std::errc::permission_denied) return;
  throw std::invalid_argument(fmt::format(
      "cannot resume: {} is empty or unreadable, as in another user's case or a copy of it, and had the earlier "
      "versions of the run's files. Copy the case after its owner has run chmod -R g+rX on it, or pass "
      "--accept-changed-program to continue with the present files",
      directory.string()));
}

/// Throws if the outputs are a copy from before the checkpoint that `options` select. `ids` are local nodes.
void check_output_directories(const RunOptions& options, const std::vector<NodeId>& ids) {
  if (options.is_changed_program_accepted) return;
  const Path working_directory = fs::current_path();
  std::optional<std::string> path;
  try {
    auto states = storage::read_stored_states(get_system_disk(), options.run_directory, ids);
    if (!options.checkpoint_directory.empty())
      states.push_back(storage::read_shared_state(get_system_disk(), options.checkpoint_directory));
    const storage::StoredState state = storage::select_stored_state(states);
    const std::optional<CommitRecord> record = decode_commit_record(state.record);
    if (!record) return;
    const CheckpointId id = list_checkpoints(*record).at(find_checkpoint(*record, options.resume_name));
    const files::VersionJournal journal(get_journal_parent_directory(options), state.run.run_id, working_directory, {});
    check_journal_files(journal.find_output_directory().parent_path());
    path = files::find_omitted_output(journal, working_directory, {id.position, id.origin_epoch});
  } catch (const std::runtime_error&) {  // The agents see all disks, and report a conflict or an unknown name.
  }
  if (!path) return;
  throw std::invalid_argument(
      fmt::format("cannot resume: the checkpoint includes the output {}, but its directory is a copy that lacks this "
                  "version, as in a backup of a running case. Restore the output, pass --resume-from with an earlier "
                  "checkpoint, or pass --accept-changed-program to continue without it",
                  *path));
}

Path create_default_directory() {
  fs::create_directory(default_parent_directory);
  const std::string stem = fmt::format("{}/{:%Y%m%d-%H%M%S}", default_parent_directory, get_local_time());
  Path path = stem;
  for (int suffix = 2; !create_directory(path); ++suffix) path = fmt::format("{}-{}", stem, suffix);
  return path;
}

/// The status of a launcher's run is beside the directories of its nodes.
bool is_recorded_as_active(const Path& directory) {
  for (const Path& path : {directory / "status.json", directory / "../status.json"}) {
    const auto status = nlohmann::json::parse(std::ifstream(path), nullptr, false);
    if (status.is_object()) return !is_final_state(status.value("state", ""));
  }
  return false;
}

}  // namespace

void throw_earlier_run_error(const Path& directory) {
  throw std::invalid_argument(directory.string() +
                              " holds an earlier run; pass --resume to continue it or --overwrite to delete it");
}

bool is_final_state(std::string_view state) { return state == "finished" || state == "failed" || state == "stopped"; }

Path get_node_directory(const Path& run_directory, NodeId id) { return run_directory / fmt::format("node-{}", id); }

bool is_node_directory(const Path& directory) {
  const std::array names{storage::state_copy_names[0], storage::state_copy_names[1], lock_file_name,
                         storage::pack_directory_name, "program.log"};
  std::error_code error;
  return std::ranges::any_of(names, [&](const char* name) { return exists(directory / name, error) || error; }) ||
         (is_directory(directory, error) && fs::is_empty(directory, error));
}

std::vector<Path> list_run_files(const Path& run_directory) {
  std::vector<Path> paths;
  for (const NodeId id : list_node_directories(run_directory)) paths.push_back(get_node_directory(run_directory, id));
  std::vector<const char*> names{"diagnostics", "pinned-code", "published-outputs", files::journal_directory_name,
                                 storage::shared_state_directory_name};
  names.insert(names.end(), launcher_file_names.begin(), launcher_file_names.end());
  for (const char* name : names) {
    if (exists(symlink_status(run_directory / name))) paths.push_back(run_directory / name);
  }
  return paths;
}

std::vector<NodeId> list_node_directories(const Path& run_directory) {
  std::vector<NodeId> ids = list_node_names(run_directory);
  std::erase_if(ids, [&](NodeId id) { return !is_node_directory(get_node_directory(run_directory, id)); });
  return ids;
}

std::vector<std::string> list_extra_directories(const Path& run_directory, NodeId id, std::size_t node_count,
                                                bool may_have_moved) {
  const std::vector<NodeId> ids = list_node_names(run_directory);
  std::vector<std::string> directories;
  for (const NodeId other : ids) {
    if (other >= node_count || (other != id && may_have_moved && ids.size() <= max_unshared_directory_count))
      directories.push_back(absolute(get_node_directory(run_directory, other)));
  }
  return directories;
}

std::vector<std::string> read_recorded_hosts(const Path& status_directory) {
  const auto status = nlohmann::json::parse(std::ifstream(status_directory / "status.json"), nullptr, false);
  if (!status.is_object()) return {};
  return status.value("previous_hosts", status.value("hosts", std::vector<std::string>()));
}

void remove_temporary_outputs(const Path& run_directory) {
  for (const NodeId id : list_node_directories(run_directory)) {
    const Path directory = get_node_directory(run_directory, id);
    if (!is_directory_locked(directory)) output::remove_listed_directories(get_system_disk(), directory);
  }
}

Path get_diagnostics_path(const Path& run_directory, const std::string& name, std::uint32_t node_index) {
  return run_directory / "diagnostics" / Path(name).filename() / std::to_string(node_index);
}

bool is_directory_locked(const Path& directory, bool should_read_status) {
  const std::optional<bool> is_locked = query_directory_lock(directory);
  return is_locked ? *is_locked : should_read_status && is_recorded_as_active(directory);
}

void check_node_locks(const Path& run_directory, bool should_wait) {
  Clock& clock = get_system_clock();
  const Duration deadline = clock.get_time() + (should_wait ? launcher_timeout * 5 / 4 : Duration::zero());
  for (const NodeId id : list_node_names(run_directory)) {
    const Path directory = get_node_directory(run_directory, id);
    while (is_directory_locked(directory, false)) {
      if (clock.get_time() >= deadline)
        throw std::invalid_argument(directory.string() + " is in use by a run that is still active");
      clock.sleep_for(std::chrono::milliseconds(100));
    }
  }
}

void separate_hard_links(const Path& directory) {
  for (const char* name : {"printed-lines", "reprise.log", "stdout", "program.log", "etcd.log", "delivered-outputs",
                           storage::state_copy_names[0], storage::state_copy_names[1]}) {
    const Path path = directory / name;
    if (std::error_code error; hard_link_count(path, error) <= 1 || error) continue;
    const std::uint32_t mode = get_system_disk().get_status(path).mode;
    write_file_atomically(get_system_disk(), path, read_file(get_system_disk(), path), OpenMode::replace_private);
    get_system_disk().set_mode(path, mode);
  }
}

std::vector<DirectoryLock> prepare_run_directory(RunOptions& options, bool is_complete) {
  check_network_mount(options.checkpoint_directory);
  if (options.is_resume && options.checkpoint_directory.empty()) {
    if (options.run_directory.empty()) throw UsageError("--resume requires --run-directory");
    if (is_complete && list_run_files(options.run_directory).empty())
      throw std::invalid_argument("cannot resume: " + options.run_directory + " holds no acknowledged checkpoint");
  }
  check_shared_checkpoints(options);
  if (!options.run_directory.empty() && (options.is_resume || options.is_overwrite)) {
    std::vector<Path> directories{options.run_directory, options.checkpoint_directory};
    for (const NodeId id : list_node_names(options.run_directory))
      directories.push_back(get_node_directory(options.run_directory, id));
    remove_abandoned_locks(directories);
  }
  if (!options.checkpoint_directory.empty())
    check_run_files(options, options.checkpoint_directory, list_shared_files(options.checkpoint_directory));
  if (options.run_directory.empty()) options.run_directory = create_default_directory();
  const Path run_directory = options.run_directory;
  check_run_files(options, run_directory, list_run_files(run_directory));
  for (const NodeId id :
       exists(run_directory / lock_file_name) ? std::vector<NodeId>() : list_node_names(run_directory)) {
    const Path directory = get_node_directory(run_directory, id);
    if (!options.is_resume && !is_node_directory(directory)) throw_foreign_file_error(directory);
  }

  std::vector<DirectoryLock> locks;
  locks.push_back(lock_directory(run_directory));
  if (has_separate_shared_directory(options)) locks.push_back(lock_directory(options.checkpoint_directory));
  check_node_locks(run_directory, options.is_resume);
  const std::vector<NodeId> ids = list_node_directories(run_directory);
  if (options.is_resume && !options.checkpoint_directory.empty() && has_other_run(options, ids)) {
    for (const char* name : {"status.json", "printed-lines"}) remove(run_directory / name);
  }
  if (options.is_resume) {
    storage::read_stored_states(get_system_disk(), run_directory, ids);  // Throws if the record may be unreadable.
    check_output_directories(options, ids);
  }
  separate_hard_links(run_directory);
  for (const NodeId id : options.is_resume ? ids : std::vector<NodeId>()) {
    const Path directory = get_node_directory(run_directory, id);
    separate_hard_links(directory);
    remove(directory / "status.json");  // That of `reprise node` would hide the launcher's.
  }
  return locks;
}

std::vector<DirectoryLock> prepare_node_directory(const RunOptions& options, NodeId id) {
  check_network_mount(options.checkpoint_directory);
  const Path directory = get_node_directory(options.run_directory, id);
  if (options.is_overwrite && exists(directory) && !is_node_directory(directory)) throw_foreign_file_error(directory);
  if (options.is_overwrite) check_deletion_rights(directory);
  if (!options.is_overwrite && !options.checkpoint_directory.empty()) check_shared_directory_mounted(options, id);
  std::vector<DirectoryLock> locks;
  remove_abandoned_locks({options.run_directory, options.checkpoint_directory, directory}, true);
  // A live node would hold the lock of its own directory too, so these two are those of a failed host.
  const bool has_abandoned_locks = has_node_lock(options.run_directory, id);
  if (!has_abandoned_locks) locks.push_back(lock_directory(options.run_directory, id));
  locks.push_back(lock_directory(directory));
  // Two runs in one shared directory would delete each other's checkpoints.
  if (has_separate_shared_directory(options) &&
      !(has_abandoned_locks && has_node_lock(options.checkpoint_directory, id)))
    locks.push_back(lock_directory(options.checkpoint_directory, id));
  if (!options.is_overwrite && !options.checkpoint_directory.empty()) has_other_run(options, {id});
  if (options.is_resume) check_output_directories(options, {id});
  separate_hard_links(directory);
  return locks;
}

std::tm get_local_time() {
  const std::time_t now = std::time(nullptr);
  std::tm local_time{};
  localtime_r(&now, &local_time);
  return local_time;
}

void replace_file(const Path& path, std::string_view content) {
  const Path temporary_path = path.parent_path() / fmt::format(".{}.{}.tmp", path.filename().string(), getpid());
  write_file(get_system_disk(), temporary_path, content);
  fs::rename(temporary_path, path);
}

}  // namespace reprise::cli
