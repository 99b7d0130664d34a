#include "cli/run_directory.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "cluster/system/child_process.hpp"
#include "files/server/version_journal.hpp"
#include "output/temporary_directories.hpp"

namespace reprise::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* lock_file_name = "reprise.lock";
constexpr const char* default_parent_directory = "reprise-runs";

/// The entries of `directory` that a run creates. Others are never touched.
std::vector<Path> list_run_files(const Path& directory) {
  static const std::regex pattern(
      R"(node-\d+|diagnostics|status\.json|reprise\.log|printed-lines|checkpoints|agent-states|pinned-code|published-outputs|file-versions)");
  std::vector<Path> paths;
  if (!exists(directory)) return paths;
  for (const auto& entry : fs::directory_iterator(directory)) {
    if (std::regex_match(entry.path().filename().string(), pattern)) paths.push_back(entry.path());
  }
  return paths;
}

Descriptor prepare_directory(const RunOptions& options, const Path& directory) {
  const bool is_own = exists(directory / lock_file_name) || !list_node_directories(directory).empty();
  const std::vector<Path> run_files = list_run_files(directory);
  if (!run_files.empty() && !is_own && !options.is_resume) {
    throw std::invalid_argument(run_files.front().string() +
                                " exists and does not belong to a run; use another directory");
  }
  Descriptor lock = lock_directory(directory);
  if (options.is_overwrite) remove_temporary_outputs(directory);
  if (run_files.empty() || options.is_resume) return lock;
  if (!options.is_overwrite) {
    throw std::invalid_argument(directory.string() +
                                " holds an earlier run; pass --resume to continue it or --overwrite to delete it");
  }
  files::remove_journals(directory / files::journal_directory_name);
  for (const Path& path : run_files) remove_all(path);
  return lock;
}

Path create_default_directory() {
  fs::create_directory(default_parent_directory);
  const std::string stem = fmt::format("{}/{:%Y%m%d-%H%M%S}", default_parent_directory, get_local_time());
  Path path = stem;
  for (int suffix = 2; !create_directory(path); ++suffix) path = fmt::format("{}-{}", stem, suffix);
  return path;
}

flock get_whole_file_lock() {
  flock lock{};
  lock.l_type = F_WRLCK;
  return lock;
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

bool is_final_state(std::string_view state) { return state == "finished" || state == "failed" || state == "stopped"; }

Path get_node_directory(const Path& run_directory, NodeId id) { return run_directory / fmt::format("node-{}", id); }

std::vector<NodeId> list_node_directories(const Path& run_directory) {
  std::vector<NodeId> ids;
  for (const Path& path : list_run_files(run_directory)) {
    const std::string name = path.filename();
    if (name.starts_with("node-") && name.size() < 15) ids.push_back(std::stoul(name.substr(5)));
  }
  std::ranges::sort(ids);
  return ids;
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

Descriptor lock_directory(const Path& directory) {
  create_directories(get_system_disk(), fs::absolute(directory));
  Descriptor file = cluster::open_descriptor(directory / lock_file_name, O_RDWR | O_CREAT);
  flock lock = get_whole_file_lock();
  // Some parallel file systems have no locks, and report another error.
  if (fcntl(file.get(), F_OFD_SETLK, &lock) != 0 && (errno == EAGAIN || errno == EACCES)) {
    throw std::invalid_argument(directory.string() + " is in use by a run that is still active");
  }
  return file;
}

bool is_directory_locked(const Path& directory, bool should_read_status) {
  if (!exists(directory / lock_file_name)) return false;
  const Descriptor file = cluster::open_descriptor(directory / lock_file_name, O_RDONLY);
  flock lock = get_whole_file_lock();
  if (fcntl(file.get(), F_OFD_GETLK, &lock) == 0) return lock.l_type != F_UNLCK;
  return should_read_status && is_recorded_as_active(directory);
}

void clear_locked_directory(const Path& directory) {
  for (const Path& path : std::vector<Path>(fs::directory_iterator(directory), {})) {
    if (path.filename() != lock_file_name) remove_all(path);
  }
}

std::vector<Descriptor> prepare_run_directory(RunOptions& options) {
  const bool has_shared_directory = !options.checkpoint_directory.empty();
  if (options.is_resume && !has_shared_directory) {
    if (options.run_directory.empty()) throw std::invalid_argument("--resume requires --run-directory");
    if (list_run_files(options.run_directory).empty()) {
      throw std::invalid_argument("cannot resume: " + options.run_directory + " holds no acknowledged checkpoint");
    }
  }
  if (options.run_directory.empty()) options.run_directory = create_default_directory();
  std::vector<Descriptor> locks;
  locks.push_back(prepare_directory(options, options.run_directory));
  if (has_shared_directory && !(fs::exists(options.checkpoint_directory) &&
                                fs::equivalent(options.checkpoint_directory, options.run_directory))) {
    locks.push_back(prepare_directory(options, options.checkpoint_directory));
  }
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
