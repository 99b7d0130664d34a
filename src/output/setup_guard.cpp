// The guard directory holds:
//   paths/NODE               "POSITION PATH" of each file that the node has published, between NUL bytes
//   open/GENERATION/MARKER   one for each open guard. Guards that overlap in time share a generation
//   links-GENERATION/        see OutputLinks
//   repeated-INVOCATION      a guard has been opened
//   aborted-INVOCATION       a process has aborted because a staged file had vanished
//   lost-INVOCATION          the paths that could not be restored, one in each line
#include "output/setup_guard.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <fstream>
#include <random>
#include <set>
#include <sstream>
#include <thread>
#include <tuple>

#include "checkpoint/temporary_files.hpp"
#include "output/output_links.hpp"
#include "reprise/error.hpp"

namespace reprise::output {
namespace {

namespace fs = std::filesystem;

constexpr const char* guard_variable = "REPRISE_SETUP_GUARD";
constexpr int max_join_attempts = 100;
constexpr std::size_t max_cached_path_count = 4096;
/// Counts from the opening of the latest guard. A guard of a lost node is never closed.
constexpr auto setup_timeout = std::chrono::seconds(60);

std::atomic<bool> has_unsynced_paths = false;

/// Returns no entry if `directory` is missing.
std::vector<Path> list_entries(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

void create_guard_directory(const Path& directory) {
  get_system_disk().create_private_directory(directory);
  get_system_disk().create_directory(directory / "paths");
}

Path get_list_path(const SetupGuard& guard) { return guard.directory / "paths" / std::to_string(guard.node_id); }
Path get_loss_path(const SetupGuard& guard) { return guard.directory / fmt::format("lost-{}", guard.invocation_id); }
Path get_repetition_path(const SetupGuard& guard) {
  return guard.directory / fmt::format("repeated-{}", guard.invocation_id);
}
Path get_abort_path(const SetupGuard& guard) {
  return guard.directory / fmt::format("aborted-{}", guard.invocation_id);
}
std::string format_node_prefix(const SetupGuard& guard) {
  return fmt::format("{}-{}-", guard.invocation_id, guard.node_id);
}
std::string format_agent_prefix(const SetupGuard& guard) {
  return fmt::format("{}{}-", format_node_prefix(guard), guard.agent_pid);
}

/// Calls `predicate` with the position and the path of each published file, until it returns true.
bool find_published_path(const Path& directory, const std::function<bool(std::uint64_t, const Path&)>& predicate) {
  for (const Path& list_path : list_entries(directory / "paths")) {
    std::ifstream list(list_path);
    for (std::string entry; std::getline(list, entry, '\0');) {
      // An entry without its final newline was cut off, and may name an ancestor of the file.
      const std::size_t separator = entry.find(' ');
      if (separator == std::string::npos || !entry.ends_with('\n')) continue;
      entry.pop_back();
      if (predicate(std::strtoull(entry.c_str(), nullptr, 10), entry.substr(separator + 1))) return true;
    }
  }
  return false;
}

/// The order is random, so that guards which open at the same time share the work.
std::vector<Path> read_published_paths(const Path& directory) {
  std::set<std::string> paths;
  find_published_path(directory, [&](std::uint64_t /*position*/, const Path& path) {
    paths.insert(path);
    return false;
  });
  std::vector<Path> shuffled_paths(paths.begin(), paths.end());
  std::ranges::shuffle(shuffled_paths, std::minstd_rand(std::random_device()()));
  return shuffled_paths;
}

void append_published_path(const SetupGuard& guard, const Path& target, std::uint64_t position) {
  thread_local std::set<std::string> listed_paths;
  if (listed_paths.contains(target)) return;
  if (listed_paths.size() == max_cached_path_count) listed_paths.clear();
  try {
    if (listed_paths.empty()) create_guard_directory(guard.directory);
  } catch (const std::system_error&) {  // A full disk must not stop the output to another disk.
  }
  std::ofstream list(get_list_path(guard), std::ios::app);
  if (list << fmt::format("{}{} {}\n", '\0', position, target.native()) << std::flush) listed_paths.insert(target);
  has_unsynced_paths = true;
}

std::optional<Path> find_generation(const Path& directory) {
  const std::vector<Path> generations = list_entries(directory / "open");
  return generations.empty() ? std::nullopt : std::optional(generations.front());
}

OutputLinks get_links(const Path& generation) {
  return OutputLinks(generation.parent_path().parent_path() / ("links-" + generation.filename().string()));
}

/// Adds `marker_name` to the current generation or to a new one, and returns that generation.
std::optional<Path> join_generation(const Path& directory, const std::string& marker_name) {
  for (int attempt = 0; attempt < max_join_attempts; ++attempt) {
    std::error_code error;
    if (auto generation = find_generation(directory)) {
      create_directory(*generation / marker_name, error);
      if (!error) return generation;
      continue;
    }
    const std::string token = storage::generate_token(get_system_platform());
    fs::create_directories(directory / token / token / marker_name);
    rename(directory / token, directory / "open", error);  // This fails if another generation has appeared.
    if (!error) return directory / "open" / token;
    remove_all(directory / token);
  }
  return std::nullopt;
}

void close_marker(const SetupGuard& guard, const Path& marker) {
  const OutputLinks links = get_links(marker.parent_path());
  for (const Path& target : read_published_paths(guard.directory)) {
    if (!links.restore_output(target)) std::ofstream(get_loss_path(guard), std::ios::app) << target.native() + '\n';
  }
  std::error_code error;
  remove(marker, error);
  // Only an empty directory can be removed, so this succeeds for the last guard.
  if (remove(marker.parent_path(), error)) links.remove_links();
}

}  // namespace

std::optional<SetupGuard> SetupGuard::read_environment() {
  static const auto process_guard = []() -> std::optional<SetupGuard> {
    const char* value = std::getenv(guard_variable);
    if (value == nullptr) return std::nullopt;
    SetupGuard guard;
    std::istringstream stream(value);
    stream.imbue(std::locale::classic());
    stream >> guard.directory >> guard.invocation_id >> guard.node_id >> guard.agent_pid >> guard.process_name;
    return guard;
  }();
  return process_guard;
}

std::string SetupGuard::format_variable() const {
  std::ostringstream stream;
  stream << directory;
  return fmt::format("{}={} {} {} {} {}", guard_variable, stream.str(), invocation_id, node_id, agent_pid,
                     process_name);
}

SetupGuard SetupGuard::get_standby_guard(int pid) const {
  return {directory, invocation_id, node_id, agent_pid, fmt::format("standby-{}", pid)};
}

void SetupGuard::open() const {
  try {
    create_guard_directory(directory);
    const std::ofstream repetition_file(get_repetition_path(*this));
    const auto generation = join_generation(directory, format_agent_prefix(*this) + process_name);
    if (!generation) return;
    // This guard takes over from those of dead agents, and restores what their processes have removed.
    for (const Path& marker : list_entries(*generation)) {
      const std::string name = marker.filename();
      if (!name.starts_with(fmt::format("{}-", invocation_id)) ||
          (name.starts_with(format_node_prefix(*this)) && !name.starts_with(format_agent_prefix(*this)))) {
        remove(marker);
      }
    }
    const OutputLinks links = get_links(*generation);
    links.create_directory();
    for (const Path& target : read_published_paths(directory)) std::ignore = links.add_link(target, false);
  } catch (const std::system_error&) {  // A full disk must not prevent a recovery.
  }
}

void SetupGuard::close() const {
  if (process_name.empty()) return;
  const auto generation = find_generation(directory);
  if (!generation) return;
  const Path marker = *generation / (format_agent_prefix(*this) + process_name);
  if (std::error_code error; exists(marker, error)) close_marker(*this, marker);
}

void SetupGuard::close_node_guards() const {
  const auto generation = find_generation(directory);
  if (!generation) return;
  for (const Path& marker : list_entries(*generation)) {
    if (marker.filename().string().starts_with(format_node_prefix(*this))) close_marker(*this, marker);
  }
}

bool SetupGuard::is_any_open() const { return find_generation(directory).has_value(); }

bool SetupGuard::has_output_before(std::uint64_t position) const {
  return find_published_path(
      directory, [&](std::uint64_t output_position, const Path& /*path*/) { return output_position < position; });
}

std::optional<std::string> SetupGuard::describe_lost_outputs() const {
  std::set<std::string> paths;
  std::ifstream file(get_loss_path(*this));
  for (std::string path; std::getline(file, path);) paths.insert(path);
  if (paths.empty()) return std::nullopt;
  return fmt::format(
      "published output files were removed or truncated while a process repeated the program's set-up code, and cannot "
      "be restored: {}",
      fmt::join(paths, ", "));
}

bool publish_guarded(const Path& target, std::uint64_t position, const std::function<void()>& rename) {
  const auto guard = SetupGuard::read_environment();
  if (!guard) {
    rename();
    return false;
  }
  append_published_path(*guard, target, position);
  const bool was_open = guard->is_any_open();
  rename();
  // A guard that opens after this check finds `target` through the list.
  const auto generation = find_generation(guard->directory);
  bool is_link_missing = false;
  if (generation) {
    const OutputLinks links = get_links(*generation);
    links.create_directory();
    is_link_missing = !links.add_link(target, true) && exists(*generation);
    if (!exists(*generation)) links.remove_links();
  }
  if (!was_open && !generation) return false;
  if (is_link_missing || !exists(target))
    throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory), target);
  return true;
}

void withdraw_output(const Path& target) {
  if (const auto generation = find_generation(SetupGuard::read_environment().value().directory))
    get_links(*generation).remove_link(target);
  storage::try_remove(get_system_disk(), target);
}

void wait_for_destructive_setup() {
  const auto guard = SetupGuard::read_environment();
  std::error_code error;
  if (!guard || !exists(get_abort_path(*guard), error)) return;
  while (guard->is_any_open() &&
         fs::file_time_type::clock::now() < last_write_time(get_repetition_path(*guard), error) + setup_timeout) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

void sync_published_paths() {
  const auto guard = SetupGuard::read_environment();
  if (!guard) return;
  if (const auto message = guard->describe_lost_outputs()) throw Error(*message);
  if (!has_unsynced_paths.exchange(false)) return;
  try {
    Disk& disk = get_system_disk();
    disk.open_file(get_list_path(*guard), OpenMode::read)->sync();
    for (const Path& path : {guard->directory / "paths", guard->directory, guard->directory.parent_path()})
      disk.sync_directory(path);
  } catch (const std::system_error&) {  // As in append_published_path().
  }
}

void abort_if_setup_was_repeated(const std::string& message) {
  const auto guard = SetupGuard::read_environment();
  if (std::error_code error; !guard || !exists(get_repetition_path(*guard), error)) return;
  fmt::print(stderr, "reprise: {}; repeated set-up code may have removed it, so the process aborts\n", message);
  std::ofstream(get_abort_path(*guard)).close();
  std::signal(SIGABRT, SIG_DFL);
  std::abort();
}

void throw_publication_error(const std::string& path, const std::system_error& failure) {
  const std::string message = fmt::format("cannot publish output file '{}': {}", path, failure.what());
  if (failure.code() == std::errc::no_such_file_or_directory) abort_if_setup_was_repeated(message);
  throw Error(message);
}

}  // namespace reprise::output
