#include "files/server/file_view.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <csignal>

#include "files/server/file_backups.hpp"
#include "files/server/later_outputs.hpp"
#include "files/server/local_publications.hpp"
#include "files/server/predicated_outputs.hpp"
#include "files/server/system_files.hpp"
#include "files/server/writer_notes.hpp"

namespace reprise::files {
namespace {

constexpr int max_symlink_count = 40;
/// A task of another node may be about to read a replaced file. One up to this size is copied if it cannot be linked.
constexpr std::uint64_t max_unread_kept_bytes = std::uint64_t{16} << 20;
constexpr const char* store_note_kind = "store";
constexpr const char* task_read_note_kind = "read";
constexpr const char* task_directory_note_kind = "task-directory";
/// The token of the journal of the writer, once that has used an output.
constexpr const char* token_note_name = "journal-token";
/// A thread or a process cannot make the runtime publish an output. After this time, it asks for synchronous outputs.
constexpr std::uint64_t publication_timeout_milliseconds = 2000;
constexpr std::uint64_t writer_timeout_milliseconds = 600'000;
/// After this time, a journal that only an earlier epoch has claimed is assumed not to be shared with the writer.
constexpr std::uint64_t claim_timeout_milliseconds = 30'000;
/// The members of a directory are sent in pages, each of which fits in a message. The last page is not full.
constexpr std::size_t members_per_page = 1000;

bool is_node_directory_name(std::string_view name) {
  constexpr std::string_view prefix = "node-";
  return name.starts_with(prefix) && name != prefix &&
         name.find_first_not_of("0123456789", prefix.size()) == std::string_view::npos;
}

/// The runtime orders its own tasks after the publication.
bool is_task_using_output(const FileState& file, const Access& access) {
  return file.source == FileSource::output && access.caller.scope == Scope::task && !access.caller.is_internal;
}

bool is_running(pid_t pid) { return pid != 0 && kill(pid, 0) == 0; }

std::uint32_t get_default_mode(FileKind kind) { return kind == FileKind::directory ? 0755 : 0644; }

std::string get_output_note_name(std::uint64_t key) { return fmt::format("{}{:016x}", output_note_prefix, key); }
std::string get_page_note_name(std::uint64_t key, std::size_t page_index) {
  return fmt::format("{}-{}", get_output_note_name(key), page_index);
}

nlohmann::json encode_attributes(const FileAttributes& file) {
  return {file.kind, file.mode, file.size, file.modification_time};
}
FileAttributes decode_attributes(const nlohmann::json& note) {
  return {note.at(0), note.at(1), note.at(2), note.at(3)};
}

[[noreturn]] void throw_missing_store(const std::string& name) {
  throw Error(
      fmt::format("code outside tasks uses the files of {}, which only the machine of a former rank 0 has", name));
}

/// A checkpoint does not imply that the other nodes' child processes and other threads have made the same call.
WriterNotes::Expiry compute_note_expiry(const Access& access) {
  const std::chrono::milliseconds delay(access.caller.can_wait ? 0 : writer_timeout_milliseconds);
  return {access.caller.position, std::chrono::steady_clock::now() + delay};
}

}  // namespace

std::uint64_t compute_inode_key(const FileAttributes& file) {
  return XXH3_64bits_withSeed(&file.inode, sizeof file.inode, file.size);
}

FileView::FileView(ViewOptions view_options, Counters& counters)
    : options(std::move(view_options)),
      journal(options.journal_parent_directory, options.history_id, options.working_directory,
              std::bind_front(&FileView::remove_temporary_file, this)),
      records(journal, role, options.working_directory, counters.record_count,
              std::bind_front(&FileView::find_original, this), options.writer_notes != nullptr, options.input_log),
      output_requests(counters) {}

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
  if (id.first == read_file_id(options.working_directory).first) return file_system_keys_[directory] = 0;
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
  if (changes.contains(path)) return;  // This process has chosen the same name.
  // An earlier invocation may have ended with results in a temporary directory.
  (records.is_resume() ? back_up_tree : back_up_file)(*this, path, {});
  std::error_code ignored;
  std::filesystem::remove_all(path, ignored);
}

void FileView::check_original(const FileState& file, bool is_required) {
  if (!is_input(file) || file.is_kept || !file.exists() || file.location != file.first_path ||
      !journal.is_changed_by_other_writer(file.first_path))
    return;
  uncertain_path = file.path;
  if (!is_required || file.is_directory()) return;
  throw Error(
      fmt::format("rank 0 may already have changed {}, whose directory the nodes share although their working "
                  "directories differ. Start the run in a directory that all nodes share",
                  file.first_path));
}

std::string FileView::get_private_bytecode_cache(const FileState& directory) const {
  if (role.is_writer() || directory.source != FileSource::program) return {};
  return get_bytecode_directory(directory.path) + '/' + bytecode_cache_name;
}

std::string FileView::get_bytecode_directory(const std::string& path) const {
  return options.private_directory + "/bytecode" + path;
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
         path == options.journal_parent_directory ||
         (is_node_directory_name(name) && get_parent_path(path) == options.run_directory) ||
         std::ranges::count(options.direct_paths, path) != 0;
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
      record_lookup(directory, access);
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
    if ((is_direct(entry_path) || is_system_path(whole_path)) && !is_within(options.working_directory, entry_path))
      return {{}, path.ends_with('/') ? whole_path + '/' : whole_path, FileSource::direct};
    FileState state = resolve_entry(directory, name, access);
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
    if (access.caller.scope != Scope::runtime && is_input(state))
      records.get_repeated_inputs().repeat_link(state.first_path, target, access.caller.scope);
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

const FileView::TaskState* FileView::find_task_state(const std::string& path, const Access& access) const {
  const auto states = states_for_tasks.find(path);
  if (access.caller.scope != Scope::task || states == states_for_tasks.end()) return nullptr;
  const auto state = std::ranges::upper_bound(states->second, access.caller.position, {}, &TaskState::end_position);
  return state != states->second.end() ? &*state : nullptr;
}

FileState FileView::resolve_entry(const FileState& directory, const std::string& name, const Access& access) {
  FileState file{{}, directory.path + '/' + name};
  if (const TaskState* state = find_task_state(file.path, access)) {
    file = state->file;
    if (!state->is_resolved && file.is_versioned()) resolve_version(file, false, access);
    if (file.source == FileSource::task)
      static_cast<FileAttributes&>(file) = read_attributes(file.location = file.path);
    return file;
  }
  file.first_path = file.path;
  const auto change = changes.find(file.path);
  if (change != changes.end()) {
    const Change& entry = change->second;
    file = {{entry.kind, get_default_mode(entry.kind)},
            file.path,
            entry.source,
            entry.location,
            entry.first_path,
            entry.version};
    file.visible_time = entry.visible_time;
  } else if (!directory.is_directory()) {
    return file;
  } else if (directory.source == FileSource::output || directory.source == FileSource::task) {
    file.source = directory.source;
    file.version = directory.version;
    if (const auto usage = usages.find(file.path); usage == usages.end() || !usage->second.has_changed_attributes)
      file.visible_time = directory.visible_time;
  }
  if (file.source == FileSource::task) file.location = file.path;
  if (file.is_versioned()) {
    resolve_version(file, change == changes.end() && directory.is_complete, access);
    if (change == changes.end() && file.source == FileSource::original && !file.exists() && holds_outputs(file.path)) {
      // The writer has known it as its own change, and has therefore removed it without an entry in the journal.
      file = {{FileKind::directory, get_default_mode(FileKind::directory)}, file.path, FileSource::program};
    } else if (change == changes.end()) {
      if (access.caller.scope == Scope::program && is_missing_output(directory) && !file.exists())
        throw_missing_store(format_path(directory.path));
      publish_store_members(directory, access);
      if (directory.is_remote && !file.is_kept) resolve_store_member(directory, file, access);
    } else if (file.source == FileSource::output && access.caller.scope == Scope::program) {
      if (role.is_writer()) publish_output_attributes(file, access);
      file.may_exist_elsewhere = !file.exists() && options.are_outputs_local;
    }
  } else if (!file.location.empty()) {
    static_cast<FileAttributes&>(file) = read_attributes(file.location);
  } else if (file.is_directory()) {
    // The real path may still, or already, be a link to another directory.
    file.is_complete = (directory.source == FileSource::program && directory.is_complete) ||
                       read_attributes(file.path).kind == FileKind::symlink || may_hold_later_store(file.path);
  }
  return file;
}

VisibleTime FileView::create_visible_time(std::int64_t time, std::int64_t min_real_time,
                                          std::int64_t max_real_time) const {
  const bool is_repeat = !role.is_executing || (!role.has_rank_zero && role.start_position != 0);
  return is_repeat || options.are_outputs_local ? VisibleTime{time, min_real_time, max_real_time} : VisibleTime{};
}

FileState FileView::find_original(const std::string& path) {
  FileState file{{}, path, FileSource::original, "", path};
  resolve_version(file, false, internal_access);
  return file;
}

std::uint64_t FileView::get_lookup_position(const FileState& file) const {
  return file.first_path == file.path ? std::max(file.version, skipped_position) : file.version;
}

const KeptVersion* FileView::find_kept_version(const FileState& file) const {
  const KeptVersion* kept = journal.find_version(file.first_path, get_lookup_position(file));
  // The writer of this epoch may not have removed the outputs of the failed one yet.
  const bool is_obsolete =
      kept != nullptr && (kept->version < file.version ||
                          (role.is_executing && kept->version > role.start_position && kept->epoch < role.epoch));
  return is_obsolete ? nullptr : kept;
}

void FileView::resolve_version(FileState& file, bool is_parent_complete, const Access& access) {
  // Only the writer knows the attributes of an output, since the real file may be another version.
  const bool needs_writer = file.source == FileSource::output && access.caller.scope == Scope::program;
  if (file.source == FileSource::output && access.caller.scope != Scope::runtime)
    journal.read_new_entries(file.first_path);
  while (true) {
    if (const KeptVersion* kept = find_kept_version(file)) {
      // The entry of a temporary file may be gone when this process becomes the writer.
      if (kept->version == 0) usages[file.first_path].original_attributes = *kept;
      return apply_kept_version(file, *kept, access);
    }
    if (is_parent_complete) return;
    if (needs_writer) return resolve_output_for_program(file, access);
    if (access.caller.scope == Scope::runtime && is_missing_output(file)) return resolve_missing_output(file);
    require_synchronous_outputs(file, access);
    require_delivery(file, access);
    if (resolve_real_file(file, access)) return require_local_output(file, access);
  }
}

void FileView::apply_kept_version(FileState& file, const KeptVersion& kept, const Access& access) const {
  static_cast<FileAttributes&>(file) = kept;
  file.is_complete = kept.is_complete || (kept.is_directory() && has_link_above(file.path + '/'));
  file.is_kept = true;
  file.location = journal.get_content_path(kept);
  if (file.location.empty() && kept.end_position == max_position &&
      (role.is_writer() || access.caller.scope != Scope::program || file.source == FileSource::original)) {
    file.location = file.first_path;
  }
  // An epoch without synchronous outputs has kept only the attributes, and has ended before the next publication.
  if (file.location.empty() && is_task_using_output(file, access) && role.are_outputs_synchronous &&
      file.kind == FileKind::regular && kept.epoch < role.epoch) {
    if (const FileAttributes real = read_attributes(file.first_path); real == kept && real.inode == kept.inode)
      file.location = file.first_path;
  }
  // The user may have put a renamed output back after OutputHistory::expire_removed_outputs().
  if (file.location.empty() && file.path != file.first_path && file.source == FileSource::output &&
      file.kind == FileKind::regular && (role.is_writer() || access.caller.scope == Scope::task) &&
      read_attributes(file.path) == kept) {
    file.location = file.path;
  }
}

bool FileView::is_created_later(const FileState& file) {
  const std::string& path = file.first_path;
  // What seems to be a member of a store may be an output inside it.
  if (file.source != FileSource::original && changes.contains(file.path)) return false;
  return (file.source == FileSource::original &&
          (journal.read_note(get_note_name("absent", path)) >= skipped_position || is_later_directory(*this, path))) ||
         created_outputs.is_of_other_branch(path) || is_later_local_output(*this, path);
}

bool FileView::adopt_task_directory(FileState& file, const FileAttributes& attributes, const Access& access) {
  if (access.caller.scope != Scope::task || !attributes.is_directory() || file.source != FileSource::original ||
      changes.contains(file.path) || !journal.read_note(get_note_name(task_directory_note_kind, file.path)))
    return false;
  changes[file.path] = {FileSource::task};
  file = {attributes, file.path, FileSource::task, file.path};
  return true;
}

bool FileView::resolve_real_file(FileState& file, const Access& access) {
  const std::string& path = file.first_path;
  FileAttributes attributes = read_attributes(path);
  Usage& usage = usages[path];
  // The writer adds to the journal first, so the real file is the right version if the journal has none after this
  // look. Its copy differs only in the inode at first.
  if (usage.confirmed_attributes != attributes || usage.confirmed_attributes->inode != attributes.inode ||
      usage.confirmed_attributes->link_count != attributes.link_count) {
    if (attributes.kind == FileKind::regular && attributes.link_count > 1 && !role.is_writer())
      attributes.link_count = journal.count_links_without_last_content(path).value_or(attributes.link_count);
    if (journal.read_new_entries(path)) return false;
    // Only a failed epoch or another branch leaves the files of later launches.
    if ((attributes.is_directory() || (attributes.exists() && role.epoch > 1)) && is_created_later(file)) {
      if (adopt_task_directory(file, attributes, access)) return true;
      attributes = {};
    } else {
      usage.confirmed_attributes = attributes;
      usage.was_directory |= attributes.is_directory();
    }
  }
  if (!role.is_executing && access.caller.scope == Scope::program && is_input(file) &&
      records.was_absent(path, access.caller.position)) {
    attributes = {};
  }
  // No output is a symbolic link. The program has put this one at its path later.
  if (const auto versions = journal.get_versions().find(path);
      attributes.kind == FileKind::symlink && file.source == FileSource::output &&
      versions != journal.get_versions().end() &&
      std::ranges::any_of(versions->second, [](const auto& entry) { return entry.second.is_changed_by_program; })) {
    return true;
  }
  if (file.source == FileSource::original && !usage.original_attributes) usage.original_attributes = attributes;
  static_cast<FileAttributes&>(file) = attributes;
  file.location = path;
  return true;
}

// A task cannot wait for an output: it may occupy the only worker, or the thread that would confirm the output.
void FileView::require_synchronous_outputs(const FileState& file, const Access& access) const {
  if (is_task_using_output(file, access) && !role.are_outputs_synchronous && is_running(issuing_pid))
    throw OutputConflictError(fmt::format("a task uses the output file {}", format_path(file.path)));
}

bool FileView::has_separate_directory(std::uint64_t version) const {
  // The writer claims the journal at the launch of an output.
  const std::uint64_t min_epoch = version > role.start_position ? role.epoch : 1;
  return options.writer_notes != nullptr && !role.has_rank_zero && journal.get_writer_epoch() < min_epoch;
}

void FileView::require_local_output(const FileState& file, const Access& access) {
  if (!is_task_using_output(file, access) || options.writer_notes == nullptr) return;
  const bool has_other_directory = has_separate_directory(file.version);
  bool is_left_over = has_other_directory && is_within(file.first_path, options.working_directory);
  if (options.are_outputs_local) {
    const bool is_declared = changes.contains(file.path);
    const bool may_differ = (is_left_over && get_file_system_key(file.first_path) == 0) ||
                            (is_declared && is_in_local_directory(*this, file.first_path)) ||
                            has_predicated_output(file.first_path, file.version);
    // Rank 0 has fetched its version. The directory of a store may hold just the outputs inside it.
    is_left_over = !role.has_rank_zero && file.kind == FileKind::regular && may_differ &&
                   !has_local_version(*this, file, access.caller.position);
  }
  // A store has no other members than those of a visible directory.
  const bool is_missing =
      !file.exists() && changes.contains(file.path) && (has_other_directory || options.are_outputs_local);
  if (!is_left_over && !is_missing) return;
  throw Error(
      fmt::format("a task uses the output file {}, which needs a working directory that all nodes share; use "
                  "a field or a task's result instead",
                  format_path(file.path)));
}

void FileView::require_publication(const FileState& file, const Access& access) {
  if (file.version <= published_position) return;
  if (access.caller.can_wait) throw RetryRequest{};
  if (!is_running(issuing_pid)) return;  // A wrapper script examines what a failed program has left.
  const Usage& usage = usages[file.first_path];
  const bool is_first_output = usage.is_first_output && usage.output_version == file.version;
  if (is_first_output && read_attributes(file.first_path).exists()) return;
  if (role.are_outputs_synchronous ||
      (is_first_output && access.waited_milliseconds < publication_timeout_milliseconds))
    throw RetryRequest{};
  throw OutputConflictError(
      fmt::format("another thread or process of the program uses the output file {}", format_path(file.path)));
}

void FileView::require_delivery(const FileState& file, const Access& access) {
  // The members of a store come with it.
  if (options.are_outputs_local && role.is_writer() && file.source == FileSource::output &&
      access.caller.scope != Scope::runtime && changes.contains(file.path) && file.path == file.first_path) {
    records.record_output_use();
    output_requests.require_delivery(file);
    if (output_requests.has_missed_delivery(file)) require_final_output(*this, file);
    check_predicated_output(*this, file);
  }
}

bool FileView::is_missing_output(const FileState& file) const {
  return role.is_writer() && file.source == FileSource::output && missing_outputs.contains(file.first_path);
}

void FileView::resolve_missing_output(FileState& file) const {
  const FileAttributes& attributes = missing_outputs.at(file.first_path);
  if (!file.exists()) file.kind = FileKind::regular;  // It is the member of a store.
  file.size = attributes.size;
  file.mode = attributes.mode != 0 ? attributes.mode : get_default_mode(file.kind);
}

void FileView::resolve_output_for_program(FileState& file, const Access& access) {
  if (!role.is_writer()) {
    wait_for_writer(file, access);
    // This node cannot read the content.
    if (const auto attributes = find_output_attributes(file, access)) static_cast<FileAttributes&>(file) = *attributes;
    // The writer adds to its journal before it sends the note, and that journal may be this one after all.
    if (journal.read_new_entries(file.first_path)) throw RetryRequest{};
    uncertain_path = file.path;
    file.is_complete = file.is_remote = true;
    return;
  }
  require_publication(file, access);
  if (is_missing_output(file)) return resolve_missing_output(file);
  require_delivery(file, access);
  // The journal is about to record the outputs inside a store too.
  for (const auto& [path, change] : get_descendants(changes, file.path)) {
    if (change.source == FileSource::output)
      require_delivery({{}, path, FileSource::output, "", change.first_path, change.version}, access);
  }
  resolve_version(file, false, internal_access);
  keep_tree(file, {});
  // Its task was skipped. A repeat of that launch must not take a later file for the original.
  if (!file.exists() && changes.contains(file.path) && journal.find_version(file.first_path, 0) == nullptr)
    journal.add_version({{}, file.first_path, 0, 0, 0});
  file.is_complete = file.is_directory();
}

std::optional<FileAttributes> FileView::find_output_attributes(const FileState& file, const Access& access) const {
  const std::uint64_t key = get_content_key(file);
  const bool expects_note = options.writer_notes != nullptr && role.is_executing && changes.contains(file.path);
  // This epoch writes the outputs after its checkpoint again.
  const bool is_rewritten = expects_note && file.version > role.start_position;
  const auto& outputs = records.get_writer_records().outputs;
  if (const auto output = outputs.find(outputs.contains(key) ? key : get_legacy_output_key(file));
      output != outputs.end() && !is_rewritten)
    return output->second;
  if (!expects_note) return std::nullopt;
  const auto note = options.writer_notes->find_note(get_output_note_name(key), is_rewritten ? role.epoch : 0);
  if (!note) retry_until_timeout(file, access);
  return decode_attributes(*note);
}

void FileView::publish_output_attributes(const FileState& file, const Access& access) {
  const std::uint64_t key = get_content_key(file);
  // A repeat assumes that an output without a record exists.
  if (!file.exists()) records.record_output(key, file);
  if (options.writer_notes == nullptr) return;
  options.writer_notes->publish_note(token_note_name, role.epoch, journal.get_token());
  options.writer_notes->publish_note(get_output_note_name(key), role.epoch, encode_attributes(file),
                                     compute_note_expiry(access));
}

void FileView::publish_store_members(const FileState& directory, const Access& access) {
  if (directory.source != FileSource::output || access.caller.scope != Scope::program || !role.is_writer()) return;
  const std::uint64_t key = get_content_key(directory);
  const WriterNotes::Expiry expiry = compute_note_expiry(access);
  WriterNotes* notes = options.writer_notes;
  std::size_t page_count = 0;
  while (notes != nullptr && notes->renew_note(get_page_note_name(key, page_count), role.epoch, expiry)) ++page_count;
  const bool needs_notes = notes != nullptr && page_count == 0;
  if (!needs_notes && records.find_listing(key) != nullptr) return;
  WriterRecords::Listing listing = list_directory(directory, internal_access);
  std::erase_if(listing, [&](const auto& entry) { return changes.contains(directory.path + '/' + entry.first); });
  if (needs_notes) {
    std::vector<nlohmann::json::array_t> pages(listing.size() / members_per_page + 1);
    for (std::size_t index = 0; const auto& [name, kind] : listing) {
      // JSON needs UTF-8, and a file name may have any bytes.
      pages[index++ / members_per_page].push_back(nlohmann::json::array(
          {absl::CEscape(name), encode_attributes(resolve_entry(directory, name, internal_access))}));
    }
    for (auto& page : pages)
      notes->publish_note(get_page_note_name(key, page_count++), role.epoch, std::move(page), expiry);
  }
  records.record_listing(key, directory.version, std::move(listing));
}

const FileView::StoreMembers* FileView::find_store_members(const FileState& directory, const Access& access) {
  const std::uint64_t key = get_content_key(directory);
  const std::tuple cache_key{key, role.epoch, role.is_executing};
  CachedMembers& cached = store_members_[directory.path];
  if (cached.cache_key == cache_key) return &cached.members;
  StoreMembers members;
  if (options.writer_notes != nullptr && role.is_executing) {
    for (std::size_t page_index = 0; members.size() == page_index * members_per_page; ++page_index) {
      const auto page = options.writer_notes->find_note(get_page_note_name(key, page_index), role.epoch);
      if (!page) retry_until_timeout(directory, access);
      for (const nlohmann::json& member : *page) {
        std::string name;
        absl::CUnescape(member.at(0).get<std::string>(), &name);
        members[name] = decode_attributes(member.at(1));
      }
    }
  } else if (const WriterRecords::Listing* listing =
                 records.find_listing(records.find_listing(key) != nullptr ? key : get_legacy_output_key(directory))) {
    for (const auto& [name, kind] : *listing) members[name] = {kind, get_default_mode(kind)};
  } else {
    return nullptr;
  }
  cached = {cache_key, std::move(members)};
  return &cached.members;
}

void FileView::resolve_store_member(const FileState& directory, FileState& file, const Access& access) {
  const StoreMembers* members = find_store_members(directory, access);
  file.may_exist_elsewhere = members == nullptr;
  const std::string name = get_file_name(file.path);
  if (members == nullptr || !members->contains(name)) return;
  // A recorded listing has no attributes. A member whose attributes the program has seen has its own record.
  const auto recorded_attributes = role.is_executing ? std::nullopt : find_output_attributes(file, access);
  static_cast<FileAttributes&>(file) = recorded_attributes.value_or(members->at(name));
  file.is_complete = file.is_remote = true;
}

void FileView::wait_for_writer(const FileState& file, const Access& access) {
  if (!role.is_executing || role.has_rank_zero) return;
  // The writer claims the journal at the launch, and so before the output is confirmed.
  if (file.version > published_position && access.caller.can_wait) throw RetryRequest{};
  if (journal.get_writer_epoch() < role.epoch && options.writer_notes != nullptr) {
    // An output of an earlier epoch implies no claim by the writer of this one, which may still be starting.
    if (journal.get_writer_epoch() == 0 || file.version > role.start_position || has_claim_timed_out_) return;
    // A former coordinator has a journal with an earlier writer, but does not share it with this one.
    if (const auto token = options.writer_notes->find_note(token_note_name, role.epoch)) {
      if (*token != journal.get_token()) return;
    }
    if (access.waited_milliseconds < claim_timeout_milliseconds) throw RetryRequest{};
    has_claim_timed_out_ = true;
    return;
  }
  retry_until_timeout(file, access);
}

void FileView::retry_until_timeout(const FileState& file, const Access& access) const {
  if (access.waited_milliseconds < writer_timeout_milliseconds) throw RetryRequest{};
  throw Error(fmt::format("code outside tasks uses the output file {} on this node, but not on rank 0",
                          format_path(file.path)));
}

std::map<std::string, FileKind> FileView::list_directory(const FileState& directory, const Access& access) {
  std::map<std::string, FileKind> entries;
  publish_store_members(directory, access);
  if (!directory.is_complete) entries = read_directory(directory.path);
  if (const StoreMembers* members = directory.is_remote ? find_store_members(directory, access) : nullptr) {
    for (const auto& [name, attributes] : *members) entries[name] = attributes.kind;
  }
  // The writer may have removed a temporary file meanwhile, and its entry in the journal with it.
  const bool may_be_stale = journal.read_new_entries(directory.path);
  const auto add_names = [&](const auto& entries_by_path) {
    for (const auto& entry : get_descendants(entries_by_path, directory.path)) {
      if (entry.first.rfind('/') == directory.path.size()) entries[get_file_name(entry.first)] = FileKind::absent;
    }
  };
  add_names(changes);
  if (is_missing_output(directory) && access.caller.scope == Scope::program)
    throw_missing_store(format_path(directory.path));
  if (is_missing_output(directory)) add_names(missing_outputs);
  const bool is_task = access.caller.scope == Scope::task;
  if (is_task) add_names(states_for_tasks);
  if (is_task && !std::exchange(usages[directory.path].is_listed_by_task, true)) {
    for (const auto& [path, states] : get_descendants(states_for_tasks, directory.path)) {
      if (get_parent_path(path) == directory.path) announce_absence(states.front().file);
    }
  }
  add_names(journal.get_versions());
  if (!get_private_bytecode_cache(directory).empty()) entries.erase(bytecode_cache_name);

  // Python's importer caches its listings, so rank 0 may never make this one.
  const bool has_modules = std::ranges::any_of(entries, [](const auto& entry) { return is_python_entry(entry.first); });
  std::set<std::string> original_names;
  for (auto& [name, kind] : entries) {
    const std::string path = directory.path + '/' + name;
    if (name.starts_with(hidden_name_prefix) || path == options.run_directory || is_store_part(*this, path) ||
        is_later_entry(*this, directory, name)) {
      kind = FileKind::absent;
    } else if (has_modules && is_published_for_reader(path, access)) {
      kind = changes.at(path).kind;
    } else if (may_be_stale || (is_task && role.epoch > 1) || kind == FileKind::absent || kind == FileKind::directory ||
               (!role.is_executing && records.was_absent(path, access.caller.position)) ||
               created_outputs.is_of_other_branch(path)) {
      // Only the program can wait for an unpublished output.
      const auto declared_kind = access.caller.scope != Scope::program ? find_output_kind(path, access) : std::nullopt;
      kind = declared_kind ? *declared_kind : resolve_entry(directory, name, access).kind;
    }
    if (kind != FileKind::absent && !changes.contains(path) && !is_direct(path)) original_names.insert(name);
  }
  std::erase_if(entries, [](const auto& entry) { return entry.second == FileKind::absent; });
  if (access.caller.scope == Scope::runtime) return entries;
  check_legacy_listing(*this, directory, original_names);
  repeat_listing(directory, access.caller, std::move(original_names), entries);
  return entries;
}

bool FileView::is_published_for_reader(const std::string& path, const Access& access) {
  const auto change = changes.find(path);
  if (access.caller.scope != Scope::program || !role.is_executing || role.has_rank_zero || change == changes.end())
    return false;
  const Change& output = change->second;
  if (output.source != FileSource::output || output.first_path != path || output.version > published_position ||
      read_attributes(path).kind != output.kind) {
    return false;
  }
  // The writer adds to the journal before it changes the real file.
  journal.read_new_entries(path);
  return find_kept_version({{}, path, FileSource::output, "", path, output.version}) == nullptr;
}

std::optional<FileKind> FileView::find_output_kind(const std::string& path, const Access& access) const {
  const TaskState* state = find_task_state(path, access);
  const auto change = changes.find(path);
  if (state == nullptr && change == changes.end()) return std::nullopt;
  const auto get_fields = [&](const auto& file) {
    return std::tuple(file.source, file.kind, file.version, file.first_path == path);
  };
  const auto [source, kind, version, has_first_path] =
      state != nullptr ? get_fields(state->file) : get_fields(change->second);
  if (source != FileSource::output || kind == FileKind::absent) return std::nullopt;
  if (access.caller.scope != Scope::task) return kind;
  if (access.caller.is_internal) return std::nullopt;
  const bool is_predicated = has_first_path && has_predicated_output(path, version);
  if (is_predicated && options.are_outputs_local && options.writer_notes != nullptr) {
    throw Error(
        fmt::format("a task lists the directory of {}, whose predicated launch may have been skipped. Under "
                    "--output-location local, list it outside tasks, or give that output another directory",
                    format_path(path)));
  }
  // The resolution of a predicated output restarts the run with synchronous outputs.
  if (!role.are_outputs_synchronous) return is_predicated ? std::nullopt : std::optional(kind);
  // A look-up would stop the run on a machine that lacks the file, although the task may want only other entries.
  if (options.are_outputs_local || !has_separate_directory(version)) return std::nullopt;
  return is_predicated ? find_predicated_kind(*this, path, version) : kind;
}

bool FileView::has_predicated_output(const std::string& path, std::uint64_t version) const {
  const auto usage = usages.find(path);
  return usage != usages.end() && usage->second.first_predicated_version <= version;
}

void FileView::add_task_inputs(const std::string& directory) {
  journal.write_note(get_note_name(task_read_note_kind, directory + "/."), 1);
}

bool FileView::has_task_inputs(const std::string& directory) {
  return journal.read_note(get_note_name(task_read_note_kind, directory + "/.")).has_value();
}

bool FileView::is_listed(const std::string& directory) const {
  const auto usage = usages.find(directory);
  return usage != usages.end() && (usage->second.listing_count != 0 || usage->second.is_listed_by_task);
}

void FileView::repeat_listing(const FileState& directory, const Caller& caller, std::set<std::string> original_names,
                              std::map<std::string, FileKind>& entries) {
  const std::uint64_t ordinal = caller.scope == Scope::program ? usages[directory.path].listing_count++ : 0;
  if (directory.source == FileSource::output || directory.source == FileSource::task || skipped_position != 0 ||
      directory.path == options.run_directory) {
    return;
  }
  const bool has_modules = std::ranges::any_of(original_names, is_python_entry);
  const std::set<std::string>* first_names = journal.find_listing(directory.path, ordinal);
  // The first run may have listed the directory of an output before or after its task had created it.
  const auto holds_changes = [&](const std::string& name) {
    const auto later_changes = get_descendants(changes, directory.path + '/' + name);
    return later_changes.begin() != later_changes.end();
  };
  records.get_repeated_inputs().repeat_listing(directory.path, caller, !role.is_executing && first_names != nullptr,
                                               holds_changes, original_names, entries);
  if (caller.scope == Scope::task) return;
  // A repeat makes the program's own changes again, so they need no new entry.
  const auto is_covered = [&](const std::string& name) {
    return original_names.contains(name) || changes.contains(directory.path + '/' + name);
  };
  if (role.is_writer() && (first_names == nullptr || !std::ranges::includes(*first_names, original_names) ||
                           !std::ranges::all_of(*first_names, is_covered))) {
    journal.claim_epoch(role.epoch, role.start_position);
    journal.add_listing(directory.path, ordinal, original_names);
  }
  if (role.is_executing || first_names == nullptr) return;
  for (const std::string& name : original_names) {
    const bool is_module = has_modules && (is_python_entry(name) || role.is_changed_input_accepted);
    if (!first_names->contains(name) && !holds_changes(name) && !is_module) entries.erase(name);
  }
  if (has_modules) return;  // The importer lists the directory, and does not depend on its other entries.
  for (const std::string& name : *first_names) {
    // The journal of a former coordinator lacks the listings that followed the program's later changes.
    if (original_names.contains(name) || changes.contains(directory.path + '/' + name) ||
        role.is_changed_input_accepted)
      continue;
    throw ChangedInputError(
        fmt::format("the run has listed {}, which is missing now. Restore it, or pass --accept-changed-program with "
                    "--resume or the same --resume-from",
                    format_path(directory.path + '/' + name)));
  }
}

/// After a jump, a file that seems original may be an output of the skipped launches.
bool FileView::is_input(const FileState& file) const {
  if (file.source != FileSource::original) return false;
  if (skipped_position == 0) return true;
  const auto usage = usages.find(file.first_path);
  return !journal.get_versions().contains(file.first_path) &&
         (usage == usages.end() || !usage->second.original_attributes || usage->second.original_attributes->exists());
}

bool FileView::is_superseded(const FileState& file) const {
  for (std::string path = file.first_path; !path.empty(); path = get_parent_path(path)) {
    const auto usage = usages.find(path);
    if (usage != usages.end() && usage->second.output_version > file.version) return true;
  }
  return false;
}

void FileView::record_lookup(const FileState& file, const Access& access) {
  if (!file.is_versioned() || file.kind == FileKind::fifo || access.caller.scope == Scope::runtime) return;
  if (file.may_exist_elsewhere) {
    throw Error(
        fmt::format("code outside tasks looks up {}, which may be an output that only another machine has. "
                    "Start the run in a directory that all nodes share, or use load_fields or a task's result",
                    format_path(file.path)));
  }
  if (find_task_state(file.path, access) != nullptr) announce_absence(file);
  usages[file.first_path].is_looked_up_by_task |= access.caller.scope == Scope::task;
  if (!is_superseded(file)) usages[file.first_path].is_observed = true;
  check_original(file, role.is_writer());
  // The runtime's own tasks create the directories of outputs.
  if (is_input(file) && !(access.caller.is_internal && file.is_directory())) records.record_lookup(file, access.caller);
}

FileState FileView::require_content(FileState file, const Access& access) {
  const bool is_program = access.caller.scope == Scope::program;
  // Only then does the writer keep each version, for this task and for its repeats.
  require_synchronous_outputs(file, access);
  if (file.is_versioned()) {
    Usage& usage = usages[file.first_path];
    if (!is_superseded(file)) usage.is_observed = usage.is_read = true;
    usage.is_read_by_program |= is_program;
  }
  if (file.is_versioned() && is_program && role.is_writer() && find_kept_version(file) != nullptr) {
    const bool is_real = read_file_id(file.location) == read_file_id(file.path) && !file.location.empty();
    keep_version(file, {.is_permanent = true});
    file.location = is_real ? file.path : journal.get_content_path(*find_kept_version(file));
  } else if (file.source == FileSource::output && is_program) {
    if (const KeptVersion* kept = find_kept_version(file); kept == nullptr || !kept->is_permanent)
      wait_for_writer(file, access);
  }
  if (!file.location.empty()) return file;
  // A longer run goes on where the earlier one has ended, before a digest shows that the checkpoint does not match.
  if (file.source == FileSource::output && is_program && !role.is_executing) {
    throw ChangedInputError(
        fmt::format("the program reads the output file {}, whose version at that point this machine has not kept",
                    format_path(file.path)));
  }
  if (file.source == FileSource::output && is_program) {
    throw Error(
        fmt::format("code outside tasks reads the output file {}, which needs a working directory that all "
                    "nodes share; use load_fields or a task's result instead",
                    format_path(file.path)));
  }
  throw Error(fmt::format("{} reads a version of {} that the run has replaced and not kept",
                          is_program ? "the program" : "a task", format_path(file.path)));
}

FileState FileView::record_read(const FileState& file, const Access& access, InputUse use) {
  check_original(file, true);
  FileState located_file = require_content(file, access);
  if (!is_input(located_file)) return located_file;
  records.record_read(located_file, access.caller, use);
  if (access.caller.scope == Scope::program) records.record_link(located_file, access.caller.position);
  return located_file;
}

void FileView::keep_version(const FileState& file, const Retention& retention) {
  journal.claim_epoch(role.epoch, role.start_position);
  const KeptVersion* previous = find_kept_version(file);
  // A path without entries has not been replaced by a skipped launch.
  const bool has_entries = journal.get_versions().contains(file.first_path);
  KeptVersion kept = previous != nullptr
                         ? *previous
                         : KeptVersion{file, file.first_path, has_entries ? get_lookup_position(file) : file.version};
  if (retention.end_position != max_position && file.path == file.first_path)
    kept.end_position = retention.end_position;
  kept.expiry_position = retention.expiry_position;
  kept.is_complete |= file.is_complete;
  kept.is_temporary = retention.is_temporary;
  kept.is_changed_by_program |= retention.is_changed_by_program;
  const Usage& usage = usages[file.first_path];
  std::string linked_path;
  if (file.source == FileSource::output && retention.is_permanent && !kept.is_permanent && !file.location.empty() &&
      file.kind == FileKind::regular) {
    // Compressors refuse a file that has a second link.
    linked_path = journal.get_content_path(kept);
    kept.content_name = journal.keep_content(file.location, format_path(file.path), KeepingMethod::copy);
  }
  kept.is_permanent |= retention.is_permanent || (file.source == FileSource::original && usage.is_read_by_program) ||
                       file.kind == FileKind::symlink;

  const bool is_replaced = retention.end_position != max_position;
  const bool is_original = file.source == FileSource::original;
  const std::string directory = get_parent_path(file.first_path);
  const bool may_be_read = usage.is_read || (is_original ? has_task_inputs(directory) : role.are_outputs_synchronous);
  const bool is_required = retention.needs_content || kept.is_permanent || (is_replaced && may_be_read);
  const bool is_small = file.size <= max_unread_kept_bytes;
  // No task precedes position 0, where a program may clear a directory to make space.
  const bool may_be_read_later = is_replaced && is_original && retention.end_position != 0;
  const bool is_useful = is_replaced && (is_small ? is_original || retention.is_changed_by_program
                                                  : may_be_read_later && !retention.is_modified_in_place);
  const bool may_copy = is_required || (may_be_read_later && is_small && !is_listed(directory) &&
                                        access(file.location.c_str(), R_OK) == 0);
  // A failed epoch may have replaced an unread output, and then renamed or removed its successor.
  const bool has_content =
      file.source == FileSource::output ? read_attributes(file.location).exists() : !file.location.empty();
  if (file.exists() && !file.is_directory() && kept.content_name.empty() && has_content && (is_required || is_useful)) {
    kept.content_name = journal.keep_content(file.location, format_path(file.path),
                                             retention.is_modified_in_place ? KeepingMethod::copy
                                             : may_copy                     ? KeepingMethod::link_or_copy
                                                                            : KeepingMethod::link);
  }
  if (previous == nullptr || *previous != kept) journal.add_version(kept);
  if (!linked_path.empty()) unlink(linked_path.c_str());
}

void FileView::keep_tree(FileState file, const Retention& retention) {
  if (file.is_directory()) {
    for (const auto& [name, kind] : list_directory(file, internal_access))
      keep_tree(resolve_entry(file, name, internal_access), retention);
    file.is_complete = true;
  }
  if (file.is_versioned()) keep_version(file, retention);
}

bool FileView::holds_outputs(const std::string& directory) const {
  const auto usage = usages.find(directory);
  return usage != usages.end() && usage->second.holds_outputs && usage->second.was_directory;
}

void FileView::announce_absence(const FileState& file) {
  if (role.is_executing && file.source == FileSource::original && !file.exists() && file.first_path == file.path)
    journal.write_note(get_note_name("absent", file.path), skipped_position);
}

void FileView::announce_store(const std::string& path) {
  journal.write_note(get_note_name(store_note_kind, path), role.epoch);
}

bool FileView::may_hold_later_store(const std::string& path) {
  return role.epoch > 1 && skipped_position == 0 &&
         journal.read_note(get_note_name(store_note_kind, path)).value_or(role.epoch) < role.epoch;
}

void FileView::announce_directories(const std::string& path, std::uint64_t position) {
  for (std::string directory = get_parent_path(path); !directory.empty(); directory = get_parent_path(directory)) {
    const auto usage = usages.find(directory);
    if (usage != usages.end() && (usage->second.is_observed || is_listed(get_parent_path(directory))) &&
        usage->second.original_attributes == FileAttributes{} && announced_directories_.insert(directory).second) {
      if (const auto change = changes.find(directory);
          change != changes.end() && change->second.source == FileSource::task)
        journal.write_note(get_note_name(task_directory_note_kind, directory), 1);
      journal.write_note(get_note_name("absent", directory), position);
    }
  }
}

}  // namespace reprise::files
