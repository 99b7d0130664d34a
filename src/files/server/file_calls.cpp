#include "files/server/file_calls.hpp"

#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cstddef>
#include <random>

#include "files/server/directory_listing.hpp"
#include "files/server/elf_files.hpp"
#include "files/server/later_outputs.hpp"
#include "files/server/read_tracking.hpp"
#include "files/server/version_retention.hpp"
#include "platform/access_rights.hpp"

namespace reprise::files {
namespace {

namespace fs = std::filesystem;
using Change = TaskUpdates::Change;

/// A file that exists only to be locked has at most this size.
constexpr std::uint64_t max_lock_file_bytes = 4096;

/// The traversal of gnulib, as in `find`, opens directories with O_NONBLOCK, and sorts larger ones by inode numbers.
/// Those differ between nodes, so it gets 0, which means unknown.
constexpr std::size_t max_unsorted_entry_count = 10000;

std::string remove_trailing_slashes(const std::string& path) {
  return path.substr(0, std::max<std::size_t>(path.find_last_not_of('/') + 1, 1));
}

/// Whether the last component of `path` is "." or "..".
bool ends_with_dots(const std::string& path) {
  const std::string name = get_file_name(remove_trailing_slashes(path));
  return name == "." || name == "..";
}

/// The writer, or a failed epoch, may have put a symbolic link in the place of any directory in `path`.
bool is_real_directory(const std::string& path) {
  return read_attributes(path).is_directory() && !has_link_above(path);
}

bool is_direct(const FileState& file) { return file.source == FileSource::direct; }
bool is_task(const Access& access) { return access.caller.scope == Scope::task; }
bool is_task_writable(const FileState& file) {
  return file.source == FileSource::task || (file.source == FileSource::original && file.first_path == file.path);
}
bool should_follow(int flags) { return (flags & AT_SYMLINK_NOFOLLOW) == 0; }

FileReply reply_directly(const FileState& file) { return {.outcome = Outcome::direct, .text = file.path}; }

/// The caller opens a FIFO itself, since that waits for the other end.
FileReply reply_with_fifo(const FileState& file) {
  return {.outcome = Outcome::direct, .text = file.location.empty() ? file.path : file.location};
}

/// For a call with two paths.
FileReply reply_directly(const FileState& source, const FileState& destination) {
  return {.outcome = Outcome::direct, .text = source.path + '\0' + destination.path, .value = source.path.size() + 1};
}

/// Throws RetryRequest for an unpublished output below `file`, which must not happen in the middle of a move.
void resolve_tree(FileView& view, ViewEditor& editor, const FileState& file, const Access& access) {
  editor.wait_for_linked_outputs(file, access);
  if (!file.is_directory()) return;
  view.get_history_stores().enter_directory(file, access);
  if (file.is_remote) view.get_output_resolver().find_store_members(file, access);
  for (const auto& [name, kind] : list_entries(view, file, internal_access))
    resolve_tree(view, editor, view.resolve_entry(file, name, access), access);
}

/// Throws RetryRequest while an output is yet to be written or published below the real `directory`.
void wait_for_outputs_below(FileView& view, const FileState& directory, const Access& access) {
  if (!view.get_role().is_writer() || !access.caller.can_wait) return;
  for (const auto& [path, change] : view.get_overlay().list_descendants(directory.path)) {
    if (change.source == FileSource::output && change.version > view.get_output_resolver().get_published_position())
      throw RetryRequest{};
  }
}

/// Creates the real directories up to `path` that the view has for an output, as its task would. Returns whether `path`
/// is a real directory afterwards.
bool create_output_directory(FileView& view, RealFiles& real_files, const std::string& path, pid_t pid) {
  if (path.empty()) return true;
  if (const FileAttributes real = read_attributes(path); real.exists()) return real.is_directory();
  if (!view.get_overlay().has_source(path, FileSource::program) || !view.get_usages().use_path(path).is_above_output ||
      has_link_above(path) || !create_output_directory(view, real_files, get_parent_path(path), pid)) {
    return false;
  }
  real_files.check_epoch();
  note_output_directories(view, path);
  const mode_t mode = compute_creation_mode(get_parent_path(path), ACCESSPERMS, read_creation_mask(pid));
  if (mkdir(path.c_str(), mode) != 0) return errno == EEXIST;
  complete_creation_mode(path, mode);
  return true;
}

/// The program learns the attributes of `file`. If it is an output, a repeat on another machine needs them too.
void record_output_attributes(FileView& view, const FileState& file, const Access& access) {
  if (file.source == FileSource::output && view.get_role().is_writer() && !is_task(access))
    view.get_records().record_output(view.get_content_key(file), file);
}

/// The writer's program keeps seeing the real inode of an output, although the journal has got a copy at its first
/// read.
FileState locate_real_output(const FileView& view, FileState file, bool is_for_task) {
  if (file.source != FileSource::output || is_for_task || !view.get_role().is_writer() || !has_kept_content(file))
    return file;
  if (const FileAttributes real = read_attributes(file.path); real == file && real.inode == file.inode)
    file.location = file.path;
  return file;
}

bool are_hard_links(const FileView& view, const FileState& file, const FileState& other) {
  if (!file.exists() || file.is_directory() || file.kind != other.kind || file.source != other.source) return false;
  if (file.is_versioned()) return view.get_content_key(file) == view.get_content_key(other);
  return file.inode == other.inode && file == other;
}

void append_directory_record(std::string& records, const std::string& name, FileKind kind, std::uint64_t inode) {
  constexpr std::array<unsigned char, 6> types{DT_UNKNOWN, DT_REG, DT_DIR, DT_LNK, DT_UNKNOWN, DT_FIFO};
  dirent64 record{};
  record.d_reclen = (offsetof(dirent64, d_name) + name.size() + alignof(dirent64)) & ~(alignof(dirent64) - 1);
  record.d_off = records.size() + record.d_reclen;
  record.d_ino = inode;
  record.d_type = types[static_cast<std::size_t>(kind)];
  name.copy(record.d_name, sizeof record.d_name - 1);
  records.append(reinterpret_cast<const char*>(&record), record.d_reclen);
}

/// Unlike FileAttributes::inode, the result is also valid for a directory. It is 0 if `path` does not exist.
std::uint64_t read_inode(const std::string& path) {
  struct stat status {};
  lstat(path.c_str(), &status);
  return status.st_ino;
}

bool is_writing(int flags) { return (flags & O_ACCMODE) != O_RDONLY && (flags & O_PATH) == 0; }
bool is_exclusive(int flags) { return (flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL); }
bool may_only_read(const FileState& file, int flags) {
  return file.exists() && (flags & (O_ACCMODE | O_TRUNC | O_APPEND)) == O_RDWR;
}

/// Throws the errors of open(2) that follow from the kind of `file`, which is not direct.
OpenRoute select_route(const FileState& file, bool has_trailing_slash, int flags, const Access& access) {
  if (!file.exists() && (flags & O_CREAT) == 0) throw_errno(ENOENT);
  if (file.exists() && is_exclusive(flags)) throw_errno(EEXIST);
  if (file.is_directory() || has_trailing_slash) {
    if (is_writing(flags) || (flags & O_CREAT) != 0) throw_errno(EISDIR);
    return OpenRoute::directory;
  }
  if ((flags & O_DIRECTORY) != 0) throw_errno(ENOTDIR);
  if (file.kind == FileKind::fifo) return OpenRoute::fifo;
  if ((flags & O_PATH) != 0) return OpenRoute::lookup;
  if (file.kind == FileKind::symlink) throw_errno(ELOOP);
  if (!is_writing(flags) && (file.exists() || (is_task(access) && file.source == FileSource::output)))
    return OpenRoute::read;
  if (may_only_read(file, flags) && (file.is_versioned() || (is_task(access) && file.source == FileSource::program)))
    return OpenRoute::deferred;
  return is_task(access) ? OpenRoute::task_write : OpenRoute::program_write;
}

/// An upgrade of `reprise` does not change a script that calls it.
bool is_own_executable(const std::string& path) {
  std::error_code ignored;
  return fs::equivalent(path, "/proc/self/exe", ignored);
}

}  // namespace

FileState FileCalls::resolve_path(const std::string& path, bool should_follow, const Access& access) {
  FileState file = view_.resolve_path(path, should_follow, access);
  if (!is_task(access)) return file.exists() ? file : recall_task_file(std::move(file), access);
  if (is_task_writable(file) && task_updates_.undo_updates(file.path))
    file = view_.resolve_path(path, should_follow, access);
  if (file.is_outdated || attributes_.has_changed_since(file, access.caller.position))
    editor_.get_task_reads().report_conflict(view_.format_path(file.path));
  if (file.source == FileSource::program && file.kind == FileKind::regular)
    editor_.get_task_reads().check_unchanged(read_file_id(file.location), view_.format_path(file.path), access);
  return file;
}

FileState FileCalls::recall_task_file(FileState file, const Access& access) {
  const std::uint64_t position = access.caller.position;
  if (access.caller.scope != Scope::program || is_direct(file) || editor_.get_end_position(file.path) > position)
    return file;
  const std::optional<std::uint64_t> size = view_.get_task_file_uses().find_removed_size(file.path, position);
  if (!size) return file;
  file = {
      {FileKind::regular, get_default_mode(FileKind::regular), *size}, file.path, FileSource::original, "", file.path};
  create_placeholder(file.location = editor_.get_private_files().allocate_location(), file);
  static_cast<FileAttributes&>(file) = read_attributes(file.location);
  file.is_outdated = true;
  return file;
}

FileState FileCalls::hide_appended_data(FileState file, const Access& access) {
  if (access.caller.scope != Scope::program || !view_.is_input(file)) return file;
  const std::optional<Fingerprint> prefix = view_.get_later_changes().find_read_prefix(file);
  if (!prefix) return file;
  const Descriptor content = open_location(file, O_RDONLY);
  file.size = prefix->size;
  file.modification_time = prefix->modification_time;
  std::string& location = prefix_locations_[file.first_path];
  if (location.empty()) {
    location = editor_.get_private_files().allocate_location();
    copy_range(content, 0, file.size, open_path(location, O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR), 0);
    set_attributes(location, file);
  }
  file.location = location;
  return file;
}

std::vector<std::pair<int, std::string>> FileCalls::reveal_appended_data(
    const LaterChanges::ListOpenFiles& list_open_files) {
  std::vector<std::pair<int, std::string>> reopened_files;
  const std::vector<OpenFile> open_files = prefix_locations_.empty() ? std::vector<OpenFile>() : list_open_files();
  for (const auto& [path, location] : prefix_locations_) {
    const FileId prefix_id = read_file_id(location);
    for (const OpenFile& open_file : open_files) {
      if (open_file.id != prefix_id) continue;
      const FileState file = view_.find_original(path);
      view_.get_later_changes().continue_reading(file, open_file.descriptor >= 0 && file.location == path);
      reopened_files.emplace_back(open_file.descriptor, path);
      const Descriptor descriptor = open_location(file, O_PATH);
      copies_.add_reader(file, descriptor);
      read_files_[read_file_id(path)] = file;
      if (deferred_files_.contains(prefix_id)) deferred_files_[read_file_id(path)] = file;
    }
  }
  return reopened_files;
}

FileState FileCalls::resolve_name(const std::string& path, const Access& access) {
  return resolve_path(remove_trailing_slashes(path), false, access);
}

FileState FileCalls::find_existing_file(const std::string& path, bool should_follow, const Access& access) {
  FileState file = resolve_path(path, should_follow, access);
  record_lookup(view_, file, access);
  if (!file.exists() && !is_direct(file)) throw_errno(ENOENT);
  return file;
}

Descriptor FileCalls::open_directory(const FileState& directory, int flags, const Access& access) {
  // The inode would change from that of a proxy once a task has created the real directory.
  if (role_.is_writer() && access.caller.scope == Scope::program)
    create_output_directory(view_, editor_.get_real_files(), directory.path, access.pid);
  return open_path(locate_directory(directory), flags);
}

std::string FileCalls::locate_directory(const FileState& directory) {
  if (role_.is_writer() && is_real_directory(directory.path)) return directory.path;
  return editor_.get_directory_attributes().get_proxy(directory);
}

void FileCalls::create_program_file(const FileState& file, mode_t mode, bool is_temporary, const Access& access,
                                    const std::function<void(const std::string& location, mode_t mode)>& create) {
  const mode_t mask = read_creation_mask(access.pid);
  if (role_.is_writer())
    create_output_directory(view_, editor_.get_real_files(), get_parent_path(file.path), access.pid);
  editor_.replace_file(file, access, is_temporary, [&](const std::string& location) {
    if (!role_.is_writer()) {
      create(location, S_IRUSR | S_IWUSR);
      return editor_.get_directory_attributes().inherit_rights(file.path, location, mode, mask);
    }
    const mode_t creation_mode = compute_creation_mode(get_parent_path(location), mode & ALLPERMS, mask);
    create(location, creation_mode);
    complete_creation_mode(location, creation_mode);
  });
}

/// The writer gets this error from the real call, and the other processes must get it too.
void FileCalls::check_directory_is_writable(const FileState& file) {
  const FileState directory = view_.resolve_path(get_parent_path(file.path) + '/', true, internal_access);
  if (!is_direct(directory) && !directory.exists()) return;  // It belongs to a store on another machine.
  const std::string location = is_direct(directory) ? directory.path : locate_directory(directory);
  if (access(location.c_str(), W_OK) == 0 || (errno != EACCES && errno != EROFS)) return;
  throw_errno(access(directory.path.c_str(), W_OK) != 0 && errno == EROFS ? EROFS : EACCES);
}

void FileCalls::refuse_task_change(const std::string& path, const std::string& message) {
  if (!role_.is_sequential) {
    throw Error(fmt::format("{}; declare an output file, return the data from the task, or name the file in {}",
                            message, direct_paths_variable));
  }
  view_.get_journal().write_note(view_.get_note_name("task", path), 1);
}

FileReply FileCalls::prepare_direct_change(const FileState& file, bool is_removal) {
  if (is_direct(file)) return reply_directly(file);
  // The task may see the path as it was before the program wrote it.
  const OverlayEntry* change = overlay_.find_entry(file.path);
  const bool has_program_file = change != nullptr && !change->location.empty();
  if (has_program_file || (file.source == FileSource::program && file.exists())) {
    refuse_task_change(file.path, fmt::format("a task changes {}, which code outside tasks has written",
                                              view_.format_path(file.path)));
    return reply_directly(file);
  }
  view_.get_task_states().forget_absence(file.path);
  view_.get_path_notes().record_task_creation(file);
  // The removal or the replacement of a directory fails unless it is empty.
  if (std::error_code ignored; !file.is_directory() || fs::is_empty(file.path, ignored))
    view_.get_records().get_repeated_inputs().record_task_change(file);
  const bool has_later_change = view_.get_task_states().get_states().contains(file.path) && !file.exists() &&
                                change != nullptr && change->kind != FileKind::absent;
  if (is_removal) {
    task_appends_.forget_appends(file.path);
    overlay_.remove_entry(file.path);
    view_.get_usages().forget_path(file.path);
    return reply_directly(file);
  }
  view_.get_path_notes().record_absent_directories(file.path, view_.get_skipped_position());
  fs::create_directories(get_parent_path(file.path) + '/');
  if (!has_later_change) overlay_.set_entry(file.path, {FileSource::task});
  return reply_directly(file);
}

FileReply FileCalls::prepare_task_write(const FileState& file, int flags, const Access& access) {
  const Change change = (flags & O_TRUNC) != 0    ? Change::rewrite
                        : (flags & O_APPEND) != 0 ? Change::open_write
                                                  : Change::in_place;
  if (is_task_writable(file)) task_updates_.prepare_change(file, access.caller.position, change);
  FileReply reply = prepare_direct_change(file);
  reply.is_task_file = !is_direct(file);
  if (!reply.is_task_file) return reply;
  if ((flags & O_TRUNC) != 0) {
    task_appends_.prepare_truncation(file.path);
  } else if ((flags & O_APPEND) != 0) {
    task_appends_.record_append(file.path, access.caller.position);
  }
  return reply;
}

bool FileCalls::record_later_task(const std::string& descriptor_path, std::uint64_t previous_position,
                                  const Access& access) {
  const std::string path = fs::read_symlink(descriptor_path);
  if (!overlay_.has_source(path, FileSource::task)) return false;
  const FileState file{read_attributes(path), path};
  const bool is_at_end = std::cmp_equal(read_offset(descriptor_path), file.size);
  task_updates_.prepare_change(file, access.caller.position, Change::open_write);
  if (!is_at_end) return true;  // A write at a given offset is the same in a repeat.
  previous_position == unknown_writer
      ? task_appends_.record_append(path, access.caller.position)
      : task_appends_.record_kept_descriptor(path, previous_position, access.caller.position);
  return true;
}

std::string FileCalls::format_descriptor(const std::string& descriptor_path) const {
  const std::string location = fs::read_symlink(descriptor_path);
  if (!is_within(location, options_.private_directory)) return view_.format_path(location);
  const FileId id = read_file_id(descriptor_path);
  const auto path = overlay_.find_path([&](const OverlayEntry& entry) { return read_file_id(entry.location) == id; });
  return path ? view_.format_path(*path) : "a removed file";
}

void FileCalls::add_task_descriptor(const std::string& descriptor_path, const Access& access) {
  if (role_.are_launches_synchronous) return;
  TaskReads& reads = editor_.get_task_reads();
  const FileId id = read_file_id(descriptor_path);
  const std::string name = format_descriptor(descriptor_path);
  if (reads.is_open_for_writing(id)) reads.report_conflict(name);
  reads.add_reader(id, name, access, true);
}

void FileCalls::add_read_mapping(const std::string& descriptor_path, std::uint64_t address, const Access& access) {
  if (is_task(access)) return add_task_descriptor(descriptor_path, access);
  const std::string location = fs::read_symlink(descriptor_path);
  editor_.get_task_reads().add_read_mapping(
      access.pid, address,
      {read_file_id(descriptor_path),
       is_within(location, options_.private_directory) ? "a mapped file" : view_.format_path(location)});
}

void FileCalls::make_mapped_file_writable(std::uint64_t inode, const Access& access) {
  const auto deferred =
      std::ranges::find_if(deferred_files_, [&](const auto& entry) { return entry.first.second == inode; });
  if (deferred != deferred_files_.end()) replace_deferred_descriptor(deferred->first, 0, -1, access);
}

Descriptor FileCalls::open_unread_file(const FileState& file, int flags, const Access& access) {
  if (file.source == FileSource::program && (flags & O_PATH) == 0) require_content(view_, file, access);
  if (const std::string* placeholder = attributes_.find_placeholder(file)) return open_path(*placeholder, flags);
  // The journal gets the content of an output only when the writer reads it.
  const bool may_move = file.source == FileSource::output && !role_.is_writer() && !is_task(access);
  // A look-up must show the inode that an earlier open has got, as xz verifies before it removes its input.
  const bool has_final_location = (flags & O_PATH) != 0 && file.source == FileSource::output &&
                                  has_kept_content(file) &&
                                  view_.get_usages().use_path(file.first_path).is_read_by_program &&
                                  !editor_.get_private_files().has_placeholder(view_.get_content_key(file));
  if ((!may_move || has_final_location) && !file.location.empty())
    return open_location(attributes_.locate_changed_file(locate_real_output(view_, file, is_task(access))), flags);
  return open_path(editor_.get_private_files().get_placeholder(view_.get_content_key(file), file, file), flags);
}

Descriptor FileCalls::open_content(const FileState& file, int flags) {
  attributes_.find_placeholder(file);
  const std::string* placeholder = editor_.get_private_files().fill_placeholder(view_.get_content_key(file), file);
  return placeholder != nullptr ? open_path(*placeholder, flags)
                                : open_location(attributes_.locate_changed_file(file), flags);
}

// `cp`, for one, needs the inode that open_unread_file() has shown to the same caller.
Descriptor FileCalls::open_visible_content(const FileState& file, int flags, bool is_for_task) {
  const bool is_real = file.source == FileSource::output && (is_for_task || role_.is_writer()) &&
                       attributes_.find_placeholder(file) == nullptr;
  if (!is_real) return open_content(file, flags);
  return open_location(attributes_.locate_changed_file(locate_real_output(view_, file, is_for_task)), flags);
}

Descriptor FileCalls::open_output(const FileState& file, int flags) {
  Descriptor descriptor;
  std::exception_ptr failure;
  try {
    descriptor = open_visible_content(file, flags, true);
  } catch (const std::system_error&) {
    failure = std::current_exception();
  }
  // The writer may have removed or replaced the real file since it was resolved.
  if (view_.get_journal().read_new_entries(file.first_path)) throw RetryRequest{};
  if (failure) std::rethrow_exception(failure);
  return descriptor;
}

FileReply FileCalls::open_file(const std::string& path, int flags, mode_t mode, const Access& access) {
  const FileState file = resolve_path(path, (flags & O_NOFOLLOW) == 0 && !is_exclusive(flags), access);
  if (is_direct(file)) return reply_directly(file);
  if ((flags & O_TMPFILE) == O_TMPFILE) throw_errno(EOPNOTSUPP);
  if (is_writing(flags) && !is_task(access)) copies_.verify_continued_file(file, flags, access);
  if ((flags & (O_CREAT | O_TRUNC | O_EXCL)) != (O_CREAT | O_TRUNC))
    record_lookup(view_, hide_appended_data(file, access), access);
  OpenRoute route = select_route(file, path.ends_with('/'), flags, access);
  // Only a deferred descriptor reports its first read.
  if (route == OpenRoute::task_write && may_only_read(file, flags) &&
      task_updates_.has_later_update(file.path, access.caller.position))
    route = OpenRoute::deferred;
  if (route >= OpenRoute::read && is_task(access) && file.exists()) editor_.announce_task_read(file, access.caller);
  if (route >= OpenRoute::deferred) check_file_is_writable(file);
  switch (route) {
    case OpenRoute::directory:
      return {.descriptor = open_directory(file, flags, access)};
    case OpenRoute::fifo:
      return open_fifo(file, flags, access);
    case OpenRoute::lookup:
      return look_up_file(file.path, AT_SYMLINK_NOFOLLOW, false, access);
    case OpenRoute::read:
      return open_for_reading(hide_appended_data(file, access), flags, access);
    case OpenRoute::deferred:
      return open_deferred(hide_appended_data(file, access), flags, access);
    case OpenRoute::program_write:
      return open_for_program(file, flags, mode, access);
    case OpenRoute::task_write:
      break;
  }
  return prepare_task_write(file, flags, access);
}

FileReply FileCalls::open_fifo(const FileState& file, int flags, const Access& access) {
  if (file.source == FileSource::original && !is_task(access) && (flags & O_PATH) == 0) {
    throw Error(fmt::format(
        "code outside tasks opens the FIFO {}, which existed before the run, so all nodes and recoveries would share "
        "its bytes. Remove it and create it inside the run, or name it in {} if that is harmless",
        view_.format_path(file.path), direct_paths_variable));
  }
  if (role_.is_writer() && file.location != file.path && !is_task(access) && fifos_.move_unopened_fifo(file))
    return open_fifo(resolve_path(file.path, false, access), flags, access);
  FileReply reply = reply_with_fifo(file);
  reply.value = file.source == FileSource::program && fifos_.prepare_open(file, flags, access.pid) ? 1 : 0;
  return reply;
}

FileReply FileCalls::open_for_reading(const FileState& file, int flags, const Access& access) {
  if (is_task(access) && is_task_writable(file)) task_updates_.record_read(file, access.caller.position);
  const FileState content = record_read(view_, file, access);
  Descriptor descriptor = is_task(access) && file.source == FileSource::output
                              ? open_output(content, flags)
                              : open_visible_content(content, flags, is_task(access));
  return reply_with_reader(Outcome::done, std::move(descriptor), file, access);
}

void FileCalls::check_file_is_writable(const FileState& file) {
  if (!file.exists()) return check_directory_is_writable(file);
  const std::string* placeholder = attributes_.find_placeholder(file);
  if (access((placeholder != nullptr ? *placeholder : file.location).c_str(), W_OK) != 0 && errno != ENOENT)
    throw_errno(errno);
}

// A library may open a file that it then replaces without reading it, as HDF5 does.
FileReply FileCalls::open_deferred(const FileState& file, int flags, const Access& access) {
  Descriptor descriptor = open_unread_file(file, flags & ~(O_ACCMODE | O_CREAT), access);
  if (file.is_versioned()) editor_.get_private_files().keep_until_filled(view_.get_content_key(file));
  record_output_attributes(view_, file, access);
  deferred_files_[read_file_id(get_descriptor_path(descriptor))] = file;
  if (!is_task(access)) ++counters_.write_access_count;
  return reply_with_reader(Outcome::deferred, std::move(descriptor), file, access);
}

FileReply FileCalls::open_for_program(const FileState& file, int flags, mode_t mode, const Access& access) {
  // A fast-forward writes many files within one tick of the file system's clock.
  const std::int64_t tick_time = get_coarse_file_time();
  FileReply reply = open_for_writing(file, flags, mode, access);
  const std::int64_t time = get_file_time();
  if (const VisibleTime visible_time = view_.create_visible_time(time, tick_time, time); visible_time.time != 0)
    overlay_.set_visible_time(file.path, visible_time);
  return reply;
}

FileReply FileCalls::reply_with_reader(Outcome outcome, Descriptor descriptor, const FileState& file,
                                       const Access& access) {
  const FileId id = read_file_id(get_descriptor_path(descriptor));
  if (file.is_versioned()) copies_.add_reader(file, descriptor);
  if (file.visible_time.time != 0) counters_.has_visible_times = true;
  if (file.visible_time.time != 0 || read_times_.contains(id)) read_times_[id] = view_.get_visible_time(file);
  if (!is_task(access) && file.is_versioned()) {
    read_files_[id] = file;
  } else if (!is_task(access)) {
    read_files_.erase(id);
  } else if (file.source != FileSource::task && !role_.are_launches_synchronous) {
    // The task may keep the descriptor for later ones, which must see the copy.
    TaskReads& reads = editor_.get_task_reads();
    if (file.is_versioned() ? copies_.has_copy(file) : reads.is_open_for_writing(id))
      reads.report_conflict(view_.format_path(file.path));
    reads.add_reader(id, view_.format_path(file.path), access);
  }
  return {outcome, std::move(descriptor)};
}

FileReply FileCalls::open_for_writing(const FileState& file, int flags, mode_t mode, const Access& access) {
  Descriptor descriptor;
  if (file.source == FileSource::program && file.exists()) {
    descriptor = open_location(file, flags);
    editor_.prepare_modification(file, access, flags);
    if ((flags & O_TRUNC) != 0) check_system_call(ftruncate(descriptor.get(), 0), "ftruncate");
    const bool is_append = (flags & (O_APPEND | O_TRUNC)) == O_APPEND;
    return {.descriptor = std::move(descriptor), .text = is_append ? file.location : "", .value = counters_.generation};
  }
  if (role_.is_writer() && file.source == FileSource::original && is_irreplaceable(file.path)) {
    throw Error(
        fmt::format("code outside tasks writes to {}, whose directory does not let a recovery replace it. Write "
                    "to a file in a directory of your own, and copy that after the run",
                    view_.format_path(file.path)));
  }
  const bool is_truncated = (flags & O_TRUNC) != 0;
  if ((flags & (O_TRUNC | O_EXCL)) == 0) copies_.add_continued_file(file);
  if (file.exists()) {
    if (file.is_versioned()) copies_.check_task_readers(file, access);
    // The programs of the other nodes have made the same calls, and may still be reading what this one has read.
    const bool is_unread = !view_.get_usages().use_path(file.first_path).is_read() && !copies_.has_reader(file);
    const FileState source = is_truncated ? file : require_content(view_, file, access);
    if (is_unread) descriptor = editor_.adopt_original(file, access, flags);
    if (descriptor.get() < 0) descriptor = open_copy(source, flags, access);
    if (is_truncated) check_system_call(ftruncate(descriptor.get(), 0), "ftruncate");
    if (file.is_versioned()) copies_.add_copy(file, is_truncated, access);
    // Tasks may read through a descriptor of the program, which now moves to the empty file.
    if (is_truncated && !is_unread)
      editor_.get_task_reads().add_change(read_file_id(get_descriptor_path(descriptor)), access.caller.position);
  } else {
    create_program_file(file, mode, (flags & O_EXCL) != 0, access, [&](const std::string& location, mode_t new_mode) {
      descriptor = open_path(location, flags | O_CREAT | O_EXCL, new_mode);
    });
  }
  // The checkpoint's record of a missing file serves a machine without the journal, on which one may be left over.
  if (is_truncated) view_.get_records().forget_lookup(file.path);
  return {.descriptor = std::move(descriptor)};
}

Descriptor FileCalls::open_copy(const FileState& file, int flags, const Access& access) {
  const FileAttributes attributes = attributes_.get_attributes(file);
  const Descriptor content = (flags & O_TRUNC) == 0 ? open_location(file, O_RDONLY) : Descriptor();
  if (role_.is_writer()) copies_.keep_inode(file);
  Descriptor descriptor;
  editor_.replace_file(file, access, false, [&](const std::string& location) {
    descriptor = open_path(location, flags | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
    if (content.get() >= 0) {
      copy_open_file(content, descriptor, view_.format_path(file.path));
      require_unchanged(file, read_attributes(content));
      fchmod(descriptor.get(), S_IRUSR | S_IWUSR);
    }
    const std::string& source = role_.is_writer() || file.location.empty() ? file.path : file.location;
    copy_extended_attributes(source, location);
    fchmod(descriptor.get(), read_attributes(source).kind == FileKind::regular ? S_IRUSR | S_IWUSR : attributes.mode);
    copy_access_rights(source, location, attributes.mode);
    set_modification_time(location, attributes.modification_time);
  });
  return descriptor;
}

const FileState* FileCalls::find_read_file(const std::string& descriptor_path) {
  const auto entry = read_files_.find(read_file_id(descriptor_path));
  if (entry == read_files_.end()) return nullptr;
  const auto& [id, file] = *entry;
  // A restored output has another inode than its launch has written, and a later file may reuse that number.
  const bool is_same_file = file.source == FileSource::output
                                ? read_attributes(open_path(descriptor_path, O_PATH)).modification_time ==
                                      attributes_.get_attributes(file).modification_time
                                : file.inode == id.second;
  return is_same_file ? &file : nullptr;
}

FileStatus FileCalls::get_descriptor_status(const std::string& descriptor_path) {
  const FileState* file = find_read_file(descriptor_path);
  const auto time = read_times_.find(read_file_id(descriptor_path));
  return {.max_link_count = file != nullptr ? copies_.count_links(*file) : 0,
          .visible_time = time != read_times_.end() ? time->second : VisibleTime{}};
}

void FileCalls::add_staged_mode(const Path& path) {
  const bool is_staged = is_within(path.native(), get_parent_path(options_.backup_directory) + "/staging") ||
                         std::ranges::any_of(path, [](const Path& name) {
                           return name.native().starts_with(hidden_name_prefix) && name.extension() == ".tmp";
                         });
  if (!is_staged) return;
  staged_mode_paths_.insert(path.lexically_normal());
  counters_.has_staged_modes = true;
}

bool FileCalls::take_staged_mode(const std::string& staging_path) {
  const std::string path = view_.resolve_path(staging_path, false, internal_access).path;
  const bool is_set = staged_mode_paths_.contains(path);
  const auto task_paths = get_descendants(staged_mode_paths_, get_parent_path(path));
  staged_mode_paths_.erase(task_paths.begin(), task_paths.end());
  counters_.has_staged_modes = !staged_mode_paths_.empty();
  return is_set;
}

void FileCalls::record_descriptor_mode(const std::string& descriptor_path, mode_t mode, const Access& access) {
  if (is_task(access)) return add_staged_mode(fs::read_symlink(descriptor_path));
  const std::string location = fs::read_symlink(descriptor_path);
  editor_.record_descriptor_mode(location);
  if (std::error_code ignored; fs::is_directory(descriptor_path, ignored))
    editor_.add_directory_change(editor_.get_private_files().translate_proxy(location), access);
  if (const FileState* file = find_read_file(descriptor_path); file != nullptr && file->source == FileSource::output)
    record_mode(find_open_file(*file, internal_access), mode, access);
}

void FileCalls::record_mode(const FileState& file, mode_t mode, const Access& access) {
  editor_.get_output_history().record_mode(file, mode & ALLPERMS, access.caller.position);
  editor_.get_local_rights().change_mode(file, mode & ALLPERMS);
}

FileReply FileCalls::find_replacement(pid_t pid, std::uint64_t first_index) {
  auto replacement = copies_.find_replacement(pid, first_index);
  if (!replacement) return {};
  auto& [replaced_file, index, copy, mappings] = *replacement;
  TaskReads& reads = editor_.get_task_reads();
  for (const Mapping& mapping : mappings) {
    TaskReads::ReadMapping* read_mapping = reads.find_read_mapping(pid, mapping.address);
    if (read_mapping == nullptr) continue;
    read_mapping->id = read_file_id(get_descriptor_path(copy));
    if (reads.get_change_position(read_mapping->id) != 0) reads.report_conflict(read_mapping->name);
  }
  mappings.emplace_back();
  return {deferred_files_.contains(replaced_file.id) ? Outcome::deferred : Outcome::done, std::move(copy),
          std::string(reinterpret_cast<const char*>(mappings.data()), mappings.size() * sizeof(Mapping)), index + 1,
          replaced_file};
}

FileState FileCalls::find_open_file(const FileState& opened, const Access& access) {
  const auto is_same_file = [&, key = view_.get_content_key(opened)](const OverlayEntry& change) {
    return change.kind != FileKind::absent &&
           (change.copied_key == key || (change.first_path == opened.first_path && change.version == opened.version));
  };
  const OverlayEntry* change = overlay_.find_entry(opened.path);
  if (is_task(access) || change == nullptr || change->source == FileSource::task || is_same_file(*change))
    return resolve_path(opened.path, false, access);
  const std::optional<std::string> path = overlay_.find_path(is_same_file);
  return path ? resolve_path(*path, false, access) : FileState{};
}

Descriptor FileCalls::copy_removed_file(const FileState& opened, FileId id, int flags, const Access& access) {
  std::string descriptor_path;
  for (const OpenFile& file : list_open_files(access.pid, access.pid)) {
    if (file.id == id && file.descriptor >= 0)
      descriptor_path = fmt::format("/proc/{}/fd/{}", access.pid, file.descriptor);
  }
  // A placeholder may lack the content.
  if (opened.link_count > 1 || is_within(fs::read_symlink(descriptor_path).native(), options_.private_directory)) {
    throw Error(fmt::format("the program first writes to the open file {} after it has removed or replaced it",
                            view_.format_path(opened.path)));
  }
  const std::string location = editor_.get_private_files().allocate_location();
  Descriptor copy = open_path(location, flags | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  unlink(location.c_str());
  copy_open_file(open_path(descriptor_path, O_RDONLY), copy, view_.format_path(opened.path));
  return copy;
}

FileReply FileCalls::separate_descriptor(FileId id, int flags, Separation separation, const Access& access) {
  const auto entry = read_files_.find(id);
  if (entry == read_files_.end() || is_task(access)) return {};
  const bool is_lock = separation != Separation::attributes;
  if (is_lock && role_.is_writer()) return {};  // Its lock also excludes other jobs.
  const FileState file = hide_appended_data(find_open_file(entry->second, access), access);
  if (!file.is_versioned() || file.kind != FileKind::regular) return {.value = 1};
  PrivateFiles& private_files = editor_.get_private_files();
  const std::uint64_t key = view_.get_content_key(file);
  // HDF5 takes a shared lock on each input, which is too large for a copy.
  if (separation == Separation::shared_lock && file.size > max_lock_file_bytes &&
      private_files.find_pinned_placeholder(key) == nullptr)
    return {.value = 1};
  const std::string location = is_lock
                                   ? private_files.get_placeholder(key, file, attributes_.get_attributes(file), true)
                                   : attributes_.prepare_change(file, access);
  // The placeholder of a deferred descriptor gets its content at the first read, for which the writer keeps that.
  if (read_file_id(location) == id && (role_.is_writer() || deferred_files_.contains(id))) return {};
  Descriptor descriptor = open_content(require_content(view_, file, access), flags);
  const FileId new_id = read_file_id(get_descriptor_path(descriptor));
  if (new_id == id) return {};
  if (deferred_files_.contains(id)) deferred_files_[new_id] = file;
  return reply_with_reader(Outcome::done, std::move(descriptor), file, access);
}

void FileCalls::keep_deferred_content(FileState file, const std::string& descriptor_path) {
  const KeptVersion* kept = view_.find_kept_version(file);
  if (kept != nullptr && kept->is_permanent) return;
  const bool has_content = kept != nullptr && !kept->content_name.empty();
  file.location = has_content ? view_.get_journal().get_content_path(*kept) : "";
  std::string copy_location;
  const absl::Cleanup cleanup = [&] { unlink(copy_location.c_str()); };
  if (!has_content) {
    // The descriptor is a placeholder's, or has been closed, and its inode number has been reused.
    const Descriptor content(open(descriptor_path.c_str(), O_RDONLY | O_CLOEXEC));
    if (content.get() < 0 ||
        is_within(fs::read_symlink(get_descriptor_path(content)).native(), options_.private_directory) ||
        read_attributes(content).size != file.size ||
        read_attributes(content).modification_time != attributes_.get_attributes(file).modification_time) {
      return;
    }
    file.location = copy_location = editor_.get_private_files().allocate_location();
    copy_open_file(content, open_path(copy_location, O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR),
                   view_.format_path(file.path));
  }
  keep_version(view_, file, {.is_permanent = true});
}

void FileCalls::keep_deferred_files() {
  const pid_t pid = view_.get_issuing_pid();
  if (!role_.is_writer() || deferred_files_.empty() || pid == 0) return;
  for (const OpenFile& open_file : list_open_files(pid, pid)) {
    const auto deferred = deferred_files_.find(open_file.id);
    if (open_file.descriptor < 0 || open_file.is_writable || deferred == deferred_files_.end()) continue;
    const FileState& file = deferred->second;
    // An original is kept when it is replaced.
    if (file.source == FileSource::output)
      keep_deferred_content(file, fmt::format("/proc/{}/fd/{}", pid, open_file.descriptor));
  }
}

FileReply FileCalls::record_deferred_read(const std::string& descriptor_path, int flags, const Access& access) {
  const auto deferred = deferred_files_.find(read_file_id(descriptor_path));
  if (deferred == deferred_files_.end()) return {};
  FileState file = hide_appended_data(find_open_file(deferred->second, access), access);
  if (file.path.empty() && deferred->second.is_versioned()) {  // The program has removed or replaced it.
    file = deferred->second;
    if (role_.is_writer()) keep_deferred_content(file, descriptor_path);
    view_.get_journal().read_new_entries({});
    view_.resolve_version(file, false, access);
  }
  file.linked_path = deferred->second.linked_path;
  if (is_task(access) && is_task_writable(file) && (flags & precaution_flag) == 0)
    task_updates_.record_read(file, access.caller.position);
  if (file.is_versioned() && file.exists()) open_content(record_read(view_, file, access), O_PATH);
  return {};
}

FileReply FileCalls::make_writable(const std::string& descriptor_path, int flags, const Access& access) {
  return replace_deferred_descriptor(read_file_id(descriptor_path), flags,
                                     is_task(access) ? read_offset(descriptor_path) : -1, access);
}

FileReply FileCalls::replace_deferred_descriptor(FileId id, int flags, std::int64_t offset, const Access& access) {
  if ((flags & separation_mask) != 0)
    return separate_descriptor(id, flags & ~separation_mask, Separation{flags & separation_mask}, access);
  const auto deferred = deferred_files_.find(id);
  if (deferred == deferred_files_.end()) return {};
  const FileState file = find_open_file(deferred->second, access);
  if (file.kind != FileKind::regular && (flags & precaution_flag) != 0) return {};
  // SQLite opens a database for writing, although a task only queries it.
  if ((flags & read_lock_flag) != 0 && is_task(access) && file.source == FileSource::program && !role_.is_sequential)
    return {};
  // Fortran appends by a seek to the end, and rewrites a file from its start.
  if ((flags & (precaution_flag | read_lock_flag)) != 0) offset = -1;
  const int append_flag = std::cmp_equal(offset, file.size) ? O_APPEND : 0;
  const bool is_rewrite = offset == 0 && append_flag == 0;
  if (is_rewrite && (flags & library_flag) != 0 && is_task(access)) task_updates_.forget_updates(file.path);
  flags = (flags & ~(O_ACCMODE | precaution_flag | read_lock_flag | library_flag)) | O_RDWR;
  if (file.kind != FileKind::regular) return {.descriptor = copy_removed_file(deferred->second, id, flags, access)};
  if (!is_task(access)) return open_for_writing(file, flags, 0, access);
  const FileReply reply = prepare_task_write(file, flags | append_flag, access);
  if (reply.is_task_file && is_rewrite) task_appends_.prepare_truncation(file.path);
  return {.descriptor = open_path(reply.text, flags), .is_task_file = reply.is_task_file};
}

void FileCalls::check_task_write(const std::string& descriptor_path) {
  const auto refuse_write = [&](const std::string& path) {
    refuse_task_change(
        path, fmt::format("a task writes to {}, which code outside tasks has opened", view_.format_path(path)));
  };
  const FileId id = read_file_id(descriptor_path);
  const bool is_read_only = (read_attributes(descriptor_path).mode & S_IWUSR) == 0;
  if (const auto deferred = deferred_files_.find(id); is_read_only && deferred != deferred_files_.end())
    refuse_write(deferred->second.path);
  const std::string location = fs::read_symlink(descriptor_path);
  if (const OverlayEntry* change = overlay_.find_entry(location); change != nullptr && change->location == location)
    refuse_write(location);
  if (!is_within(location, options_.private_directory)) return;
  for (const auto& [path, change] : overlay_.get_entries()) {
    if (!change.location.empty() && read_file_id(change.location) == id) refuse_write(path);
  }
}

void FileCalls::check_failed_write(const std::string& descriptor_path, int error) const {
  if (!is_within(fs::read_symlink(descriptor_path).native(), options_.private_directory)) return;
  throw_disk_error(error,
                   fmt::format("cannot write this node's copy of {} in {}: {}", format_descriptor(descriptor_path),
                               options_.private_directory, std::generic_category().message(error)));
}

bool FileCalls::is_open_for_writing(const OpenFile& file) const {
  if (deferred_files_.contains(file.id)) return true;
  return file.is_writable &&
         (is_within(file.path, options_.private_directory) || overlay_.has_source(file.path, FileSource::program));
}

FileReply FileCalls::look_up_file(const std::string& path, int flags, bool is_changing, const Access& access) {
  FileState file = resolve_path(path, should_follow(flags), access);
  if (!is_changing) file = hide_appended_data(std::move(file), access);
  record_lookup(view_, file, access);
  if (file.size == unknown_size) {
    throw Error(fmt::format("code outside tasks looks up the output {}, which only the machine of a former rank 0 has",
                            view_.format_path(file.path)));
  }
  record_output_attributes(view_, file, access);
  if (!file.exists() && !is_direct(file)) throw_errno(ENOENT);
  if (file.kind == FileKind::fifo) return reply_with_fifo(file);
  if (is_direct(file) || (is_changing && is_task(access))) return reply_directly(file);
  if (file.is_directory() && is_changing) {
    wait_for_outputs_below(view_, file, access);
    editor_.get_directory_attributes().prepare_mode_change(file);
    editor_.add_directory_change(file.path, access);
  }
  if (file.is_directory())
    return {.descriptor = open_directory(file, O_PATH, access),
            .status = {.visible_time = view_.get_visible_time(file)}};
  const bool is_program_file = file.source == FileSource::program && file.kind == FileKind::regular;
  if (is_changing && is_program_file) {
    pin_visible_time(view_, file.path, file.modification_time);
    editor_.get_task_reads().add_change(read_file_id(file.location), access.caller.position);
    editor_.record_rights_change(file.path);
  }
  const bool is_version = file.is_versioned() && file.kind == FileKind::regular;
  if (is_changing && is_version) return {.descriptor = open_path(attributes_.prepare_change(file, access), O_PATH)};
  if (is_changing && file.source != FileSource::program && !role_.is_writer())
    return {.descriptor = create_memory_file({})};
  FileAttributes attributes = attributes_.get_attributes(file);
  if (access.caller.scope == Scope::program)
    attributes.size = view_.get_task_file_uses().repeat_size(file, access.caller.position);
  const bool may_change = (is_version && file.source == FileSource::original) || (is_program_file && is_task(access));
  return {.descriptor = open_unread_file(file, O_PATH, access),
          .status = {may_change, attributes.mode, attributes.size, attributes.modification_time,
                     copies_.count_links(file), view_.get_visible_time(file)}};
}

FileReply FileCalls::change_attributes(const std::string& path, int flags, mode_t mode, const Access& access) {
  FileReply reply = look_up_file(path, flags, true, access);
  if (mode == 0 && reply.descriptor.get() >= 0 && read_attributes(reply.descriptor).is_directory())
    pin_visible_time(view_, view_.resolve_path(path, should_follow(flags), internal_access).path,
                     read_modification_time(get_descriptor_path(reply.descriptor) + "/."));
  if (mode != 0 && is_task(access)) {
    add_staged_mode(reply.text);
  } else if (mode != 0) {
    record_mode(view_.resolve_path(path, should_follow(flags), internal_access), mode, access);
  }
  return reply;
}

void FileCalls::refuse_static_program(const std::string& path, const std::string& location,
                                      const Access& access) const {
  if (is_task(access)) return;
  if (is_go_program(location)) {
    throw Error(
        fmt::format("code outside tasks starts {}, a Go program, whose file operations every node and every recovery "
                    "would repeat. Run it outside `reprise` or in a task, or name it in {} if a repeat is harmless",
                    view_.format_path(path), direct_paths_variable));
  }
  if (is_statically_linked(location)) {
    throw Error(
        fmt::format("code outside tasks starts {}, which is statically linked, so every node and every recovery would "
                    "repeat its file operations. Link it dynamically, or name it in {} if a repeat is harmless",
                    view_.format_path(path), direct_paths_variable));
  }
}

FileReply FileCalls::record_library(const std::string& path, const Access& access) {
  const FileState file = view_.resolve_path(path, true, access);
  if (file.source == FileSource::original && file.kind == FileKind::regular && !file.location.empty())
    record_read(view_, file, access, InputUse::execution);
  return {};
}

FileReply FileCalls::locate_file(const std::string& path, FileId kernel_id, int flags, const Access& access) {
  const bool is_watch = flags == W_OK;
  if (is_watch) flags = 0;
  if (is_system_command(path)) {
    std::error_code ignored;
    const std::string real_path = fs::weakly_canonical(path, ignored);
    const auto is_named = [&](const std::string& direct_path) { return is_within(real_path, direct_path); };
    if (std::ranges::none_of(options_.direct_paths, is_named)) refuse_static_program(path, path, access);
    return {.outcome = Outcome::direct};
  }
  FileState file = resolve_path(path, true, access);
  if (is_direct(file)) return reply_directly(file);
  if (!file.exists()) throw_errno(ENOENT);
  if (file.is_directory()) {
    if (file.source == FileSource::task) return {.text = file.path};
    const bool is_real = file.source == FileSource::original && is_real_directory(file.path);
    if (is_real) editor_.get_private_files().add_entered_directory(file.path);
    return {.text = is_real ? file.path : locate_directory(file)};
  }
  if (is_watch && !is_task(access) && file.is_versioned() && (file.mode & (S_IWUSR | S_IWGRP | S_IWOTH)) != 0)
    throw_errno(EBUSY);
  if (flags == 0) file.linked_path.clear();  // ProgramIdentity compares a library.
  const bool is_generated = file.source != FileSource::original;
  if (is_task(access) && file.source == FileSource::program)
    editor_.get_task_reads().add_reader(read_file_id(file.location), view_.format_path(file.path), access, true);
  if (file.source == FileSource::output) file = require_content(view_, file, access);
  if (flags == X_OK) refuse_static_program(file.path, file.location, access);
  if (flags != 0 && file.source == FileSource::original && file.kind == FileKind::regular &&
      ::access(file.location.c_str(), R_OK | X_OK) == 0 && !is_own_executable(file.location))
    record_read(view_, file, access, InputUse::execution);
  if (file.is_versioned() && !file.location.empty()) copies_.add_reader(file, open_location(file, O_PATH));
  const bool has_placeholder = attributes_.find_placeholder(file) != nullptr;
  // The kernel and the loader must see the program's own spelling of the path wherever that leads to the file.
  if (file.location == file.path && !has_placeholder) {
    return {.text = kernel_id == read_file_id(file.path) ? "" : file.path, .value = is_generated};
  }
  const FileState content = require_content(view_, file, access);
  const auto libraries = list_origin_libraries(view_, content, access);
  const std::string root = editor_.get_private_files().allocate_location();
  const std::string directory = libraries.empty() ? root : root + get_parent_path(file.path);
  fs::create_directories(directory);
  const std::string location = directory + '/' + get_file_name(path);
  (has_placeholder ? copy_file : link_or_copy_file)(content.location, location, view_.format_path(file.path));
  if (has_placeholder) set_attributes(location, attributes_.get_attributes(file));
  for (const auto& [library_path, library] : libraries) {
    if (root + library_path == location) continue;
    fs::create_directories(get_parent_path(root + library_path));
    fs::create_symlink(library.location, root + library_path);
  }
  return {.text = location, .value = is_generated};
}

FileReply FileCalls::canonicalize_path(const std::string& path, const Access& access) {
  const FileState file = resolve_path(path, true, access);
  if (is_direct(file)) return reply_directly(file);
  if (!file.is_directory()) record_lookup(view_, file, access);
  if (!file.exists()) throw_errno(ENOENT);
  return {.text = file.path};
}

std::uint64_t FileCalls::find_entry_inode(const FileState& directory, const std::string& name, const Access& access) {
  const std::string path = directory.path + '/' + name;
  const OverlayEntry* change = overlay_.find_entry(path);
  const FileSource source = change != nullptr ? change->source : directory.source;
  // A task's look-up of an output shows the real file, once outputs are synchronous.
  if (source == FileSource::output && is_task(access)) return read_inode(path);
  try {
    const FileState file = name == "."    ? directory
                           : name == ".." ? view_.resolve_path(path, false, access)
                                          : view_.resolve_entry(directory, name, access);
    if (is_direct(file) || view_.is_direct(path)) return read_inode(file.path);
    if (file.is_directory()) return read_file_id(get_descriptor_path(open_directory(file, O_PATH, access))).second;
    if (file.kind >= FileKind::special) return read_inode(reply_with_fifo(file).text);
    // resolve_entry() has just read the attributes of the real file.
    if (file.source == FileSource::original && !file.is_kept && file.location == path &&
        attributes_.find_placeholder(file) == nullptr) {
      return file.inode;
    }
    return read_attributes(open_unread_file(file, O_PATH, access)).inode;
  } catch (const RetryRequest&) {
    if (source != FileSource::output || !view_.get_output_resolver().is_published_for_reader(path, access)) throw;
    const FileState file{read_attributes(path), path, source, "", path, change->version};
    return read_attributes(editor_.get_private_files().get_placeholder(view_.get_content_key(file), file, file)).inode;
  } catch (const std::system_error&) {  // The look-up would fail too.
    return 0;
  }
}

FileReply FileCalls::list_directory(const std::string& path, int flags, const Access& access) {
  const FileState directory = resolve_path(path, true, access);
  if (is_direct(directory)) return reply_directly(directory);
  std::string records;
  for (const char* name : {".", ".."})
    append_directory_record(records, name, FileKind::directory, find_entry_inode(directory, name, access));
  if (directory.is_directory()) {
    Access listing_access = access;
    listing_access.caller.is_import = (flags & O_NOCTTY) != 0;
    const std::map<std::string, FileKind> entries = list_entries(view_, directory, listing_access);
    const bool is_sorted = (flags & O_NONBLOCK) != 0 && entries.size() > max_unsorted_entry_count;
    for (const auto& [name, kind] : entries)
      append_directory_record(records, name, kind, is_sorted ? 0 : find_entry_inode(directory, name, access));
    if (const std::string cache = view_.get_private_bytecode_cache(directory); read_attributes(cache).is_directory())
      append_directory_record(records, bytecode_cache_name, FileKind::directory, read_inode(cache));
  }
  records.append(sizeof(dirent64),
                 '\0');  // It ends the list, and lets a caller copy the last record as a whole struct.
  return {.descriptor = create_memory_file(records), .value = records.size()};
}

FileReply FileCalls::make_directory(const std::string& path, int flags, mode_t mode, const Access& access) {
  const FileState file = resolve_name(path, access);
  if (is_direct(file)) return reply_directly(file);
  record_lookup(view_, file, access);
  if (file.exists()) throw_errno(EEXIST);
  if (is_task(access)) return prepare_direct_change(file);
  check_directory_is_writable(file);
  if (role_.is_writer())
    create_output_directory(view_, editor_.get_real_files(), get_parent_path(file.path), access.pid);
  editor_.create_directory(file, access, mode, read_creation_mask(access.pid), flags == O_EXCL);
  return {};
}

FileReply FileCalls::make_special_file(const std::string& path, mode_t mode, const Access& access) {
  const FileState file = resolve_path(path, false, access);
  if (!S_ISFIFO(mode) || is_task(access) || is_direct(file))
    return file.exists() ? reply_directly(file) : prepare_direct_change(file);
  // The processes of several nodes would take each other's bytes from one FIFO.
  record_lookup(view_, file, access);
  if (file.exists()) throw_errno(EEXIST);
  if (path.ends_with('/')) throw_errno(ENOENT);
  check_directory_is_writable(file);
  create_program_file(file, mode, true, access, [&](const std::string& location, mode_t new_mode) {
    create_fifo(location, new_mode);
    fifos_.add_fifo(location, file.path);
  });
  return {};
}

FileReply FileCalls::remove_file(const std::string& path, int flags, const Access& access) {
  const FileState file = find_existing_file(remove_trailing_slashes(path), false, access);
  if (ends_with_dots(path))
    throw_errno((flags & AT_REMOVEDIR) == 0                     ? EISDIR
                : remove_trailing_slashes(path).ends_with("..") ? ENOTEMPTY
                                                                : EINVAL);
  if (is_direct(file)) return {.outcome = Outcome::direct, .text = path.ends_with('/') ? file.path + '/' : file.path};
  if (path.ends_with('/') && !file.is_directory()) throw_errno(ENOTDIR);
  if (is_task(access) && is_task_writable(file))
    task_updates_.prepare_change(file, access.caller.position, Change::removal);
  if (is_task(access)) return prepare_direct_change(file, true);
  if (file.is_directory() != ((flags & AT_REMOVEDIR) != 0)) throw_errno(file.is_directory() ? EISDIR : ENOTDIR);
  if (file.is_directory() && !list_entries(view_, file, access).empty()) throw_errno(ENOTEMPTY);
  check_directory_is_writable(file);
  view_.get_task_file_uses().record_removal(file, access.caller.position);
  editor_.remove_entry(file, access);
  return {};
}

FileReply FileCalls::rename_file(const std::string& old_path, const std::string& new_path, int flags,
                                 const Access& access) {
  const FileState source = resolve_name(old_path, access);
  const FileState destination = resolve_name(new_path, access);
  if (ends_with_dots(old_path) || ends_with_dots(new_path)) throw_errno(EBUSY);
  record_lookup(view_, source, access);
  if (!source.exists() && !is_direct(source)) throw_errno(ENOENT);
  if (!is_direct(source) && !source.is_directory() && (old_path.ends_with('/') || new_path.ends_with('/')))
    throw_errno(ENOTDIR);
  if (is_task(access) || (is_direct(source) && is_direct(destination))) {
    if (source.is_directory()) view_.get_records().get_repeated_inputs().record_task_change(source);
    if (is_task_writable(source)) task_updates_.prepare_change(source, access.caller.position, Change::removal);
    if (is_task_writable(destination))
      task_updates_.prepare_change(destination, access.caller.position, Change::rewrite);
    prepare_direct_change(source, true);
    // `mv FILE DIRECTORY` tries this first, and it fails.
    if (is_direct(source) || source.is_directory() || !destination.is_directory()) prepare_direct_change(destination);
    if (!is_direct(destination)) task_appends_.prepare_truncation(destination.path);
    if (staged_mode_paths_.contains(Path(source.path).lexically_normal())) add_staged_mode(destination.path);
    return reply_directly(source, destination);
  }
  if (is_direct(source) || !are_on_same_mount(source.path, destination.path)) throw_errno(EXDEV);
  if ((flags & ~RENAME_NOREPLACE) != 0) throw_errno(EINVAL);
  if (is_direct(destination)) return move_to_direct_path(source, destination.path, flags, access);
  if (flags != 0) record_lookup(view_, destination, access);
  if (flags != 0 && destination.exists()) throw_errno(EEXIST);
  if (source.path == destination.path || are_hard_links(view_, source, destination)) return {};
  if (is_within(destination.path, source.path)) throw_errno(EINVAL);
  if (destination.exists() && destination.is_directory() != source.is_directory())
    throw_errno(source.is_directory() ? ENOTDIR : EISDIR);
  if (destination.is_directory() && !list_entries(view_, destination, access).empty()) throw_errno(ENOTEMPTY);
  check_directory_is_writable(source);
  check_directory_is_writable(destination);
  resolve_tree(view_, editor_, source, access);
  editor_.move_entry(source, destination, access);
  if (source.is_directory()) view_.move_private_bytecode_caches(source.path, destination.path);
  return {};
}

FileReply FileCalls::move_to_direct_path(const FileState& source, const std::string& path, int flags,
                                         const Access& access) {
  if (source.is_directory()) throw_errno(EXDEV);
  check_directory_is_writable(source);
  const std::string location =
      fmt::format("{}/{}new-{:x}", get_parent_path(path), hidden_name_prefix, std::random_device()());
  copy_file(record_read(view_, source, access).location, location, view_.format_path(source.path));
  if (renameat2(AT_FDCWD, location.c_str(), AT_FDCWD, path.c_str(), flags) != 0) {
    const int error = errno;
    unlink(location.c_str());
    throw_errno(error);
  }
  editor_.remove_entry(source, access);
  return {};
}

FileReply FileCalls::link_file(const std::string& old_path, const std::string& new_path, int flags,
                               const Access& access) {
  const FileState source = find_existing_file(old_path, (flags & AT_SYMLINK_FOLLOW) != 0, access);
  const FileState destination = resolve_name(new_path, access);
  const bool is_real = is_direct(source) || source.location == source.path;
  if (is_real && (is_task(access) || is_direct(destination))) {
    prepare_direct_change(destination);
    return reply_directly(source, destination);
  }
  if (is_task(access) || is_direct(source) || is_direct(destination)) throw_errno(EXDEV);
  view_.get_task_file_uses().record_use(source, Dependence::content, access.caller.position);
  record_lookup(view_, destination, access);
  if (destination.exists()) throw_errno(EEXIST);
  if (new_path.ends_with('/')) throw_errno(ENOENT);
  if (!are_on_same_mount(source.path, destination.path)) throw_errno(EXDEV);
  if (source.is_directory()) throw_errno(EPERM);
  check_directory_is_writable(destination);
  editor_.link_entry(source, destination, access);
  if (source.is_versioned()) copies_.add_link(source);
  return {};
}

FileReply FileCalls::make_symlink(const std::string& path, const std::string& content, const Access& access) {
  const FileState file = resolve_name(path, access);
  record_lookup(view_, file, access);
  if (file.exists()) throw_errno(EEXIST);
  if (path.ends_with('/') && !is_direct(file)) throw_errno(ENOENT);
  if (is_direct(file) || is_task(access)) return prepare_direct_change(file);
  if (content.empty()) throw_errno(ENOENT);
  check_directory_is_writable(file);
  editor_.replace_file(file, access, false,
                       [&](const std::string& location) { fs::create_symlink(content, location); });
  return {};
}

FileReply FileCalls::traverse_tree(const std::string& path, const Access& access) {
  const FileState root = view_.resolve_path(path, true, internal_access);
  if (is_direct(root) || is_task(access)) return {};
  throw Error(fmt::format(
      "code outside tasks passes {} to fts_open, which would see the files of another node or a later step. "
      "Use nftw, or name the directory in {} if the run does not change it",
      view_.format_path(root.path), direct_paths_variable));
}

FileReply FileCalls::declare_input(const std::string& path, const Access& access) {
  FileState file = find_existing_file(path, true, access);
  if (is_direct(file)) file = view_.find_original(fs::canonical(file.path));
  if (file.kind != FileKind::regular) throw_errno(file.is_directory() ? EISDIR : EINVAL);
  record_read(view_, file, access, InputUse::declaration);
  return {};
}

}  // namespace reprise::files
