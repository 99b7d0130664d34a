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

constexpr const char* exclusion_name = "/excluded";
// Of the files that one process copies.
constexpr std::uint64_t max_total_bytes = std::uint64_t{256} << 20;
constexpr std::size_t max_file_count = 64;
constexpr std::size_t max_version_count = 4;
constexpr std::size_t max_mark_count = 1000;  // Each is a note.
constexpr std::size_t max_usage_count = 4096;
/// A file that changes this long after a task has last opened it may have another writer.
constexpr std::int64_t max_write_delay = 10 * nanoseconds_per_second;

}  // namespace

TaskUpdates::Versions TaskUpdates::list_versions(const std::string& path) {
  Versions versions;
  const std::string directory = positions_.get_directory(path);
  for (const auto& [name, kind] : read_directory(directory)) {
    std::uint64_t position = 0;
    Version version{.location = fmt::format("{}/{}", directory, name)};
    if (std::sscanf(name.c_str(), "copy-%" SCNu64 "-%" SCNu64 "-%" SCNx64, &position, &version.epoch, &version.hash) ==
        3)
      versions.emplace(position, version);
  }
  return versions;
}

// A restoration changes the directory before the file, so the file is examined first.
bool TaskUpdates::is_updated_by_tasks(const std::string& path) {
  if (!view_.get_journal().is_created()) return false;
  const std::int64_t change_time = std::max(read_change_time(path), read_attributes(path).modification_time);
  const std::int64_t update_time = read_change_time(positions_.get_directory(path));
  return update_time != 0 && change_time <= update_time + max_write_delay;
}

std::optional<TaskUpdates::Version> TaskUpdates::find_start_version(const std::string& path, const Versions& versions) {
  const ViewOptions& options = view_.get_options();
  const auto first = versions.lower_bound(view_.get_role().start_position);
  if (first == versions.end() || (versions.size() >= max_version_count && first == versions.begin()) ||
      (options.may_start_branch && first->second.epoch < options.input_log.first_epoch) || is_excluded(path))
    return std::nullopt;
  // A power loss may have damaged the copy, which is not synced.
  const Version& version = first->second;
  return version.hash == 0 || version.hash == hash_output(version.location) ? std::optional(version) : std::nullopt;
}

// Readers on several nodes may restore a file at once. The task that replaces it follows them all.
bool TaskUpdates::undo_updates(const std::string& path) {
  const ViewRole& role = view_.get_role();
  if (std::exchange(epoch_, role.epoch) != role.epoch && role.epoch > 1 && view_.get_journal().is_created())
    earlier_directories_ = read_directory(get_parent_path(positions_.get_directory(path)));
  if (earlier_directories_.empty() || earlier_directories_.erase(get_file_name(positions_.get_directory(path))) == 0 ||
      !is_updated_by_tasks(path))
    return false;
  if (positions_.has_later_change(path, role.start_position)) {
    const Versions versions = list_versions(path);
    if (const std::optional<Version> version = find_start_version(path, versions)) {
      utimensat(AT_FDCWD, positions_.get_directory(path).c_str(), nullptr, 0);
      restore_version(path, *version);
      forget_updates(path);
    }
  }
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
  std::filesystem::rename(location, path);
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
                  [&](const auto& entry) { return entry.first != path && !copied_sizes_.contains(entry.first); });
  return usages_[path];
}

bool TaskUpdates::has_later_update(const std::string& path, std::uint64_t position) {
  if (view_.get_role().is_changed_input_accepted)
    positions_.forget_epochs(path, view_.get_options().input_log.first_epoch);
  return positions_.has_later_change(path, position);
}

void TaskUpdates::record_read(const FileState& file, std::uint64_t position) {
  if (has_later_update(file.path, position)) {
    throw Error(fmt::format(
        "a task reads {}, which tasks after the checkpoint have already updated, and which the run cannot restore. "
        "Restore its content at the checkpoint, and pass --accept-changed-program with --resume. To avoid this stop, "
        "keep the data in a field, or name the file in {} if a repeat is harmless",
        view_.format_path(file.path), direct_paths_variable));
  }
  // A task of another node may replace it.
  if (!std::exchange(get_usage(file.path).is_read, true) && file.source == FileSource::original &&
      is_within(file.path, view_.get_options().working_directory) && ++mark_count_ <= max_mark_count)
    view_.get_records().get_log().add_mark(InputLog::Mark::read, file.path);
}

void TaskUpdates::record_lock(std::uint64_t position) {
  lock_positions_.insert(position);
  if (lock_positions_.size() > max_usage_count) lock_positions_.erase(lock_positions_.begin());
}

void TaskUpdates::prepare_change(const FileState& file, std::uint64_t position, Change change) {
  const std::string& path = file.path;
  if (change == Change::removal) {
    usages_.erase(path);
    return positions_.forget_path(path);
  }
  InputLog& log = view_.get_records().get_log();
  Usage& usage = get_usage(path);
  usage.has_open_write = change == Change::open_write || (usage.has_open_write && file.exists());
  const bool has_updates = read_attributes(positions_.get_directory(path)).exists();
  if (!has_updates && !file.exists() && is_within(path, view_.get_options().working_directory) &&
      ++mark_count_ <= max_mark_count && !log.has_mark(InputLog::Mark::excluded, path))
    log.add_mark(InputLog::Mark::created, path, position);
  const bool is_update = change == Change::in_place ||
                         (change == Change::rewrite && (usage.is_read || log.has_mark(InputLog::Mark::read, path)));
  if (!has_updates && (file.kind != FileKind::regular || !is_update)) return;
  const bool is_ordered = change == Change::rewrite && !usage.has_open_write && !lock_positions_.contains(position) &&
                          (!has_updates || is_updated_by_tasks(path));
  if (change == Change::rewrite) forget_updates(path);
  positions_.record_position(path, position);
  if (!is_ordered || is_excluded(path) || !keep_content(file, position)) exclude_path(path);
}

bool TaskUpdates::has_checkpoint_between(std::uint64_t position, std::uint64_t later_position) const {
  const auto is_between = [&](std::uint64_t checkpoint) {
    return position < checkpoint && checkpoint <= later_position;
  };
  return is_between(view_.get_role().start_position) || std::ranges::any_of(counters_.checkpoint_positions, is_between);
}

bool TaskUpdates::can_copy_file(const FileState& file) const {
  std::uint64_t byte_count = file.size;
  for (const auto& [path, size] : copied_sizes_) byte_count += path != file.path ? size : 0;
  return is_within(file.path, view_.get_options().working_directory) && !is_irreplaceable(file.path) &&
         byte_count <= max_total_bytes && (copied_sizes_.size() < max_file_count || copied_sizes_.contains(file.path));
}

bool TaskUpdates::keep_content(const FileState& file, std::uint64_t position) try {
  const std::string& path = file.path;
  const ViewRole& role = view_.get_role();
  Versions versions = list_versions(path);
  std::erase_if(versions, [&](const auto& entry) {
    const bool is_repeated = entry.second.epoch < role.epoch && entry.first >= role.start_position;
    if (is_repeated) unlink(entry.second.location.c_str());
    return is_repeated;
  });
  const bool is_creation_undone = std::exchange(get_usage(path).is_creation_undone, false);
  if (!file.exists() && !is_creation_undone) return false;
  std::optional<std::uint64_t> last_position;
  if (!versions.empty()) last_position = versions.rbegin()->first;
  if (last_position > position) return false;  // These tasks do not depend on each other.
  if (last_position && !has_checkpoint_between(*last_position, position)) return true;
  if (!can_copy_file(file)) return false;
  copied_sizes_[path] = file.size;
  if (const auto creation_position = view_.get_records().get_log().read_mark(InputLog::Mark::created, path);
      !last_position && file.exists() && creation_position && creation_position <= position) {
    add_version(path, *creation_position, false);
    if (!has_checkpoint_between(*creation_position, position)) return true;
  }
  add_version(path, position, file.exists());
  return true;
} catch (const FullDiskError&) {  // Only a recovery needs the copy.
  return false;
} catch (const std::system_error&) {
  return false;
}

void TaskUpdates::add_version(const std::string& path, std::uint64_t position, bool exists) {
  Versions versions = list_versions(path);
  for (; versions.size() >= max_version_count; versions.erase(versions.begin()))
    unlink(versions.begin()->second.location.c_str());
  const std::string directory = positions_.get_directory(path);
  const std::string location = fmt::format("{}/new-{}", directory, getpid());
  unlink(location.c_str());
  exists ? copy_file(path, location, view_.format_path(path)) : create_placeholder(location, {});
  std::filesystem::rename(location, fmt::format("{}/copy-{}-{}-{:x}", directory, position, view_.get_role().epoch,
                                                exists ? hash_output(location) : 0));
}

void TaskUpdates::exclude_path(const std::string& path) {
  if (symlink("1", (positions_.get_directory(path) + exclusion_name).c_str()) != 0 && errno == EEXIST) return;
  for (const auto& [position, version] : list_versions(path)) unlink(version.location.c_str());
}

bool TaskUpdates::is_excluded(const std::string& path) {
  return read_attributes(positions_.get_directory(path) + exclusion_name).exists();
}

}  // namespace reprise::files
