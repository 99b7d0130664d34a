// A snapshot is the directory POSITION-EPOCH-HASH. It holds the store, and a symbolic link whose text is its path.
#include "files/server/history_snapshots.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "files/server/file_view.hpp"
#include "files/server/system_files.hpp"
#include "history/history_store.hpp"
#include "platform/access_rights.hpp"

namespace reprise::files {
namespace {

constexpr const char* snapshots_name = "snapshots";
constexpr const char* snapshot_store_name = "store";
constexpr const char* snapshot_link_name = "path";

/// Gives each file of `source` a second link in the new directory `destination`, or else a copy, durably.
void link_tree_durably(const std::string& source, const std::string& destination) {
  const FileAttributes attributes = read_attributes(source);
  if (!attributes.is_directory()) {
    link_or_copy_file(source, destination, source);
    if (read_file_id(source) != read_file_id(destination)) sync_regular_file(destination);
    return;
  }
  get_system_disk().create_private_directory(destination);
  for (const auto& [name, kind] : read_directory(source))
    link_tree_durably(fmt::format("{}/{}", source, name), fmt::format("{}/{}", destination, name));
  copy_access_rights(source, destination, attributes.mode | S_IRWXU);
  get_system_disk().sync_directory(destination);
}

}  // namespace

Path HistorySnapshots::get_directory() const { return view_.get_journal().find_output_directory() / "appends"; }

Path HistorySnapshots::get_snapshot_directory(const std::string& path, CheckpointKey change) const {
  return get_directory() / snapshots_name /
         view_.get_note_name(fmt::format("{}-{}", change.position, change.epoch), path);
}

void HistorySnapshots::write_snapshot(const std::string& path, CheckpointKey change) {
  const Path directory = get_snapshot_directory(path, change);
  if (exists(directory)) return;
  const Path new_directory = directory.parent_path() / "new";
  remove_all(new_directory);
  create_directories(get_system_disk(), new_directory);
  create_symlink(view_.format_path(path), new_directory / snapshot_link_name);
  link_tree_durably(path, new_directory / snapshot_store_name);
  get_system_disk().sync_directory(new_directory);
  rename(new_directory, directory);
  get_system_disk().sync_directory(directory.parent_path());
}

void HistorySnapshots::add_snapshot(const std::string& path, std::uint64_t position) try {
  const ViewRole& role = view_.get_role();
  std::vector<std::uint64_t>& positions = positions_[path];
  if ((!positions.empty() && positions.back() == position) || !read_attributes(path).is_directory()) return;
  view_.get_journal().claim_epoch(role.epoch, role.start_position);
  write_snapshot(path, {position, role.epoch});
  positions.push_back(position);
  if (positions.size() < 3) return;
  // Only the first snapshot after a checkpoint matters, and the last one if a checkpoint begins at its position.
  if (checkpoint_position_ < positions[0]) {
    remove_all(get_snapshot_directory(path, {positions[1], role.epoch}));
    positions.erase(positions.begin() + 1);
  } else {
    positions.erase(positions.begin());
  }
} catch (const std::system_error& error) {
  throw_disk_error(error.code().value(), fmt::format("cannot keep the history {} before the program changes it: {}",
                                                     view_.format_path(path), error.what()));
}

std::vector<HistorySnapshots::Snapshot> HistorySnapshots::list_snapshots() const {
  std::vector<Snapshot> snapshots;
  for (const auto& [name, kind] : read_directory(get_directory() / snapshots_name)) {
    if (std::isdigit(name.front()) == 0) continue;
    const Path directory = get_directory() / snapshots_name / name;
    snapshots.push_back(
        {expand_path(read_symlink(directory / snapshot_link_name), view_.get_options().working_directory),
         {std::stoull(name), std::stoull(name.substr(name.find('-') + 1))},
         directory});
  }
  std::ranges::sort(snapshots, {}, [](const Snapshot& snapshot) {
    return std::pair(snapshot.change.position, ~snapshot.change.epoch);
  });
  return snapshots;
}

std::vector<HistorySnapshots::Snapshot> HistorySnapshots::list_later_snapshots(CheckpointKey checkpoint) const {
  std::vector<Snapshot> snapshots = list_snapshots();
  if (!snapshots.empty()) view_.get_journal().read_new_entries({});
  std::erase_if(snapshots, [&](const Snapshot& snapshot) {
    return !view_.get_journal().get_epoch_tree().is_ancestor(checkpoint, snapshot.change);
  });
  return snapshots;
}

Path HistorySnapshots::create_scratch_directory(const std::string& path) const {
  const Path directory =
      fmt::format("{}/{}{}", get_parent_path(path), hidden_name_prefix, view_.get_note_name("restored", path));
  remove_all(directory);
  create_directories(get_system_disk(), directory);
  return directory;
}

void HistorySnapshots::remove_store(const std::string& path) {
  if (!read_attributes(path).is_directory()) return;
  const ViewRole& role = view_.get_role();
  VersionJournal& journal = view_.get_journal();
  journal.claim_epoch(role.epoch, role.start_position);
  // A recovery writes the store again. That of an earlier command is a result, and a later checkpoint may need it.
  if (view_.get_records().is_resume()) {
    const std::set<std::uint64_t>& epochs = journal.get_recent_epochs();
    if (const auto own_epoch = epochs.find(role.epoch); own_epoch != epochs.begin())
      write_snapshot(path, {max_position, *std::prev(own_epoch)});
    const Path backup_directory = Path(view_.get_options().backup_directory).parent_path() / "replaced-outputs";
    const Path backup = backup_directory / std::to_string(role.epoch) / Path(path).relative_path();
    get_system_disk().create_private_directory(backup_directory);
    create_directories(get_system_disk(), backup.parent_path());
    if (!exists(backup)) link_tree_durably(path, backup);
    get_system_disk().sync_directory(backup.parent_path());
  }
  const Path scratch_directory = create_scratch_directory(path);
  rename(path, scratch_directory / snapshot_store_name);
  remove_all(scratch_directory);
}

bool HistorySnapshots::restore_snapshot(const Snapshot& snapshot) {
  Disk& disk = get_system_disk();
  const std::string& path = snapshot.path;
  view_.get_journal().claim_epoch(view_.get_role().epoch, view_.get_role().start_position);
  const Path scratch_directory = create_scratch_directory(path + "-new");
  const Path store = scratch_directory / snapshot_store_name;
  link_tree_durably(snapshot.directory / snapshot_store_name, store);
  bool is_continued = false;
  try {
    history::HistoryStore restored(disk, store);
    const history::HistoryStore real(disk, path,
                                     restored.exists() ? restored.list_own_arrays() : history::ArrayNames());
    // Appends leave the group's file alone, and the snapshot has kept its time.
    const bool is_same_store =
        restored.exists() && real.exists() &&
        read_attributes(store / history::group_name) == read_attributes(Path(path) / history::group_name);
    if (is_same_store) restored.assign_records(real, scratch_directory);
    is_continued = is_same_store || restored.copy_later_records(real, scratch_directory);
  } catch (const Error&) {  // The program was removing one of the two, or has put something else there.
  }
  // The later records exist only in these two stores.
  if (is_continued && disk.exchange(store, path)) {
    disk.sync_directory(get_parent_path(path) + '/');
  } else {
    remove_store(path);
    disk.remove(path);
    disk.rename(store, path);
    disk.sync_directory(get_parent_path(path) + '/');
  }
  remove_all(scratch_directory);
  return !is_continued;
}

void HistorySnapshots::release_snapshots(std::span<const CheckpointKey> kept_checkpoints) {
  const std::vector<Snapshot> snapshots = list_snapshots();
  std::set<Path> needed_directories;
  for (const CheckpointKey checkpoint : snapshots.empty() ? kept_checkpoints.first(0) : kept_checkpoints) {
    // A fast-forward ends before or after the changes at its position, or before the call that has requested it.
    std::set<std::string> finished_paths;
    for (const Snapshot& snapshot : list_later_snapshots({checkpoint.position - 1, checkpoint.epoch})) {
      if (finished_paths.contains(snapshot.path) ||
          (snapshot.change.position >= checkpoint.position &&
           !view_.get_journal().get_epoch_tree().is_ancestor(checkpoint, snapshot.change)))
        continue;
      needed_directories.insert(snapshot.directory);
      if (snapshot.change.position > checkpoint.position) finished_paths.insert(snapshot.path);
    }
  }
  for (const Snapshot& snapshot : snapshots) {
    const bool is_pending = snapshot.change.epoch >= view_.get_role().epoch &&
                            snapshot.change.position >= kept_checkpoints.front().position;
    if (is_pending || needed_directories.contains(snapshot.directory)) continue;
    const Path removed_directory = snapshot.directory.parent_path() / "removed";
    remove_all(removed_directory);
    rename(snapshot.directory, removed_directory);
    remove_all(removed_directory);
  }
}

}  // namespace reprise::files
