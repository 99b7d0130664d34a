#include "files/server/task_updates.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cinttypes>

#include "files/output_hash.hpp"
#include "files/server/file_backups.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

namespace fs = std::filesystem;

constexpr const char* parent_name = "task-updates";
constexpr const char* exclusion_kind = "no-undo";
constexpr std::uint64_t max_file_bytes = std::uint64_t{4} << 20;
constexpr std::size_t max_file_count = 64;  // For each process.
constexpr std::size_t max_version_count = 4;
constexpr std::size_t max_creation_count = 1000;  // Each costs a note.
constexpr std::size_t max_usage_count = 4096;
/// A file that changes this long after a task has last opened it may have another writer.
constexpr std::int64_t max_write_delay = 10 * nanoseconds_per_second;

/// A read lease needs a file that no process of this machine has open for writing.
bool may_have_writer(const std::string& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  // A broken lease sends this signal, which is ignored by default.
  return fcntl(file.get(), F_SETSIG, SIGURG) != 0 || fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0;
}

void remove_tree(const std::string& path) {
  std::error_code ignored;
  fs::remove_all(path, ignored);
}

}  // namespace

std::string TaskUpdates::get_directory(const std::string& path) {
  return view_.get_journal().get_note_path(parent_name) + '/' + view_.get_note_name("file", path);
}

TaskUpdates::Versions TaskUpdates::list_versions(const std::string& path) {
  Versions versions;
  const std::string directory = get_directory(path);
  const std::optional<std::int64_t> change_time = read_directory_time(directory);
  if (!change_time) return versions;
  if (read_attributes(path).modification_time > *change_time + max_write_delay) exclude_path(path);
  for (const auto& [name, kind] : read_directory(directory)) {
    std::uint64_t position = 0;
    Version version{.location = fmt::format("{}/{}", directory, name)};
    if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu64 "-%" SCNx64, &position, &version.epoch, &version.hash) == 3)
      versions.emplace(position, version);
  }
  return versions;
}

bool TaskUpdates::can_undo_updates(const std::string& path) {
  if (!view_.get_journal().is_created() || is_excluded(path)) return false;
  const ViewOptions& options = view_.get_options();
  const std::uint64_t start_position = view_.get_role().start_position;
  const Versions versions = list_versions(path);
  if (versions.empty() || (versions.size() >= max_version_count && versions.begin()->first >= start_position) ||
      (options.may_start_branch && versions.begin()->second.epoch < options.input_log.first_epoch))
    return false;
  // A power loss may have damaged the copy, which is not synced.
  const auto first = versions.lower_bound(start_position);
  return first == versions.end() || first->second.hash == 0 ||
         first->second.hash == hash_output(first->second.location);
}

// Tasks that use one file are ordered by their dependences, so none updates it while another node restores it.
bool TaskUpdates::undo_updates(const std::string& path) {
  const ViewRole& role = view_.get_role();
  if (std::exchange(epoch_, role.epoch) != role.epoch && role.epoch > 1 && view_.get_journal().is_created())
    earlier_directories_ = read_directory(view_.get_journal().get_note_path(parent_name));
  if (earlier_directories_.empty() || earlier_directories_.erase(view_.get_note_name("file", path)) == 0) return false;
  Versions versions = list_versions(path);
  const bool is_undone =
      std::ranges::any_of(versions, [&](const auto& entry) { return entry.second.epoch >= role.epoch; });
  if (!is_undone && !can_undo_updates(path)) {
    remove_tree(get_directory(path));
    return false;
  }
  std::erase_if(versions, [&](const auto& entry) {
    return entry.second.epoch >= role.epoch || entry.first < role.start_position;
  });
  if (!is_undone && !versions.empty()) restore_version(path, versions.begin()->second);
  for (const auto& [position, version] : versions) unlink(version.location.c_str());
  // The input records have the content that the first task has read.
  if (role.start_position != 0 && !view_.get_overlay().contains(path))
    view_.get_overlay().set_entry(path, {FileSource::task});
  return true;
}

void TaskUpdates::restore_version(const std::string& path, const Version& version) try {
  if (version.hash == 0) {
    back_up_file(view_, path);
    get_usage(path).is_creation_undone = unlink(path.c_str()) == 0;
    return;
  }
  back_up_file(view_, path, version.location);
  const std::string location = fmt::format("{}/{}undo-{}", get_parent_path(path), hidden_name_prefix, getpid());
  copy_file(version.location, location, view_.format_path(path));
  fs::rename(location, path);
} catch (const std::system_error& error) {
  // The repeat may not need the directory, which a task may have removed.
  if (error.code() == std::errc::no_such_file_or_directory) return;
  throw_disk_error(error.code().value(),
                   fmt::format("cannot undo what tasks after the checkpoint have written to {}: {}",
                               view_.format_path(path), error.code().message()));
}

TaskUpdates::Usage& TaskUpdates::get_usage(const std::string& path) {
  if (usages_.size() == max_usage_count)
    std::erase_if(usages_,
                  [&](const auto& entry) { return entry.first != path && !copied_paths_.contains(entry.first); });
  return usages_[path];
}

void TaskUpdates::record_read(const std::string& path) { get_usage(path).is_read = true; }

bool TaskUpdates::has_checkpoint_between(std::uint64_t position, std::uint64_t later_position) const {
  const auto is_between = [&](std::uint64_t checkpoint) {
    return position < checkpoint && checkpoint <= later_position;
  };
  return is_between(view_.get_role().start_position) || std::ranges::any_of(counters_.checkpoint_positions, is_between);
}

bool TaskUpdates::check_versions(const std::string& path, std::uint64_t position) {
  const Versions versions = list_versions(path);
  if (versions.empty()) return false;
  const std::uint64_t last_position = versions.rbegin()->first;
  // Tasks without a dependence may run out of order.
  if (has_checkpoint_between(position, last_position)) exclude_path(path);
  utimensat(AT_FDCWD, get_directory(path).c_str(), nullptr, 0);
  return !has_checkpoint_between(last_position, position);
}

void TaskUpdates::prepare_change(const FileState& file, const Caller& task, Change change) try {
  const std::string& path = file.path;
  if (!is_within(path, view_.get_options().working_directory)) return;
  if (task.has_taken_lock || change == Change::append) return exclude_path(path);
  Usage& usage = get_usage(path);
  if (usage.is_excluded) return;
  if (std::exchange(usage.is_creation_undone, false) && !file.exists()) return add_version(path, task.position, false);
  InputLog& log = view_.get_records().get_log();
  if (!file.exists() && ++creation_count_ <= max_creation_count && !log.has_mark(InputLog::Mark::excluded, path))
    log.add_mark(InputLog::Mark::created, path, task.position);
  const bool has_versions = read_attributes(get_directory(path)).exists();
  // The file may be a scratch file, whose repeat must not find it.
  if (has_versions && change == Change::removal) return exclude_path(path);
  const bool is_update = change == Change::in_place || (change == Change::rewrite && usage.is_read);
  if (has_versions ? check_versions(path, task.position) : !is_update) return;
  if (file.kind != FileKind::regular || file.size > max_file_bytes || is_irreplaceable(path) || is_excluded(path) ||
      (copied_paths_.size() == max_file_count && !copied_paths_.contains(path))) {
    if (has_versions) exclude_path(path);
    return;
  }
  copied_paths_.insert(path);
  const std::uint64_t creation_position = log.read_mark(InputLog::Mark::created, path).value_or(max_position);
  if (!has_versions && creation_position <= task.position) add_version(path, creation_position, false);
  if (check_versions(path, task.position)) return;
  const bool may_be_torn = change == Change::open_write || (change == Change::in_place && may_have_writer(path));
  may_be_torn ? exclude_path(path) : add_version(path, task.position, true);
} catch (const FullDiskError&) {  // Only a recovery needs the copy.
  exclude_path(file.path);
} catch (const std::system_error&) {
  exclude_path(file.path);
}

void TaskUpdates::add_version(const std::string& path, std::uint64_t position, bool exists) {
  Versions versions = list_versions(path);
  for (; versions.size() >= max_version_count; versions.erase(versions.begin()))
    unlink(versions.begin()->second.location.c_str());
  const std::string directory = get_directory(path);
  mkdir(get_parent_path(directory).c_str(), S_IRWXU);
  mkdir(directory.c_str(), S_IRWXU);
  const std::string location = fmt::format("{}/new-{}", directory, getpid());
  unlink(location.c_str());
  exists ? copy_file(path, location, view_.format_path(path)) : create_placeholder(location, {});
  fs::rename(location, fmt::format("{}/{}-{}-{:x}", directory, position, view_.get_role().epoch,
                                   exists ? hash_output(location) : 0));
}

void TaskUpdates::exclude_path(const std::string& path) {
  if (std::exchange(get_usage(path).is_excluded, true)) return;
  view_.get_journal().try_write_note(view_.get_note_name(exclusion_kind, path), 1);
  remove_tree(get_directory(path));
}

bool TaskUpdates::is_excluded(const std::string& path) {
  return view_.get_journal().read_note(view_.get_note_name(exclusion_kind, path)).has_value();
}

}  // namespace reprise::files
