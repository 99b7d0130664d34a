#include "files/server/history_stores.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "files/server/file_view.hpp"
#include "files/server/system_files.hpp"
#include "files/server/version_retention.hpp"
#include "history/history_writer.hpp"

namespace reprise::files {

bool HistoryStores::is_history(const std::string& path) const {
  const OverlayEntry* output = view_.get_overlay().find_declared_output(path);
  return output != nullptr && output->is_history;
}

std::uint64_t HistoryStores::get_generation(const std::string& path) const {
  const auto entry = generations_.find(path);
  return entry != generations_.end() ? entry->second : 0;
}

void HistoryStores::replace_store(const std::string& path) {
  if (is_history(path)) ++generations_[path];
}

void HistoryStores::add_append(const std::string& path) {
  Overlay& overlay = view_.get_overlay();
  const bool is_continued = is_history(path);
  const bool is_writer = view_.get_role().is_writer();
  if (!is_continued) copied_files_.erase(path);
  if (overlay.has_source(path, FileSource::program)) generations_.try_emplace(path, 1);
  std::vector<std::string> outdated_paths;
  for (const auto& [member_path, entry] : overlay.list_descendants(path)) {
    // An append never changes a file of the program that belongs neither to an array nor to the metadata.
    const std::string child_path = member_path.substr(0, member_path.find('/', path.size() + 1));
    const OverlayEntry* child = overlay.find_entry(child_path);
    if (is_continued && child != nullptr && child->source == FileSource::program && child->kind != FileKind::absent &&
        !get_file_name(child_path).starts_with(".z") && !overlay.contains(child_path + "/.zarray"))
      continue;
    outdated_paths.push_back(member_path);
    // No restart regenerates these files on this machine, so they must be as durable as the records.
    if (is_writer) {
      for (const std::string& changed_path : {member_path, get_parent_path(member_path), get_parent_path(path) + '/'})
        view_.get_journal().add_unsynced_path(changed_path);
    } else if (!is_continued && entry.kind == FileKind::regular) {
      copied_files_[path].push_back({member_path, entry});
    }
  }
  for (const std::string& member_path : outdated_paths) overlay.remove_entry(member_path);
}

void HistoryStores::prepare_change(const std::string& path, std::uint64_t position) {
  for (std::string store = path; !store.empty(); store = get_parent_path(store)) {
    if (!is_history(store)) continue;
    if (view_.get_role().is_writer()) snapshots_.add_snapshot(store, path, position);
    change_positions_[store] = position;
    if (ends_store(store, path)) ++generations_[store];
    if (store == path) ended_versions_[store] = view_.get_overlay().find_entry(store)->version;
  }
}

void HistoryStores::request_hiding(const std::string& path) {
  if (std::exchange(later_stores_.at(path), true)) return;
  requests_.push_back(path);
  requested_paths_.insert(path);
  counters_.has_history_request = true;
}

bool HistoryStores::enter_directory(const FileState& directory, const Access& access) {
  if (directory.source != FileSource::output || !directory.is_directory() || access.caller.scope == Scope::runtime ||
      !is_history(directory.path))
    return directory.is_complete;
  OutputResolver& resolver = view_.get_output_resolver();
  const bool is_program = access.caller.scope == Scope::program;
  const bool is_writer = view_.get_role().is_writer();
  if (is_writer && is_program) resolver.require_publication(directory, access);
  // A wrapper script may examine what a failed program has left.
  if (is_writer && later_stores_.contains(directory.path) && kill(view_.get_issuing_pid(), 0) == 0) {
    request_hiding(directory.path);
    throw RetryRequest{};
  }
  if (!is_program || directory.is_complete) return directory.is_complete;
  const auto is_complete = [&] {
    const KeptVersion* kept = view_.find_kept_version(directory);
    return kept != nullptr && kept->is_complete;
  };
  if (is_writer && !is_complete() && !resolver.is_missing_output(directory)) keep_tree(view_, directory, {});
  if (!is_writer) view_.get_journal().read_new_entries(directory.path);
  if (!is_writer && !is_complete()) resolver.wait_for_writer(directory, access);
  return is_complete();
}

bool HistoryStores::is_in_later_store(const std::string& path) {
  for (std::string store = path; !store.empty(); store = get_parent_path(store)) {
    const auto ended = ended_versions_.find(store);
    if (ended == ended_versions_.end() || view_.get_overlay().copy_entry(store).kind != FileKind::absent) continue;
    const std::string group_path = store + "/.zgroup";
    const KeptVersion* kept = view_.get_journal().find_version(group_path, ended->second);
    const FileAttributes real = read_attributes(group_path);
    return kept != nullptr && kept->version == ended->second && real.exists() && real != *kept;
  }
  return false;
}

void HistoryStores::forget_moved_stores() {
  for (const auto& [path, position] : change_positions_) {
    if (is_history(path) && !read_attributes(path).exists()) view_.get_overlay().remove_descendants(path);
  }
}

void HistoryStores::restore_stores() try {
  const ViewRole& role = view_.get_role();
  if (!role.has_rank_zero || std::exchange(restored_epoch_, role.epoch) == role.epoch) return;
  restored_paths_.clear();
  later_stores_.clear();
  requests_.clear();
  snapshots_.add_checkpoint(role.start_position);
  std::set<std::string> paths;
  auto snapshots = snapshots_.list_later_snapshots({role.start_position, role.start_epoch});
  std::erase_if(snapshots, [&](const HistorySnapshots::Snapshot& snapshot) {
    const auto change = change_positions_.find(snapshot.path);
    const bool is_repeated = change != change_positions_.end() && change->second >= snapshot.change.position;
    return is_repeated || !paths.insert(snapshot.path).second || snapshots_.is_moved_by_user(snapshot);
  });
  for (const HistorySnapshots::Snapshot& snapshot : snapshots) snapshots_.check_real_store(snapshot);
  for (const HistorySnapshots::Snapshot& snapshot : snapshots) {
    if (view_.get_overlay().contains(snapshot.path) && !is_history(snapshot.path)) {
      // The store of the snapshot begins after the checkpoint. Without one, the program has prepared the path again.
      if (!role.is_executing) snapshots_.remove_store(snapshot.path);
    } else if (snapshots_.restore_snapshot(snapshot)) {
      restored_paths_.push_back(snapshot.path);
    }
  }
} catch (const std::system_error& error) {
  throw_disk_error(error.code().value(),
                   fmt::format("cannot restore a history that the program has changed: {}", error.what()));
}

HistoryState HistoryStores::describe_state() {
  restore_stores();
  VersionJournal& journal = view_.get_journal();
  journal.write_note(usage_note_name, 1);  // A later command needs the publisher's log.
  HistoryState state{snapshots_.get_directory(), {}, restored_paths_, {}};
  for (std::uint64_t epoch = 1; epoch < view_.get_role().epoch; ++epoch) {
    if (journal.has_succeeded(epoch)) state.successful_epochs.insert(epoch);
  }
  for (const auto& [path, versions] : journal.get_versions()) {
    const auto is_ended_later = [&](const auto& entry) {
      return entry.second.is_changed_by_program && entry.second.end_position >= view_.get_role().start_position;
    };
    if (path.ends_with("/.zgroup") && std::ranges::any_of(versions, is_ended_later))
      state.ended_paths.insert(get_parent_path(path));
  }
  for (const auto& [path, position] : change_positions_) {
    if (view_.get_overlay().has_source(path + '/' + history::metadata_name, FileSource::program))
      state.rewritten_paths.insert(path);
  }
  for (const auto& [store, files] : copied_files_) {
    for (const auto& [path, entry] : files) {
      const bool is_original = entry.source == FileSource::original;
      const std::string location = is_original ? view_.find_original(entry.first_path).location : entry.location;
      if (!location.empty()) state.program_files.push_back({.path = path, .location = location});
    }
  }
  return state;
}

void HistoryStores::set_later_records(const std::string& path, bool has_later_records) {
  if (!has_later_records) return path.empty() ? later_stores_.clear() : void(later_stores_.erase(path));
  later_stores_[path] = false;
  // The tasks of other nodes read outputs then, which this server does not see.
  if (view_.get_role().are_outputs_synchronous && !view_.get_role().is_sequential) request_hiding(path);
}

void HistoryStores::restore_hidden_records() try {
  const history::WriterContext context{get_system_disk()};
  for (const std::string& path : std::exchange(requested_paths_, {})) {
    history::HistoryWriter writer(context, path);
    if (!exists(writer.get_hidden_path())) continue;
    view_.get_journal().claim_epoch(view_.get_role().epoch, view_.get_role().start_position);
    const Path scratch_directory = snapshots_.create_scratch_directory(path);
    writer.restore_hidden_records(scratch_directory);
    remove_all(scratch_directory);
  }
} catch (const std::runtime_error&) {  // The next append to the store does it.
}

std::vector<std::string> HistoryStores::take_requests() {
  counters_.has_history_request = false;
  return std::exchange(requests_, {});
}

}  // namespace reprise::files
