// A snapshot is the directory POSITION-EPOCH-HASH. It holds the store, and a symbolic link whose text is its path.
#include "files/server/history_snapshots.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "files/server/file_view.hpp"
#include "files/server/system_files.hpp"
#include "history/append_log.hpp"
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

/// Returns nothing unless `path` is a history. The program may have been removing it.
std::optional<history::HistoryStore> try_open_store(const Path& path, const history::ArrayNames& own_arrays = {}) try {
  history::HistoryStore store(get_system_disk(), path, own_arrays);
  return store.exists() ? std::optional(std::move(store)) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

std::optional<history::RecordStamp> find_last_stamp(const std::optional<history::HistoryStore>& store) try {
  if (!store || store->get_record_count() == 0) return std::nullopt;
  const std::size_t index = store->get_record_count() - 1;
  return history::RecordStamp{store->read_time(index), store->hash_record(index)};
} catch (const Error&) {
  return std::nullopt;
}

/// The real store of `snapshot`, with the arrays of that.
std::optional<history::HistoryStore> open_real_store(const HistorySnapshots::Snapshot& snapshot) {
  const auto kept = try_open_store(snapshot.directory / snapshot_store_name);
  return kept ? try_open_store(snapshot.path, kept->list_own_arrays()) : std::nullopt;
}

/// Whether the path of `snapshot` still has the store that it was taken of.
bool has_same_store(const HistorySnapshots::Snapshot& snapshot) try {
  const Path kept_path = snapshot.directory / snapshot_store_name;
  const auto real = open_real_store(snapshot);
  if (!real) return false;
  // Appends leave the group's file alone, and the snapshot has kept its time.
  if (read_attributes(kept_path / history::group_name) == read_attributes(Path(snapshot.path) / history::group_name))
    return true;
  const auto stamp = find_last_stamp(try_open_store(kept_path));
  return stamp && real->find_record(*stamp);
} catch (const Error&) {
  return false;
}

/// Returns the consolidated metadata of the store `path`, with those of `kept_path` for its entries `names`.
std::string merge_documents(const Path& path, const Path& kept_path, const std::map<std::string, FileKind>& names) {
  nlohmann::json documents = history::read_documents(get_system_disk(), path);
  const nlohmann::json record_count = documents.at("time/.zarray").at("shape").at(0);
  const nlohmann::json kept_documents = history::read_documents(get_system_disk(), kept_path);
  const auto is_changed = [&](const std::string& key) { return names.contains(key.substr(0, key.find('/'))); };
  for (auto entry = documents.begin(); entry != documents.end();)
    entry = is_changed(entry.key()) ? documents.erase(entry) : std::next(entry);
  for (const auto& [key, document] : kept_documents.items()) {
    if (is_changed(key)) documents[key] = document;
  }
  for (const std::string& name : history::list_record_array_names(documents))
    documents[name + "/.zarray"]["shape"][0] = record_count;
  return history::format_documents(documents);
}

}  // namespace

Path HistorySnapshots::get_directory() const { return view_.get_journal().find_output_directory() / "appends"; }

Path HistorySnapshots::get_snapshot_directory(const std::string& path, CheckpointKey change) const {
  return get_directory() / snapshots_name /
         view_.get_note_name(fmt::format("{}-{}", change.position, change.epoch), path);
}

Path HistorySnapshots::get_change_directory(const std::string& path) const {
  return get_directory() / "changes" / view_.get_note_name("path", path);
}

Path HistorySnapshots::get_end_file(const std::string& path) const { return get_change_directory(path) += "-end"; }

std::uint64_t HistorySnapshots::read_end_position(const std::string& path) const {
  return exists(get_end_file(path)) ? std::stoull(read_file(get_system_disk(), get_end_file(path))) : 0;
}

bool HistorySnapshots::is_moved_by_user(const Snapshot& snapshot) const {
  const bool is_ended =
      snapshot.change.position == max_position || read_end_position(snapshot.path) >= snapshot.change.position;
  return !is_ended && !read_attributes(snapshot.path).exists();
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

void HistorySnapshots::add_snapshot(const std::string& path, const std::string& changed_path,
                                    std::uint64_t position) try {
  const ViewRole& role = view_.get_role();
  view_.get_journal().claim_epoch(role.epoch, role.start_position);
  const Path entry = get_change_directory(path) / *Path(changed_path).lexically_relative(path).begin();
  if (changed_path != path && change_entries_.insert(entry).second) create_directories(get_system_disk(), entry);
  if (ends_store(path, changed_path) && read_end_position(path) < position) {
    create_directories(get_system_disk(), get_end_file(path).parent_path());
    write_file_atomically(get_system_disk(), get_end_file(path), std::to_string(position));
  }
  std::vector<std::uint64_t>& positions = positions_[path];
  if ((!positions.empty() && positions.back() == position) || !read_attributes(path).is_directory()) return;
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

void HistorySnapshots::back_up_result(const std::string& path) {
  if (!view_.get_records().is_resume() || !read_attributes(path).exists()) return;  // A recovery writes it again.
  const Path backup_directory = Path(view_.get_options().backup_directory).parent_path() / "replaced-outputs";
  const Path backup = backup_directory / std::to_string(view_.get_role().epoch) / Path(path).relative_path();
  get_system_disk().create_private_directory(backup_directory);
  create_directories(get_system_disk(), backup.parent_path());
  if (!exists(backup)) link_tree_durably(path, backup);
  get_system_disk().sync_directory(backup.parent_path());
}

void HistorySnapshots::check_real_store(const Snapshot& snapshot) const {
  if (!view_.get_records().is_resume() || has_same_store(snapshot)) return;
  const auto real = open_real_store(snapshot);
  const auto stamp = find_last_stamp(real);
  if (!stamp) return;
  const auto is_last_record = [&](const history::LogEntry& entry) {
    return entry.kind == history::LogEntry::Kind::appended && entry.stamp.time == stamp->time &&
           entry.stamp.hash == stamp->hash;
  };
  const history::AppendLog log(get_system_disk(), get_directory() / history::append_log_name, view_.get_role().epoch);
  if (std::ranges::none_of(log.read_entries(0), is_last_record))
    real->throw_conflict(
        "the program has renamed or removed its own after the checkpoint, and this one has another run's records");
}

void HistorySnapshots::remove_store(const std::string& path) {
  if (!read_attributes(path).is_directory()) return;
  const ViewRole& role = view_.get_role();
  VersionJournal& journal = view_.get_journal();
  journal.claim_epoch(role.epoch, role.start_position);
  // A later checkpoint of the earlier command may need it.
  const std::set<std::uint64_t>& epochs = journal.get_recent_epochs();
  if (const auto own_epoch = epochs.find(role.epoch); view_.get_records().is_resume() && own_epoch != epochs.begin())
    write_snapshot(path, {max_position, *std::prev(own_epoch)});
  back_up_result(path);
  const Path scratch_directory = create_scratch_directory(path);
  rename(path, scratch_directory / snapshot_store_name);
  remove_all(scratch_directory);
}

void HistorySnapshots::restore_changed_entries(const Snapshot& snapshot, const Path& scratch_directory) {
  Disk& disk = get_system_disk();
  const Path store = snapshot.path;
  const Path kept_store = snapshot.directory / snapshot_store_name;
  const auto restore_entry = [&](const Path& name) {
    const FileAttributes kept = read_attributes(kept_store / name);
    if (!kept.is_directory() && kept == read_attributes(store / name)) return;
    back_up_result(store / name);
    if (kept.exists()) link_tree_durably(kept_store / name, scratch_directory / "entry");
    if (!kept.exists() || kept.is_directory()) disk.remove(store / name);
    if (kept.exists()) disk.rename(scratch_directory / "entry", store / name);
    disk.sync_directory((store / name).parent_path());
  };
  const std::map<std::string, FileKind> names = read_directory(get_change_directory(snapshot.path));
  const history::ArrayNames arrays = try_open_store(kept_store).value().list_own_arrays();
  for (const auto& [name, kind] : names) {
    if (!arrays.contains(name) || !exists(store / name)) {
      if (name != history::metadata_name) restore_entry(name);
      continue;
    }
    // The array may have later records.
    for (const auto& [member, member_kind] : read_directory(kept_store / name)) {
      if (member == ".zattrs" || !exists(store / name / member)) restore_entry(Path(name) / member);
    }
  }
  if (!names.contains(history::metadata_name)) return;
  write_file_atomically(disk, scratch_directory / "entry", merge_documents(store, kept_store, names));
  disk.rename(scratch_directory / "entry", store / history::metadata_name);
  disk.sync_directory(store);
}

bool HistorySnapshots::restore_snapshot(const Snapshot& snapshot) {
  Disk& disk = get_system_disk();
  const std::string& path = snapshot.path;
  view_.get_journal().claim_epoch(view_.get_role().epoch, view_.get_role().start_position);
  const Path scratch_directory = create_scratch_directory(path + "-new");
  const bool is_same_store = has_same_store(snapshot);
  if (is_same_store) {
    restore_changed_entries(snapshot, scratch_directory);
  } else {
    link_tree_durably(snapshot.directory / snapshot_store_name, scratch_directory / snapshot_store_name);
    remove_store(path);
    disk.remove(path);
    disk.rename(scratch_directory / snapshot_store_name, path);
    disk.sync_directory(get_parent_path(path) + '/');
  }
  remove_all(scratch_directory);
  return !is_same_store;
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
