#pragma once

#include "files/separation.hpp"
#include "files/server/attribute_changes.hpp"
#include "files/server/copied_files.hpp"
#include "files/server/program_fifos.hpp"
#include "files/server/task_appends.hpp"
#include "files/server/task_updates.hpp"

namespace reprise::files {

struct FileReply {
  Outcome outcome = Outcome::done;
  Descriptor descriptor{};
  std::string text{};
  std::uint64_t value = 0;
  ReplacedFile replaced_file{};
  FileStatus status{};
  bool is_task_file = false;
};

/// Where an `open` goes, unless the path is direct, which the caller opens itself. The first route that applies counts.
enum class OpenRoute : std::uint8_t {
  directory,  ///< The real directory on the writer, and otherwise an empty proxy.
  fifo,       ///< The caller opens this node's FIFO itself. See ProgramFifos.
  lookup,     ///< O_PATH. As look_up_file().
  read,       ///< The FileState::location. An original becomes an input: see record_read().
  /// O_RDWR on a file that the caller does not own, but may only read. The descriptor is read-only until its first
  /// write takes one of the next two routes.
  deferred,
  program_write,  ///< The real file on the writer, and otherwise a private copy. See ViewEditor and CopiedFiles.
  task_write      ///< The task opens the real path itself, unless the program has written that.
};

/// The path calls of the C library on a view, with their POSIX errors as std::system_error. Paths are absolute.
/// Operation describes the parameters. A task's changes go directly to the real files.
class FileCalls {
 public:
  FileCalls(FileView& view, ViewEditor& editor, CopiedFiles& copies, AttributeChanges& attributes, Counters& counters)
      : view_(view), editor_(editor), copies_(copies), attributes_(attributes), counters_(counters) {}

  /// Resolves `path` in the FileView, and then takes its OpenRoute.
  FileReply open_file(const std::string& path, int flags, mode_t mode, const Access& access);
  FileReply look_up_file(const std::string& path, int flags, bool is_changing, const Access& access);
  FileReply change_attributes(const std::string& path, int flags, mode_t mode, const Access& access);
  /// See Operation::locate for `flags`. `kernel_id` is the file to which the kernel resolves the caller's own path.
  FileReply record_library(const std::string& path, const Access& access);
  FileReply locate_file(const std::string& path, FileId kernel_id, int flags, const Access& access);
  FileReply canonicalize_path(const std::string& path, const Access& access);
  FileReply list_directory(const std::string& path, int flags, const Access& access);
  FileReply make_directory(const std::string& path, int flags, mode_t mode, const Access& access);
  FileReply make_special_file(const std::string& path, mode_t mode, const Access& access);
  FileReply remove_file(const std::string& path, int flags, const Access& access);
  FileReply rename_file(const std::string& old_path, const std::string& new_path, int flags, const Access& access);
  FileReply link_file(const std::string& old_path, const std::string& new_path, int flags, const Access& access);
  FileReply make_symlink(const std::string& path, const std::string& content, const Access& access);
  FileReply declare_input(const std::string& path, const Access& access);
  FileReply traverse_tree(const std::string& path, const Access& access);
  FileReply find_replacement(pid_t pid, std::uint64_t first_index);
  ProgramFifos& get_fifos() { return fifos_; }
  TaskUpdates& get_task_updates() { return task_updates_; }
  /// See Operation::take_staged_mode.
  bool take_staged_mode(const std::string& staging_path);
  /// See Operation::report_mode.
  void record_descriptor_mode(const std::string& descriptor_path, mode_t mode, const Access& access);
  /// See Operation::get_descriptor_status.
  [[nodiscard]] FileStatus get_descriptor_status(const std::string& descriptor_path);

  // These do nothing unless `descriptor_path` is that of a deferred descriptor.
  FileReply record_deferred_read(const std::string& descriptor_path, int flags, const Access& access);
  FileReply make_writable(const std::string& descriptor_path, int flags, const Access& access);
  /// For a checkpoint. Keeps the outputs that the program has open as deferred descriptors, and may read after it.
  void keep_deferred_files();
  /// For the end of a fast-forward. Returns the descriptors that it has on the earlier content of grown inputs, each
  /// with the path at which it must continue.
  std::vector<std::pair<int, std::string>> reveal_appended_data(const LaterChanges::ListOpenFiles& list_open_files);

  /// Throws Error if what a task writes to `descriptor_path`, a link in /proc, would be lost.
  void check_task_write(const std::string& descriptor_path);

  /// See Operation::report_later_task. Returns false unless a task has opened that file for writing.
  bool record_later_task(const std::string& descriptor_path, std::uint64_t previous_position, const Access& access);
  /// See Operation::share_descriptor.
  void add_task_descriptor(const std::string& descriptor_path, const Access& access);
  /// See Operation::report_read_mapping.
  void add_read_mapping(const std::string& descriptor_path, std::uint64_t address, const Access& access);
  /// The name of the file of `descriptor_path` in a message.
  [[nodiscard]] std::string format_descriptor(const std::string& descriptor_path) const;
  /// Replaces the file of a deferred descriptor with `inode` by a copy, to which its mappings then move.
  void make_mapped_file_writable(std::uint64_t inode, const Access& access);

  /// Throws Error if `descriptor_path` leads to a private copy, to which a write has failed with the errno `error`.
  void check_failed_write(const std::string& descriptor_path, int error) const;

  /// Whether the program may change a file of the view through `file`.
  [[nodiscard]] bool is_open_for_writing(const OpenFile& file) const;

 private:
  /// Code outside tasks gives `file` the mode `mode`.
  void record_mode(const FileState& file, mode_t mode, const Access& access);
  /// A task sets the mode of the real file `path`. Has no effect unless that is in a staging directory.
  void add_staged_mode(const Path& path);
  /// Returns the original or the output that the program has opened for reading as `descriptor_path`, or null.
  const FileState* find_read_file(const std::string& descriptor_path);
  FileState resolve_path(const std::string& path, bool should_follow, const Access& access);
  /// Returns the absent `file`, or a placeholder if it is a task's that the writer has removed at this position.
  FileState recall_task_file(FileState file, const Access& access);
  /// See LaterChanges::find_read_prefix(). The result is for reading only.
  FileState hide_appended_data(FileState file, const Access& access);
  /// The entry that a call creates, removes or renames. A trailing slash does not make it follow a symbolic link.
  FileState resolve_name(const std::string& path, const Access& access);
  FileState find_existing_file(const std::string& path, bool should_follow, const Access& access);
  /// The inode number that a look-up of the entry `name` of `directory` shows. It records and awaits nothing.
  std::uint64_t find_entry_inode(const FileState& directory, const std::string& name, const Access& access);
  /// Throws Error if code outside tasks is about to start `location`, which has `path` and bypasses the C library.
  void refuse_static_program(const std::string& path, const std::string& location, const Access& access) const;
  std::string locate_directory(const FileState& directory);
  Descriptor open_directory(const FileState& directory, int flags, const Access& access);
  /// Puts a new file at the absent `file`, with the access rights that `mode` gives it there. `create` makes it.
  void create_program_file(const FileState& file, mode_t mode, bool is_temporary, const Access& access,
                           const std::function<void(const std::string& location, mode_t mode)>& create);
  void check_directory_is_writable(const FileState& file);
  Descriptor open_unread_file(const FileState& file, int flags, const Access& access);
  Descriptor open_content(const FileState& file, int flags);
  Descriptor open_visible_content(const FileState& file, int flags, bool is_for_task);
  FileReply move_to_direct_path(const FileState& source, const std::string& path, int flags, const Access& access);
  /// For a task.
  Descriptor open_output(const FileState& file, int flags);
  /// The present state of the file that was `opened`, wherever the program has moved it. It has no path once the
  /// program has removed or replaced it.
  FileState find_open_file(const FileState& opened, const Access& access);
  /// For the writer. Makes the version `file` permanent, with the content of the deferred `descriptor_path`.
  void keep_deferred_content(FileState file, const std::string& descriptor_path);
  /// Returns a writable copy of the removed file that was `opened`, and that the process has open as `id`.
  Descriptor copy_removed_file(const FileState& opened, FileId id, int flags, const Access& access);
  /// Does nothing unless `id` is that of an original or an output that the program has opened.
  FileReply separate_descriptor(FileId id, int flags, Separation separation, const Access& access);
  FileReply reply_with_reader(Outcome outcome, Descriptor descriptor, const FileState& file, const Access& access);
  FileReply open_fifo(const FileState& file, int flags, const Access& access);
  FileReply open_for_reading(const FileState& file, int flags, const Access& access);
  FileReply open_deferred(const FileState& file, int flags, const Access& access);
  void check_file_is_writable(const FileState& file);
  /// As open_for_writing(), and gives the file the VisibleTime of this call.
  FileReply open_for_program(const FileState& file, int flags, mode_t mode, const Access& access);
  FileReply open_for_writing(const FileState& file, int flags, mode_t mode, const Access& access);
  Descriptor open_copy(const FileState& file, int flags, const Access& access);
  /// Throws Error with `message`, unless tasks run in program order. Then only a resume would lose the task's change.
  void refuse_task_change(const std::string& path, const std::string& message);
  FileReply prepare_direct_change(const FileState& file, bool is_removal = false);
  /// The same for a task's `open` with `flags`.
  FileReply prepare_task_write(const FileState& file, int flags, const Access& access);
  /// Returns the reply for the descriptor `id`, which a task is about to write at `offset`, unless that is -1.
  FileReply replace_deferred_descriptor(FileId id, int flags, std::int64_t offset, const Access& access);

  FileView& view_;
  const ViewOptions& options_ = view_.get_options();
  const ViewRole& role_ = view_.get_role();
  Overlay& overlay_ = view_.get_overlay();
  ViewEditor& editor_;
  CopiedFiles& copies_;
  AttributeChanges& attributes_;
  Counters& counters_;
  ProgramFifos fifos_{view_};
  TaskAppends task_appends_{view_};
  TaskUpdates task_updates_{view_, counters_};
  // By the identity of the descriptor.
  std::map<FileId, FileState> deferred_files_;
  std::map<FileId, VisibleTime> read_times_;  ///< Of the files that were opened for reading.
  std::map<FileId, FileState> read_files_;    ///< The originals and outputs that code outside tasks has opened.
  std::set<std::string> staged_mode_paths_;
  std::map<std::string, std::string> prefix_locations_;  ///< Of hide_appended_data(), by the original's path.
};

}  // namespace reprise::files
