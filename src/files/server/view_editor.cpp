#include "files/server/view_editor.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "files/server/abandoned_names.hpp"
#include "files/server/directory_listing.hpp"
#include "files/server/file_backups.hpp"
#include "files/server/kept_directories.hpp"
#include "files/server/local_publications.hpp"
#include "files/server/version_retention.hpp"
#include "platform/access_rights.hpp"

namespace reprise::files {
namespace {

/// Forgetting a name that recurs would add two entries to the journal for each use.
constexpr std::size_t max_removed_path_count = 256;

std::string get_final_note_name(const FileView& view, std::uint64_t epoch, const std::string& path) {
  return view.get_note_name(fmt::format("final-{}", epoch), path);
}

/// Whether the program has used the content of the original, and no output has had its path.
bool is_kept_input(const VersionJournal::Versions& versions) {
  return versions.size() == 1 && versions.contains(0) && versions.at(0).is_permanent;
}

std::optional<std::uint64_t> hash_real_file(VersionJournal& journal, const std::string& path) try {
  const FileState file{read_attributes(path), path, FileSource::program, path};
  if (file.kind != FileKind::regular) return std::nullopt;
  return ContentHashes(journal).compute_fingerprint(file).hash + file.size;
} catch (const std::system_error&) {  // The file is not readable.
  return std::nullopt;
}

}  // namespace

std::uint64_t ViewEditor::get_last_task_change(std::uint64_t position) const {
  return std::max(task_reads_.get_last_change_position(position), task_states_.get_last_change_position());
}

void ViewEditor::release_task_states(std::uint64_t position) {
  task_reads_.release_changes(position);
  task_states_.release_states(position);
}

void ViewEditor::keep_before_output(const FileState& file, std::uint64_t end_position) {
  usages_.mark_directories_above_output(file.path);
  if (usages_.use_path(file.path).task_access != TaskAccess::none ||
      usages_.use_path(get_parent_path(file.path)).task_access == TaskAccess::listing)
    view_.get_path_notes().record_absence(file);
  if (!role_.is_executing || !task_states_.needs_state(file.path, end_position)) return;
  if (!file.is_versioned() || (file.source == FileSource::original && !file.exists()))
    return keep_for_tasks(file, end_position, false);
  // The output is published only after those tasks, so the real file needs no copy.
  const FileKind kind = overlay_.contains(file.path) ? overlay_.get_entries().at(file.path).kind : file.kind;
  task_states_.add_state({end_position, {{kind}, file.path, file.source, "", file.first_path, file.version}, false});
}

void ViewEditor::keep_for_tasks(const FileState& file, std::uint64_t end_position, bool is_modified) {
  if (!role_.is_executing || !task_states_.needs_state(file.path, end_position)) return;
  if (file.source == FileSource::task && file.exists()) return task_states_.add_state({end_position, file, false});
  if (file.source == FileSource::output)
    return task_states_.add_state(
        {end_position, {{file.kind}, file.path, file.source, "", file.first_path, file.version}, false});
  FileState state = file;
  state.location.clear();
  if (file.exists() && !file.is_directory() && !file.location.empty()) {
    const std::string location = private_files_.allocate_location();
    if (!is_modified && link(file.location.c_str(), location.c_str()) == 0) {
      state.location = location;
    } else if (file.kind == FileKind::symlink) {
      std::error_code error;
      std::filesystem::copy_symlink(file.location, location, error);
      if (!error) state.location = location;
    } else if (role_.are_launches_synchronous) {
      return;  // Another thread of the program makes the change, possibly for the running task.
    }
    state.is_outdated = state.location.empty();
    if (!file.is_kept && file.location == file.first_path && read_attributes(file.location) != file) {
      unlink(location.c_str());  // The writer was faster.
      return keep_for_tasks(view_.resolve_path(file.path, false, internal_access), end_position, is_modified);
    }
  }
  task_states_.add_state({end_position, std::move(state)});
}

void ViewEditor::wait_for_linked_outputs(const FileState& file, const Access& access) {
  if (file.kind == FileKind::symlink && role_.is_writer() && access.caller.can_wait &&
      usages_.use_path(file.path).linked_version > view_.get_output_resolver().get_published_position()) {
    throw RetryRequest{};
  }
}

void ViewEditor::retire_entry(const FileState& file, const Access& access, Retirement retirement, bool is_temporary) {
  const bool is_moved = retirement == Retirement::moved;
  wait_for_linked_outputs(file, access);
  view_.get_history_stores().prepare_change(file.path, access.caller.position);
  directory_attributes_.keep_time(get_parent_path(file.path));
  usages_.set_modification(get_parent_path(file.path), Modification::directory_entries);
  // A further link of a file that stays would be visible to the program.
  keep_for_tasks(
      file, access.caller.position,
      retirement == Retirement::modified || (file.source == FileSource::program && (is_moved || file.link_count > 1)));
  end_position_ = access.caller.position + 1;
  if (file.source == FileSource::original && !file.exists())
    usages_.set_creation_position(file.path, access.caller.position);
  if (!role_.is_writer()) return;
  // An earlier writer has been here.
  if ((file.source == FileSource::original || !file.exists()) && journal_.get_versions().contains(file.path) &&
      read_attributes(file.path) != file) {
    real_files_.check_epoch();
    back_up_file(view_, file.path, file.is_kept ? file.location : "");
  }
  if (!file.is_versioned()) return;
  const std::uint64_t position = access.caller.position;
  if (file.is_directory()) keep_directory_rights(view_, file);
  keep_version(view_, file,
               {.end_position = position,
                .expiry_position = is_moved ? max_position : position,
                .needs_content = is_moved,
                .is_temporary = is_temporary,
                .is_changed_by_program = true});
  // A power loss must not keep the change and lose the entry. While a directory is cleared, a repeat has the same
  // result either way, and the next checkpoint syncs the entries.
  const PathUsage& usage = usages_.use_path(file.first_path);
  const std::string directory = get_parent_path(file.path);
  const bool is_read = usage.is_read() || (file.exists() && path_notes_.has_task_inputs(directory));
  const bool is_listed = usages_.is_listed(directory);
  const bool is_clearing = file.exists() && retirement == Retirement::removed && !is_read && is_listed;
  // An existing file that the program continues, renames or replaces by a copy is needed although it is not observed.
  const bool is_needed = usage.is_observed() || is_read || is_listed || file.exists();
  if (is_needed && !is_clearing && !is_moving_directory_) journal_.prepare_sync()();
}

void ViewEditor::set_change(const std::string& path, OverlayEntry change) {
  has_created_symlink_ |= change.kind == FileKind::symlink;
  OverlayEntry entry = overlay_.copy_entry(path);
  const bool is_declaration = change.source == FileSource::output && change.first_path == path;
  change.end_position = is_declaration || change.kind == FileKind::directory ? entry.end_position : end_position_;
  if (!is_declaration || !entry.location.empty()) {
    ++change_count_;
    ++counters_.write_access_count;
  }
  if (role_.is_writer() && !is_declaration && change.kind != FileKind::absent)
    view_.get_histories().add_program_file(path);
  if (!is_declaration && change.kind != FileKind::absent) record_rights_change(path);
  if (!is_declaration) view_.get_output_resolver().remove_missing_output(path);
  records_.get_log().add_change(path);
  pattern_watches_.add_change(path, is_declaration);
  output_history_.record_change(path, entry, change, end_position_ - 1);
  if (!entry.location.empty() && entry.location != path) unlink(entry.location.c_str());
  changed_mode_locations_.erase(entry.location);
  const std::int64_t time =
      is_declaration && change.visible_time.time != 0 ? change.visible_time.time : get_file_time();
  const VisibleTime directory_time = view_.create_visible_time(time, records_.get_start_time());
  if (change.kind == FileKind::directory && change.source == FileSource::program) change.visible_time = directory_time;
  if (overlay_.has_source(get_parent_path(path), FileSource::program) && (is_declaration || entry.kind != change.kind))
    overlay_.set_visible_time(get_parent_path(path), directory_time);
  overlay_.set_entry(path, std::move(change));
  // Python, for one, lists a directory again only if its time has changed.
  if (const std::string* proxy = private_files_.find_proxy(get_parent_path(path)))
    utimensat(AT_FDCWD, proxy->c_str(), nullptr, 0);
}

void ViewEditor::record_rights_change(const std::string& path) {
  const OverlayEntry* change = overlay_.find_entry(path);
  if (change != nullptr && !change->is_temporary) path_notes_.record_rights_change(path);
}

void ViewEditor::record_descriptor_mode(const std::string& location) {
  record_rights_change(private_files_.translate_proxy(location));
  if (!role_.is_writer()) changed_mode_locations_.insert(location);
}

void ViewEditor::add_directory_change(const std::string& path, const Access& access) {
  directory_end_positions_[path] = end_position_ = access.caller.position + 1;
}

std::uint64_t ViewEditor::get_end_position(const std::string& path) const {
  const OverlayEntry* change = overlay_.find_entry(path);
  const auto position = directory_end_positions_.find(path);
  return std::max(change != nullptr ? change->end_position : 0,
                  position != directory_end_positions_.end() ? position->second : 0);
}

void ViewEditor::mark_removed(const FileState& file) {
  const std::string& path = file.path;
  const bool was_original = file.source == FileSource::original && file.first_path == path;
  const bool is_temporary = overlay_.copy_entry(path).is_temporary;
  set_change(path, {.was_original = was_original});
  directory_attributes_.forget_directory(path);
  directory_end_positions_.erase(path);
  private_files_.remove_proxy(path);
  // A program may use a new name in every step.
  if (is_temporary) return forget_path(path);
  if (file.source != FileSource::program || file.kind != FileKind::regular || !is_unobserved_removal(path)) return;
  removed_paths_.insert(path);
  forget_old_removals();
}

bool ViewEditor::is_unobserved_removal(const std::string& path) const {
  const OverlayEntry* change = overlay_.find_entry(path);
  const PathUsage& usage = usages_.get_usage(path);
  const auto versions = journal_.get_versions().find(path);
  const auto is_absent_original = [](const auto& entry) { return entry.first == 0 && !entry.second.exists(); };
  return change != nullptr && change->source == FileSource::program && change->kind == FileKind::absent &&
         !usage.original_attributes.value_or(FileAttributes{}).exists() && !usage.is_observed() &&
         usage.output.last_version == 0 && !usage.is_above_output &&
         (versions == journal_.get_versions().end() || std::ranges::all_of(versions->second, is_absent_original));
}

void ViewEditor::forget_old_removals() {
  if (removed_paths_.size() < max_removed_path_count) return;
  const std::set<std::uint64_t> abandoned_positions = list_abandoned_positions(view_);
  for (const std::string& path : std::exchange(older_removed_paths_, std::exchange(removed_paths_, {}))) {
    // The installation must remove a file that an earlier writer has left.
    if (!older_removed_paths_.contains(path) && is_unobserved_removal(path) && !read_attributes(path).exists() &&
        !abandoned_positions.contains(usages_.get_usage(path).creation_position))
      forget_path(path);
  }
}

void ViewEditor::forget_path(const std::string& path) {
  forgotten_paths_.set(get_path_bit(path));
  overlay_.remove_entry(path);
  usages_.forget_path(path);
  records_.forget_lookup(path);
  if (is_moving_directory_) {
    moved_temporary_paths_.push_back(path);
  } else if (role_.is_writer()) {
    journal_.remove_versions(path);
  }
}

void ViewEditor::replace_file(const FileState& file, const Access& access, bool is_temporary,
                              const std::function<void(const std::string& location)>& create) {
  is_temporary &= file.source == FileSource::original;
  retire_entry(file, access, Retirement::modified, is_temporary);
  const bool is_writer = role_.is_writer();
  const std::string location =
      is_writer ? real_files_.allocate_location(file.path) : private_files_.allocate_location();
  try {
    create(location);
    if (is_writer) real_files_.move_copy(location, file.path);
  } catch (const RetryRequest&) {
    unlink(location.c_str());
    throw;
  } catch (const std::system_error& error) {
    unlink(location.c_str());
    // Another user has taken the name since its allocation.
    if (is_writer && error.code() == std::errc::file_exists) throw RetryRequest{};
    if (is_writer && !file.exists()) throw;
    throw_disk_error(error.code().value(),
                     fmt::format("cannot create {} copy of {}: {}", is_writer ? "the program's" : "this node's",
                                 view_.format_path(file.path), error.what()));
  }
  const std::string& final_location = is_writer ? file.path : location;
  task_reads_.forget_file(read_file_id(final_location));
  set_change(file.path,
             {.kind = read_attributes(final_location).kind, .location = final_location, .is_temporary = is_temporary});
}

// A task writes its note and then reads the journal, and the writer does the reverse, so one of them sees the other.
void ViewEditor::announce_task_read(const FileState& file, const Caller& caller) {
  std::string directory = get_parent_path(file.first_path);
  // A store may have a directory for each chunk.
  if (caller.is_untracked) directory = PathNotes::get_chunk_group(directory);
  if (file.source != FileSource::original || !task_directories_.insert(directory).second) return;
  path_notes_.record_task_inputs(directory);
  if (journal_.read_new_entries(file.first_path)) throw RetryRequest{};
}

Descriptor ViewEditor::adopt_original(const FileState& file, const Access& access, int open_flags) {
  if (!role_.is_writer() || file.source != FileSource::original || file.link_count != 1 || file.is_kept ||
      file.location != file.path) {
    return Descriptor();
  }
  Descriptor descriptor = open_location(file, open_flags);  // Before the epoch is checked: see prepare_modification().
  const std::uint64_t position = access.caller.position;
  keep_version(view_, file, {.end_position = position, .expiry_position = position, .is_modified_in_place = true});
  if (path_notes_.has_task_inputs(get_parent_path(file.path))) return Descriptor();
  retire_entry(file, access, Retirement::modified);
  real_files_.mark_directory(file.path);
  set_change(file.path, {.kind = FileKind::regular, .location = file.path});
  return descriptor;
}

void ViewEditor::prepare_modification(const FileState& file, const Access& access, int open_flags) {
  // A later writer gives the path a new inode, so a descriptor that was opened before this check cannot reach its file.
  if (role_.is_writer()) real_files_.check_epoch();
  const FileId id = read_file_id(file.location);
  (open_flags & O_TRUNC) != 0 ? task_reads_.add_write(id, access.caller.position)
                              : task_reads_.add_change(id, access.caller.position);
  file.link_count > 1 ? pattern_watches_.add_linked_change(id) : pattern_watches_.add_change(file.path);
  ++change_count_;
  ++counters_.write_access_count;
}

void ViewEditor::create_directory(const FileState& file, const Access& access, mode_t mode, mode_t mask,
                                  bool is_temporary) {
  retire_entry(file, access, Retirement::removed, is_temporary);
  if (changes_real_entries() || !role_.is_writer()) directory_attributes_.create_directory(file.path, mode, mask);
  set_change(file.path, {.kind = FileKind::directory, .is_temporary = is_temporary});
}

void ViewEditor::remove_entry(const FileState& file, const Access& access) {
  if (file.is_directory()) directory_attributes_.keep_time(file.path);
  // The journal has all former entries of an empty directory, so a real one that appears later is no original.
  FileState retired_file = file;
  retired_file.is_complete |= file.is_directory() && file.source == FileSource::original;
  retire_entry(retired_file, access);
  remove_store_part(view_, file);
  if (changes_real_entries()) real_files_.remove_file(file.path);
  mark_removed(file);
}

FileState ViewEditor::locate_real_inode(FileState source, const std::string& path) {
  const OverlayEntry* change = overlay_.find_entry(path);
  if (source.source == FileSource::output && change != nullptr && change->first_path == source.first_path &&
      change->version == source.version && read_attributes(path).kind == FileKind::regular &&
      has_kept_content(source) && read_attributes(path).size == source.size &&
      (read_file_id(path) == read_file_id(source.location) || is_prefix_of(path, source.location))) {
    source.location = path;
  }
  return source;
}

void ViewEditor::link_version(const FileState& source, const std::string& path, bool should_copy) {
  if (source.location.empty()) {
    throw Error(fmt::format("the program renames {} to {}, but the machine of rank 0 does not have that file",
                            view_.format_path(source.first_path), view_.format_path(path)));
  }
  const std::string location = real_files_.allocate_location(path);
  (should_copy ? copy_file : link_or_copy_file)(source.location, location, view_.format_path(path));
  if (read_file_id(location) != read_file_id(source.location)) sync_regular_file(location);
  real_files_.move_copy(location, path);
}

void ViewEditor::restore_real_file(const FileState& file, mode_t mode, bool needs_content) {
  const FileAttributes real = read_attributes(file.path);
  const bool is_outdated = needs_content && file.source == FileSource::original && has_kept_content(file) &&
                           (real.size != file.size || real.modification_time != file.modification_time);
  if (file.exists() ? real.kind == FileKind::regular && real.mode == mode && !is_outdated
                    : real.kind != FileKind::regular)
    return;
  real_files_.check_epoch();
  back_up_file(view_, file.path, file.location);
  if (!file.exists()) return real_files_.remove_file(file.path);
  if (!file.location.empty() && file.location != file.path) link_version(file, file.path);
  chmod(file.path.c_str(), mode);
}

bool ViewEditor::matches_real_tree(const FileState& directory) {
  if (!read_attributes(directory.path).is_directory()) return false;
  std::map<std::string, FileKind> real_entries = read_directory(directory.path);
  const std::string marker = journal_.get_marker_path(directory.path + '/');
  real_entries.erase(get_file_name(marker));
  if (real_entries != list_entries(view_, directory, internal_access)) return false;
  return std::ranges::all_of(real_entries, [&](const auto& entry) {
    const FileState file = view_.resolve_entry(directory, entry.first, internal_access);
    if (file.is_directory()) return matches_real_tree(file);
    return !file.is_versioned() || read_attributes(file.path) == file;
  });
}

void ViewEditor::move_entry(const FileState& source, const FileState& destination, const Access& access) {
  // A real directory that holds the files of later launches, or of a failed epoch, must stay.
  if (!role_.is_writer() || !source.is_directory() || !matches_real_tree(source) ||
      (read_attributes(destination.path).exists() && !(destination.exists() && matches_real_tree(destination)))) {
    return move_tree(source, destination, access);
  }
  is_moving_directory_ = true;
  const absl::Cleanup cleanup = [this] {
    is_moving_directory_ = false;
    moved_temporary_paths_.clear();
  };
  try {
    move_tree(source, destination, access);
    journal_.prepare_sync()();
    real_files_.move_file(source.path, destination.path);
    // A real file without an entry counts as an original, for the other nodes and for a recovery.
    for (const std::string& path : moved_temporary_paths_) journal_.remove_versions(path);
  } catch (const std::system_error& error) {
    throw Error(fmt::format("cannot rename {} to {}: {}", view_.format_path(source.path),
                            view_.format_path(destination.path), error.what()));
  }
}

void ViewEditor::move_tree(const FileState& source, const FileState& destination, const Access& access) {
  if (!source.exists()) return;  // Its task was skipped.
  // The real rename follows the changes of the view, which then no longer shows the outputs that it ends.
  if (is_moving_directory_ && source.source == FileSource::output && overlay_.contains(source.path))
    real_files_.prepare_removal(source.path);
  if (source.is_directory()) {
    if (!role_.is_writer()) directory_attributes_.get_proxy(source);
    const std::string* proxy = private_files_.find_proxy(source.path);
    const std::optional<std::int64_t> time = proxy != nullptr ? read_directory_time(*proxy) : std::nullopt;
    if (!destination.exists()) create_directory(destination, access, S_IRWXU, 0, false);
    for (const auto& [name, kind] : list_entries(view_, source, access)) {
      if (name == bytecode_cache_name) {  // It is no part of the view.
        if (changes_real_entries()) rename((source.path + '/' + name).c_str(), (destination.path + '/' + name).c_str());
        continue;
      }
      move_tree(view_.resolve_entry(source, name, access),
                view_.resolve_path(destination.path + '/' + name, false, internal_access), access);
    }
    if (time) set_modification_time(*proxy, *time);
    if (changes_real_entries()) directory_attributes_.copy_real_rights(source, destination.path);
    if (is_moving_directory_) unlink(journal_.get_marker_path(source.path + '/').c_str());
    private_files_.rename_proxy(source.path, destination.path);
    // The real rename replaces the destination, so no node may stage a later output there before it.
    OverlayEntry moved = overlay_.contains(destination.path) ? overlay_.copy_entry(destination.path)
                                                             : OverlayEntry{.kind = FileKind::directory};
    moved.end_position = access.caller.position + 1;
    moved.visible_time = source.visible_time;
    overlay_.set_entry(destination.path, std::move(moved));
    return remove_entry(source, access);
  }
  output_history_.prepare_link(source);
  retire_entry(source, access, Retirement::moved);
  retire_entry(destination, access);
  const bool is_writer = changes_real_entries();
  if (source.is_versioned()) {
    if (is_writer) link_version(locate_real_inode(source, source.path), destination.path);
    if (is_writer) real_files_.remove_file(source.path);
    set_change(destination.path, {source.source, source.kind, "", source.first_path, source.version});
  } else if (source.location == source.path && role_.is_writer()) {
    if (is_writer) real_files_.move_file(source.path, destination.path);
    set_change(destination.path, {.kind = source.kind, .location = destination.path});
  } else {
    const std::string location = private_files_.allocate_location();
    link_or_copy_file(source.location, location, view_.format_path(source.path));
    if (is_writer) real_files_.remove_file(source.path);
    set_change(destination.path, {.kind = source.kind, .location = location});
  }
  overlay_.set_copied_key(destination.path, overlay_.copy_entry(source.path).copied_key);
  overlay_.set_visible_time(destination.path, source.visible_time);
  mark_removed(source);
}

void ViewEditor::link_entry(const FileState& source, const FileState& destination, const Access& access) {
  if (!source.is_versioned()) {
    replace_file(destination, access, false,
                 [&](const std::string& location) { std::filesystem::create_hard_link(source.location, location); });
    overlay_.set_visible_time(destination.path, source.visible_time);
    if (source.source == FileSource::program)
      overlay_.set_copied_key(destination.path, overlay_.copy_entry(source.path).copied_key);
    return;
  }
  output_history_.prepare_link(source);
  retire_entry(destination, access);
  usages_.add_program_read(source.first_path);  // Its content must outlast either path.
  if (role_.is_writer()) {
    // The other nodes must find the earlier link count of an original in the journal.
    if (source.source == FileSource::original) keep_version(view_, source, {.is_permanent = true});
    link_version(locate_real_inode(source, source.path), destination.path);
    keep_version(view_, source, {.is_permanent = true});
  }
  set_change(destination.path, {source.source, source.kind, "", source.first_path, source.version});
  overlay_.set_visible_time(destination.path, source.visible_time);
}

void ViewEditor::keep_original(const std::string& path, const OverlayEntry& change) {
  const std::optional<FileAttributes> attributes = usages_.use_path(path).original_attributes;
  if (!attributes || journal_.get_versions().contains(path)) return;
  // The journal forgets a temporary file that was removed, so this may be a new file of the user.
  if (journal_.get_recent_epochs().size() > 1 && change.source == FileSource::program)
    back_up_file(view_, path, change.location);
  FileState original{*attributes, path, FileSource::original, read_attributes(path) == attributes ? path : "", path};
  keep_version(view_, original,
               {.end_position = 0,
                .expiry_position = 0,
                .needs_content = true,
                .is_temporary = change.is_temporary,
                .is_changed_by_program = change.source == FileSource::program});
}

void ViewEditor::keep_absent_originals() {
  journal_.read_new_entries({});
  if (journal_.get_writer_epoch() >= role_.start_epoch) return;
  std::vector<std::string> vacated_paths;
  for (const auto& [path, change] : overlay_.get_entries()) {
    const bool is_created_by_task =
        (change.source == FileSource::output && change.first_path == path) || usages_.use_path(path).is_above_output;
    if (is_created_by_task && usages_.use_path(path).original_attributes == FileAttributes{})
      keep_original(path, change);
    // The program has renamed or linked this original, and the restoration of an output is about to replace it.
    const OverlayEntry* first = overlay_.find_entry(change.first_path);
    if (change.source != FileSource::original || first == nullptr || first->source != FileSource::output) continue;
    keep_original(change.first_path, *first);
    if (first->end_position != 0) vacated_paths.push_back(change.first_path);
  }
  journal_.prepare_sync()();
  // The output may be a store, or stay on another machine.
  for (const std::string& path : vacated_paths) {
    if (const FileState original = view_.find_original(path);
        has_kept_content(original) && read_attributes(path) == original)
      real_files_.remove_file(path);
  }
}

void ViewEditor::install_copy(const std::string& path, const OverlayEntry& change) {
  private_files_.require_complete_copies(view_.format_path(path));
  const std::string location = real_files_.allocate_location(path);
  // The copies share one file system. read_file_id() would follow a symbolic link.
  const auto [installed, is_first_link] = installed_paths_.try_emplace(read_attributes(change.location).inode, path);
  link_or_copy_file(is_first_link ? change.location : installed->second, location, view_.format_path(path));
  const bool is_original = read_attributes(path) == view_.find_original(path);
  if (!is_original) back_up_file(view_, path, change.location);
  // The user may have changed the rights of the real file, or this invocation may have another umask.
  if ((!is_original || change.copied_key != 0) && !change.is_temporary && !path_notes_.has_rights_change(path) &&
      !changed_mode_locations_.contains(change.location)) {
    constexpr mode_t shared_bits = S_IRWXG | S_IRWXO;
    // An original has the mode from before the program's changes.
    const mode_t mode = read_attributes(location).mode;
    const mode_t real_mode = is_original ? mode : read_attributes(path).mode;
    copy_extended_attributes(path, location);
    copy_access_rights(path, location, (mode & ~shared_bits) | (real_mode & shared_bits));
  }
  real_files_.move_copy(location, path);
}

void ViewEditor::restore_copy_times() {
  constexpr std::int64_t time_step_nanoseconds = 1000;  // A time in seconds as a double resolves this much.
  std::multimap<std::int64_t, std::string, std::greater<>> paths_by_time;
  for (const auto& [path, change] : overlay_.get_entries()) {
    if (change.kind != FileKind::regular || change.location.empty() || change.location == path) continue;
    const FileAttributes copy = read_attributes(change.location);
    paths_by_time.emplace(copy.modification_time, path);
    // The installed file may have another inode.
    overlay_.set_visible_time(path, view_.add_last_write(change.visible_time, copy.inode));
  }
  // The limits that the later files impose. Only a status change time is sure to follow the last write.
  struct Limits {
    std::int64_t modification_time = INT64_MAX;
    std::int64_t change_time = INT64_MAX;
  } limits, next_limits;
  std::int64_t previous_copy_time = INT64_MAX;
  const std::int64_t start_time = journal_.read_start_time();
  for (const auto& [copy_time, path] : paths_by_time) {
    // The order of the copies within one tick of the clock is unknown, so they do not limit each other.
    if (std::exchange(previous_copy_time, copy_time) != copy_time) limits = next_limits;
    const std::string& location = overlay_.get_entries().at(path).location;
    const FileAttributes real = read_attributes(path);
    // The program has set that time, or has not changed the file.
    if (real.modification_time == copy_time || copy_time > read_change_time(location)) continue;
    const std::int64_t change_time = read_change_time(path);
    const bool is_backdated = real.modification_time < start_time && real.modification_time != change_time;
    std::int64_t time = std::min(copy_time, limits.modification_time);
    if (real.kind == FileKind::regular && real.modification_time <= std::min(copy_time, limits.change_time) &&
        !is_backdated && real != view_.find_original(path) && real.size == read_attributes(location).size &&
        is_prefix_of(location, path)) {
      time = real.modification_time;
      next_limits.change_time = std::min(next_limits.change_time, change_time);
    }
    if (time == copy_time) continue;
    set_modification_time(location, time);
    view_.forget_last_write(read_attributes(location).inode);
    const std::int64_t visible_time = overlay_.copy_entry(path).visible_time.translate_time(copy_time);
    // A file system may round to seconds.
    overlay_.set_visible_time(path, {visible_time, time - time % nanoseconds_per_second, time});
    next_limits.modification_time = std::min(next_limits.modification_time, time - time_step_nanoseconds);
  }
}

void ViewEditor::install_version(const std::string& path) {
  FileState source = view_.resolve_path(path, false, internal_access);
  const std::string restored_location = output_history_.take_restored_file(path);
  const absl::Cleanup cleanup = [&] { unlink(restored_location.c_str()); };
  const bool is_restored = !restored_location.empty() && !has_kept_content(source);
  if (is_restored) static_cast<FileAttributes&>(source) = read_attributes(source.location = restored_location);
  // See OutputHistory::expire_removed_outputs().
  if (const KeptVersion* kept = journal_.find_version(source.first_path, source.version);
      source.source == FileSource::output && source.is_kept && source.location.empty() && kept != nullptr &&
      kept->expiry_position + 1 == overlay_.get_entries().at(path).end_position) {
    return;
  }
  // Without the journal and the copies, a machine has at most the latest output of each path. That may follow the
  // checkpoint, if this epoch has gone back to an older one.
  bool is_available = source.exists();
  if (source.source == FileSource::output && !source.is_kept && !is_restored) {
    for (std::string prefix = source.first_path; !prefix.empty(); prefix = get_parent_path(prefix)) {
      const std::uint64_t last_version = usages_.use_path(prefix).output.last_version;
      is_available &= last_version <= source.version && (last_version == 0 || source.version > role_.start_position ||
                                                         !view_.get_histories().is_after_checkpoint(prefix));
    }
  }
  if (is_available) {
    keep_version(view_, source, {.needs_content = true});
    if (read_attributes(path) != view_.find_original(path)) back_up_file(view_, path, source.location);
  } else {
    source.location.clear();
  }
  const std::string& first_link =
      installed_versions_.try_emplace({source.first_path, source.version}, path).first->second;
  const std::string& other_path = first_link != path ? first_link : source.first_path;
  link_version(other_path != path ? locate_real_inode(source, other_path) : source, path);
}

bool ViewEditor::has_kept_tree(const FileState& file) {
  if (!file.is_directory()) return file.is_versioned() && has_kept_content(file);
  return file.is_complete && std::ranges::all_of(list_entries(view_, file, internal_access), [&](const auto& entry) {
           return has_kept_tree(view_.resolve_entry(file, entry.first, internal_access));
         });
}

void ViewEditor::link_tree(const FileState& file) {
  if (!file.is_directory()) {
    if (read_attributes(file.path) == file) return;
    back_up_file(view_, file.path, file.location);
    real_files_.prepare_removal(file.path);  // Before the temporary file of link_version() changes the store.
    // Compressors refuse a file that has a second link. keep_version() separates only the others at a read.
    const KeptVersion* kept = journal_.find_version(file.first_path, file.version);
    return link_version(file, file.path, kept != nullptr && kept->is_permanent);
  }
  for (const auto& [name, kind] : list_entries(view_, file, internal_access))
    link_tree(view_.resolve_entry(file, name, internal_access));
}

void ViewEditor::restore_ended_output(const std::string& path, std::uint64_t version) {
  const KeptVersion* kept = journal_.find_version(path, version);
  if (kept == nullptr || kept->version != version) return;
  const FileState file = view_.resolve_path(path, false, internal_access);
  if (kept->is_changed_by_program) {
    if (has_kept_tree(file)) link_tree(file);
  } else if (file.is_directory() && read_attributes(path).is_directory()) {
    // The program may have ended only some members of a store.
    for (const auto& [name, kind] : list_entries(view_, file, internal_access)) {
      if (const std::string member_path = fmt::format("{}/{}", path, name); !overlay_.contains(member_path))
        restore_ended_output(member_path, version);
    }
  }
}

void ViewEditor::remove_later_members(const std::string& directory) {
  for (const auto& [name, kind] : read_directory(directory)) {
    const std::string path = Path(directory) / name;
    const OverlayEntry* change = overlay_.find_entry(path);
    if (change == nullptr && !name.starts_with(hidden_name_prefix)) {
      back_up_tree(view_, path);
      real_files_.remove_tree(path);
    } else if (change != nullptr && change->source == FileSource::program && kind == FileKind::directory) {
      remove_later_members(path);
    }
  }
}

void ViewEditor::install_removal(const std::string& path, const OverlayEntry& change) {
  if (view_.get_history_stores().is_in_later_store(path)) return;
  // Another file in the place of a removed original is the user's, or one that the program will write again.
  const FileAttributes real = read_attributes(path);
  const bool is_original = real == view_.find_original(path);
  if (!is_original && change.was_original) return;
  // The program has removed an output, which is still there or which this epoch has restored.
  const std::uint64_t version = usages_.use_path(path).output.last_version;
  const KeptVersion* output = version != 0 ? journal_.find_version(path, version) : nullptr;
  const bool is_output = version != 0 && (output == nullptr || output->version != version || real == *output ||
                                          read_change_time(path) >= role_.start_time);
  if (version != 0 ? !is_output : !is_original) back_up_file(view_, path);
  real_files_.remove_file(path);
}

std::vector<std::pair<int, std::string>> ViewEditor::install_changes(const std::vector<OpenFile>& open_files) {
  std::vector<std::pair<int, std::string>> reopened_files;
  if (usages_.get_entries().empty() && overlay_.get_entries().empty()) return reopened_files;
  real_files_.check_epoch();
  // The journal of this machine lacks the originals if another machine had rank 0.
  for (const auto& [path, change] : overlay_.get_entries()) keep_original(path, change);
  journal_.prepare_sync()();
  directory_attributes_.make_writable();
  restore_copy_times();

  for (auto& [path, change] : overlay_.get_entries()) {
    if (change.source == FileSource::program && change.kind == FileKind::directory) {
      directory_attributes_.install_directory(path);
      if (path_notes_.may_hold_later_store(path)) remove_later_members(path);
    } else if (!change.location.empty() && change.location != path) {
      install_copy(path, change);
      if (change.kind == FileKind::fifo) continue;  // One end may be open, and the real one may be a copy.
      const FileId id = read_file_id(change.location);
      const auto is_stale = [&, &change = change, installed_id = read_file_id(path)](const OpenFile& file) {
        return file.id == id && id != installed_id && change.kind == FileKind::regular;
      };
      if (std::ranges::any_of(open_files, [&](const OpenFile& file) { return is_stale(file) && file.descriptor < 0; }))
        continue;
      for (const OpenFile& file : open_files) {
        if (is_stale(file)) reopened_files.emplace_back(file.descriptor, path);
      }
      unlink(change.location.c_str());
      overlay_.set_location(path, path);
    } else if (!change.first_path.empty() && (change.first_path != path || output_history_.has_link(path))) {
      install_version(path);
    } else if (change.source == FileSource::output && records_.is_resume() && !change.is_history) {
      restore_ended_output(path, change.version);
    }
  }
  output_history_.install_hidden_files([this](const std::string& path, OverlayEntry& change) {
    change.was_original ? install_removal(path, change) : install_copy(path, change);
  });
  for (auto entry = overlay_.get_entries().rbegin(); entry != overlay_.get_entries().rend(); ++entry) {
    const auto& [path, change] = *entry;
    if (change.source == FileSource::program && change.kind == FileKind::absent) install_removal(path, change);
  }
  directory_attributes_.install_modes();
  installed_paths_.clear();
  installed_versions_.clear();
  return reopened_files;
}

void ViewEditor::install_remaining_copies() {
  for (auto& [path, change] : overlay_.get_entries()) {
    if (role_.is_writer() && !change.location.empty() && change.location != path) install_copy(path, change);
  }
}

void ViewEditor::record_final_contents() {
  if (!role_.is_writer()) return;
  if (journal_.is_created()) journal_.read_new_entries({});
  if (!journal_.get_versions().empty()) real_files_.check_epoch();  // See back_up_abandoned_files().
  for (const auto& [path, versions] : journal_.get_versions()) {
    const OverlayEntry* change = overlay_.find_entry(path);
    if (!is_kept_input(versions) || change == nullptr || change->location.empty()) continue;
    sync_regular_file(path);  // After a power loss, the note alone would make the file look edited.
    if (const auto hash = hash_real_file(journal_, path))
      journal_.write_note(get_final_note_name(view_, role_.epoch, path), *hash);
  }
}

void ViewEditor::verify_final_contents() {
  for (const auto& [path, usage] : usages_.get_entries()) {
    if (!journal_.read_note(view_.get_note_name("task", path))) continue;
    throw Error(fmt::format("cannot regenerate {}, because tasks have written to it; declare an output file instead",
                            view_.format_path(path)));
  }
  journal_.read_new_entries({});
  for (const auto& [path, versions] : journal_.get_versions()) {
    if (!is_kept_input(versions) || (!usages_.contains(path) && journal_.belongs_to_original_case(path))) continue;
    const auto hash = journal_.read_note(get_final_note_name(view_, journal_.get_writer_epoch(), path));
    if (!hash || hash_real_file(journal_, path).value_or(*hash) == hash) continue;
    // A job script may stage the input again at each start.
    if (const std::string original = journal_.get_content_path(versions.at(0));
        read_attributes(path).size == versions.at(0).size && is_prefix_of(path, original))
      continue;
    throw Error(
        fmt::format("{} has changed since the run ended, and --resume would overwrite it, because the program "
                    "opens it for writing. Rename it, and the run regenerates its own version",
                    view_.format_path(path)));
  }
}

}  // namespace reprise::files
