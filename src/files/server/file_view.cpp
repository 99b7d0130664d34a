#include "files/server/file_view.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <xxhash.h>

#include "files/server/file_backups.hpp"
#include "files/server/later_outputs.hpp"
#include "files/server/read_tracking.hpp"
#include "files/server/system_files.hpp"

namespace reprise::files {
namespace {

constexpr int max_symlink_count = 40;

bool is_node_directory_name(std::string_view name) {
  constexpr std::string_view prefix = "node-";
  return name.starts_with(prefix) && name != prefix &&
         name.find_first_not_of("0123456789", prefix.size()) == std::string_view::npos;
}

}  // namespace

std::uint64_t compute_inode_key(const FileAttributes& file) {
  return XXH3_64bits_withSeed(&file.inode, sizeof file.inode, file.size);
}

FileView::FileView(ViewOptions options, Counters& counters)
    : options_(std::move(options)),
      counters_(counters),
      journal_(options_.journal_parent_directory, options_.history_id, options_.working_directory,
               std::bind_front(&FileView::remove_temporary_file, this)),
      records_(journal_, role_, options_.working_directory, counters.record_count,
               std::bind_front(&FileView::find_original, this), options_.has_other_machines(), options_.input_log),
      output_resolver_(*this, counters),
      history_stores_(*this, counters) {}

void FileView::set_role(const ViewRole& role) {
  role_ = role;
  counters_.needs_write_times = needs_visible_times();
  journal_.select_start(role.epoch, {role.start_position, role.start_epoch});
  output_resolver_.set_published_position(0);
}

void FileView::start_execution(std::uint64_t position) {
  role_.is_executing = true;
  counters_.needs_write_times = needs_visible_times();
  // The waits of a fast-forward do not cover the outputs that this epoch restores.
  output_resolver_.set_published_position(role_.are_outputs_synchronous ? position : 0);
}

void FileView::skip_to_position(std::uint64_t position) {
  overlay_.forget_removals();
  skipped_position_ = position;
  disable_visible_times();
}

std::string FileView::get_note_name(std::string_view kind, const std::string& path) const {
  const std::string name = format_path(path);
  return fmt::format("{}-{:016x}", kind, XXH3_64bits(name.data(), name.size()));
}

// Machines number their devices differently, so the mount point stands for a device.
std::uint64_t FileView::get_file_system_key(const std::string& path) const {
  const std::string directory = get_parent_path(path);
  if (const auto entry = file_system_keys_.find(directory); entry != file_system_keys_.end()) return entry->second;
  const FileId id = read_file_id(directory + '/');
  if (id == FileId{}) return directory.empty() ? 0 : get_file_system_key(directory);
  if (id.first == read_file_id(options_.working_directory).first) return file_system_keys_[directory] = 0;
  const bool is_mount_point = directory.empty() || read_file_id(get_parent_path(directory) + '/').first != id.first;
  const std::string name = format_path(directory);
  return file_system_keys_[directory] =
             is_mount_point ? XXH3_64bits(name.data(), name.size()) : get_file_system_key(directory);
}

std::uint64_t FileView::get_content_key(const FileState& file) const {
  if (file.source == FileSource::original) return compute_inode_key(file) + get_file_system_key(file.first_path);
  const std::string name = fmt::format("{}/{}", file.version, format_path(file.first_path));
  return XXH3_64bits(name.data(), name.size());
}

std::uint64_t FileView::get_legacy_output_key(const FileState& file) const {
  const std::string name = format_path(file.first_path);
  return XXH3_64bits_withSeed(name.data(), name.size(), file.version);
}

void FileView::remove_temporary_file(const std::string& path) {
  if (overlay_.contains(path)) return;  // This process has chosen the same name.
  // An earlier invocation may have ended with results in a temporary directory.
  (records_.is_resume() ? back_up_tree : back_up_file)(*this, path, {});
  std::error_code ignored;
  std::filesystem::remove_all(path, ignored);
}

std::string FileView::get_private_bytecode_cache(const FileState& directory) const {
  if (role_.is_writer() || directory.source != FileSource::program) return {};
  return get_bytecode_directory(directory.path) + '/' + bytecode_cache_name;
}

std::string FileView::get_bytecode_directory(const std::string& path) const {
  return options_.private_directory + "/bytecode" + path;
}

void FileView::move_private_bytecode_caches(const std::string& old_path, const std::string& new_path) const {
  if (!read_attributes(get_bytecode_directory(old_path)).exists()) return;
  const std::string destination = get_bytecode_directory(new_path);
  std::filesystem::remove_all(destination);
  std::filesystem::create_directories(destination);
  std::filesystem::rename(get_bytecode_directory(old_path), destination);
}

bool FileView::is_direct(const std::string& path) const {
  const std::string name = get_file_name(path);
  return name.starts_with(hidden_name_prefix) || name == bytecode_cache_name || path.ends_with("-packages/reprise") ||
         path == options_.journal_parent_directory ||
         (is_node_directory_name(name) && get_parent_path(path) == options_.run_directory) ||
         std::ranges::count(options_.direct_paths, path) != 0;
}

FileState FileView::resolve_path(const std::string& path, bool should_follow, const Access& access,
                                 std::vector<FileState>* links) {
  std::deque<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  should_follow |= path.ends_with('/');
  std::vector<FileState> states{{{FileKind::directory}}};
  int symlink_count = 0;
  bool are_links_original = true;
  while (!names.empty()) {
    const FileState& directory = states.back();
    if (!directory.is_directory() && access.caller.scope != Scope::runtime) {
      record_lookup(*this, directory, access);
      throw_errno(directory.exists() ? ENOTDIR : ENOENT);
    }
    const std::string name = std::move(names.front());
    names.pop_front();
    if (name == ".." && states.size() > 1) states.pop_back();
    if (name == "." || name == "..") continue;

    const std::string entry_path = directory.path + '/' + name;
    std::string whole_path = entry_path;
    for (const std::string& later_name : names) whole_path += '/' + later_name;
    if (name == bytecode_cache_name && access.caller.scope != Scope::runtime) {
      if (const std::string cache = get_private_bytecode_cache(directory); !cache.empty()) {
        std::filesystem::create_directories(get_parent_path(cache));
        return {{}, cache + whole_path.substr(entry_path.size()), FileSource::direct};
      }
    }
    if ((is_direct(entry_path) || is_system_path(whole_path)) && !is_within(options_.working_directory, entry_path))
      return {{}, path.ends_with('/') ? whole_path + '/' : whole_path, FileSource::direct};
    FileState state = resolve_entry(directory, name, access);
    // A look-up that has failed at this directory or link has recorded it as absent.
    if (access.caller.scope == Scope::program && (state.is_directory() || state.kind == FileKind::symlink) &&
        records_.is_missed(state.first_path))
      record_lookup(*this, state, access);
    if (state.kind != FileKind::symlink || (names.empty() && !should_follow)) {
      states.push_back(std::move(state));
      continue;
    }
    if (++symlink_count > max_symlink_count) throw_errno(ELOOP);
    are_links_original &= state.source == FileSource::original && state.first_path == state.path;
    if (links != nullptr) links->push_back(state);
    std::error_code error;
    const std::string target = std::filesystem::read_symlink(state.location, error);
    if (error && state.location == state.first_path) throw RetryRequest{};  // The writer has just removed it.
    if (error) throw std::system_error(error);
    if (access.caller.scope != Scope::runtime && !access.caller.is_untracked && is_input(state))
      records_.get_repeated_inputs().repeat_link(state.first_path, target, access.caller.scope);
    const std::vector<std::string> target_names = absl::StrSplit(target, '/', absl::SkipEmpty());
    names.insert(names.begin(), target_names.begin(), target_names.end());
    if (target.starts_with('/')) states.resize(1);
  }
  FileState state = std::move(states.back());
  if (path.ends_with('/') && state.exists() && !state.is_directory()) throw_errno(ENOTDIR);
  if (symlink_count != 0 && are_links_original && state.first_path == state.path) state.linked_path = path;
  if (state.path.empty()) state.path.push_back('/');
  if (state.path == "/" || state.kind == FileKind::special) state.source = FileSource::direct;
  return state;
}

FileState FileView::resolve_entry(const FileState& directory, const std::string& name, const Access& access) {
  const bool is_complete = history_stores_.enter_directory(directory, access);
  FileState file{{}, directory.path + '/' + name};
  deferred_outputs_.expand_path(file.path);
  if (const TaskState* state = task_states_.find_state(file.path, access.caller)) {
    file = state->file;
    if (!state->is_resolved && file.is_versioned()) resolve_version(file, false, access);
    if (file.source == FileSource::task)
      static_cast<FileAttributes&>(file) = read_attributes(file.location = file.path);
    return file;
  }
  file.first_path = file.path;
  const OverlayEntry* change = overlay_.find_entry(file.path);
  if (change != nullptr) {
    const FileAttributes attributes{change->kind, get_default_mode(change->kind)};
    file = {attributes, file.path, change->source, change->location, change->first_path, change->version};
    file.visible_time = change->visible_time;
  } else if (!directory.is_directory()) {
    return file;
  } else if (directory.source == FileSource::output || directory.source == FileSource::task) {
    file.source = directory.source;
    file.version = directory.version;
    if (usages_.get_usage(file.path).modification != Modification::attributes)
      file.visible_time = directory.visible_time;
  }
  if (file.source == FileSource::task) file.location = file.path;
  if (file.is_versioned()) {
    resolve_version(file, change == nullptr && is_complete, access);
    const PathUsage& usage = usages_.get_usage(file.path);
    if (change == nullptr && file.source == FileSource::original && !file.exists() && usage.is_above_output &&
        usage.was_real_directory) {
      // The writer has known it as its own change, and has therefore removed it without an entry in the journal.
      file = {{FileKind::directory, get_default_mode(FileKind::directory)}, file.path, FileSource::program};
    } else if (change == nullptr) {
      output_resolver_.resolve_store_member(directory, file, access);
    } else if (file.source == FileSource::output && access.caller.scope == Scope::program) {
      if (role_.is_writer()) output_resolver_.publish_output_attributes(file, access);
      file.may_exist_elsewhere = !file.exists() && options_.are_outputs_local;
    }
  } else if (!file.location.empty()) {
    static_cast<FileAttributes&>(file) = read_attributes(file.location);
    file.visible_time = add_last_write(file.visible_time, file.inode);
  } else if (file.is_directory()) {
    // The real path may still, or already, be a link to another directory.
    file.is_complete = (directory.source == FileSource::program && directory.is_complete) ||
                       read_attributes(file.path).kind == FileKind::symlink ||
                       path_notes_.may_hold_later_store(file.path);
  }
  return file;
}

bool FileView::needs_visible_times() const {
  return !role_.is_executing || (!role_.has_rank_zero && role_.start_position != 0) || options_.are_outputs_local;
}

VisibleTime FileView::create_visible_time(std::int64_t time, std::int64_t min_real_time,
                                          std::int64_t max_real_time) const {
  return needs_visible_times() ? VisibleTime{time, min_real_time, max_real_time} : VisibleTime{};
}

VisibleTime FileView::add_last_write(VisibleTime visible_time, std::uint64_t inode) const {
  const WriteTime& write = counters_.write_times[inode % change_index_count];
  const std::int64_t time = write.time;
  return write.inode == inode && time > visible_time.time ? VisibleTime{time, write.coarse_time, time} : visible_time;
}

void FileView::forget_last_write(std::uint64_t inode) {
  counters_.write_times[inode % change_index_count].inode.compare_exchange_strong(inode, 0);
}

VisibleTime FileView::get_visible_time(const FileState& file) const {
  constexpr std::int64_t max_clock_offset = 60 * nanoseconds_per_second;  // A task has set any later time.
  const auto [time, min_real_time, max_real_time] = has_visible_times_ ? file.visible_time : VisibleTime{};
  return {time, output_resolver_.has_missing_output(file.first_path) ? 0 : min_real_time,
          std::min(max_real_time, get_file_time() + max_clock_offset)};
}

FileState FileView::find_original(const std::string& path) {
  FileState file{{}, path, FileSource::original, "", path};
  resolve_version(file, false, internal_access);
  return file;
}

std::uint64_t FileView::get_lookup_position(const FileState& file) const {
  return file.first_path == file.path ? std::max(file.version, skipped_position_) : file.version;
}

const KeptVersion* FileView::find_kept_version(const FileState& file) const {
  const KeptVersion* kept = journal_.find_version(file.first_path, get_lookup_position(file));
  // The writer of this epoch may not have removed the outputs of the failed one yet.
  const bool is_obsolete =
      kept != nullptr && (kept->version < file.version ||
                          (role_.is_executing && kept->version > role_.start_position && kept->epoch < role_.epoch));
  return is_obsolete ? nullptr : kept;
}

void FileView::resolve_version(FileState& file, bool is_parent_complete, const Access& access) {
  // Only the writer knows the attributes of an output, since the real file may be another version.
  const bool needs_writer = file.source == FileSource::output && access.caller.scope == Scope::program;
  if (file.source == FileSource::output && access.caller.scope != Scope::runtime)
    journal_.read_new_entries(file.first_path);
  while (true) {
    if (const KeptVersion* kept = find_kept_version(file)) {
      // The entry of a temporary file may be gone when this process becomes the writer.
      if (kept->version == 0) usages_.set_original(file.first_path, *kept);
      return apply_kept_version(file, *kept, access);
    }
    if (is_parent_complete) return;
    if (needs_writer) return output_resolver_.resolve_output_for_program(file, access);
    if (access.caller.scope == Scope::runtime && output_resolver_.is_missing_output(file))
      return output_resolver_.resolve_missing_output(file);
    output_resolver_.require_synchronous_outputs(file, access);
    output_resolver_.require_delivery(file, access);
    if (resolve_real_file(file, access)) return output_resolver_.require_local_output(file, access);
  }
}

void FileView::apply_kept_version(FileState& file, const KeptVersion& kept, const Access& access) const {
  static_cast<FileAttributes&>(file) = kept;
  file.is_complete = kept.is_complete || (kept.is_directory() && has_link_above(file.path + '/'));
  file.is_kept = true;
  file.location = journal_.get_content_path(kept);
  if (file.location.empty() && kept.end_position == max_position &&
      (role_.is_writer() || access.caller.scope != Scope::program || file.source == FileSource::original)) {
    file.location = file.first_path;
  }
  // An epoch without synchronous outputs has kept only the attributes, and has ended before the next publication.
  if (file.location.empty() && is_task_using_output(file, access) && role_.are_outputs_synchronous &&
      file.kind == FileKind::regular && kept.epoch < role_.epoch) {
    if (const FileAttributes real = read_attributes(file.first_path); real == kept && real.inode == kept.inode)
      file.location = file.first_path;
  }
  // The user may have put a renamed output back after OutputHistory::expire_removed_outputs().
  if (file.location.empty() && file.path != file.first_path && file.source == FileSource::output &&
      file.kind == FileKind::regular && (role_.is_writer() || access.caller.scope == Scope::task) &&
      read_attributes(file.path) == kept) {
    file.location = file.path;
  }
}

bool FileView::is_created_later(const FileState& file) {
  const std::string& path = file.first_path;
  // What seems to be a member of a store may be an output inside it.
  if (file.source != FileSource::original && overlay_.contains(file.path)) return false;
  return (file.source == FileSource::original && (path_notes_.was_absent(path) || is_later_directory(*this, path))) ||
         histories_.is_of_other_branch(path) || is_later_local_output(*this, path);
}

bool FileView::adopt_task_directory(FileState& file, const FileAttributes& attributes, const Access& access) {
  if (access.caller.scope != Scope::task || !attributes.is_directory() || file.source != FileSource::original ||
      overlay_.contains(file.path) || !path_notes_.is_task_directory(file.path))
    return false;
  overlay_.set_entry(file.path, {FileSource::task});
  file = {attributes, file.path, FileSource::task, file.path};
  return true;
}

bool FileView::must_miss_file(const std::string& path, const Caller& caller) {
  if (role_.is_executing)
    return !caller.is_untracked &&
           records_.get_log().has_unrepeated_miss(path, caller.position, !options_.has_other_machines());
  // The records of the checkpoint arrive only when the program creates its runtime.
  return records_.was_absent(path, caller.position) ||
         (caller.position == 0 && (later_changes_.is_added_file(path) || path_notes_.is_created_by_task(path)));
}

bool FileView::resolve_real_file(FileState& file, const Access& access) {
  const std::string& path = file.first_path;
  FileAttributes attributes = read_attributes(path);
  const PathUsage& usage = usages_.use_path(path);
  // The writer adds to the journal first, so the real file is the right version if the journal has none after this
  // look. Its copy differs only in the inode at first.
  if (usage.confirmed_attributes != attributes || usage.confirmed_attributes->inode != attributes.inode ||
      usage.confirmed_attributes->link_count != attributes.link_count) {
    if (attributes.kind == FileKind::regular && attributes.link_count > 1 && !role_.is_writer())
      attributes.link_count = journal_.count_links_without_last_content(path).value_or(attributes.link_count);
    if (journal_.read_new_entries(path)) return false;
    // Only a failed epoch or another branch leaves the files of later launches.
    if ((attributes.is_directory() || (attributes.exists() && role_.epoch > 1)) && is_created_later(file)) {
      if (adopt_task_directory(file, attributes, access)) return true;
      attributes = {};
    } else {
      usages_.confirm_attributes(path, attributes);
    }
  }
  if (access.caller.scope == Scope::program && attributes.exists() && is_input(file) &&
      must_miss_file(path, access.caller))
    attributes = {};
  // No output is a symbolic link. The program has put this one at its path later.
  if (const auto versions = journal_.get_versions().find(path);
      attributes.kind == FileKind::symlink && file.source == FileSource::output &&
      versions != journal_.get_versions().end() &&
      std::ranges::any_of(versions->second, [](const auto& entry) { return entry.second.is_changed_by_program; })) {
    return true;
  }
  if (file.source == FileSource::original && !usage.original_attributes) usages_.set_original(path, attributes);
  static_cast<FileAttributes&>(file) = attributes;
  file.location = path;
  return true;
}

bool FileView::is_input(const FileState& file) const {
  if (file.source != FileSource::original) return false;
  if (skipped_position_ == 0) return true;
  const std::optional<FileAttributes>& original = usages_.get_usage(file.first_path).original_attributes;
  return !journal_.get_versions().contains(file.first_path) && (!original || original->exists());
}

}  // namespace reprise::files
