#pragma once

#include <map>
#include <vector>

#include "files/server/deferred_outputs.hpp"
#include "files/server/history_stores.hpp"
#include "files/server/input_records.hpp"
#include "files/server/later_changes.hpp"
#include "files/server/output_resolver.hpp"
#include "files/server/overlay.hpp"
#include "files/server/path_histories.hpp"
#include "files/server/path_notes.hpp"
#include "files/server/path_usages.hpp"
#include "files/server/task_file_uses.hpp"
#include "files/server/task_states.hpp"
#include "files/server/untracked_paths.hpp"
#include "files/server/view_options.hpp"

namespace reprise::files {

inline constexpr const char* bytecode_cache_name = "__pycache__";

/// Identifies an original within its file system.
std::uint64_t compute_inode_key(const FileAttributes& file);

/// The files as the sequential program would see them at this process's position. The real files may be ahead or
/// behind. The first layer that knows a path decides:
///
///  1. A direct path, such as a system directory, is no part of the view.
///  2. TaskStates has the path as of a task's launch, if the caller is that task and the program has changed it since.
///  3. The Overlay has what this process has written, renamed, removed or declared as an output.
///  4. The VersionJournal has an original or an output that the writer has replaced or examined.
///  5. The OutputResolver waits for any other output, or has its attributes from the writer.
///  6. Otherwise it is the real file, unless a later launch or another branch has created that.
///
/// This class owns the layers and resolves paths. ViewEditor changes them. Not thread-safe.
class FileView {
 public:
  FileView(ViewOptions options, Counters& counters);

  [[nodiscard]] const ViewOptions& get_options() const { return options_; }
  [[nodiscard]] const ViewRole& get_role() const { return role_; }
  [[nodiscard]] const VersionJournal& get_journal() const { return journal_; }
  [[nodiscard]] const Overlay& get_overlay() const { return overlay_; }
  [[nodiscard]] const PathUsages& get_usages() const { return usages_; }
  [[nodiscard]] const TaskStates& get_task_states() const { return task_states_; }
  VersionJournal& get_journal() { return journal_; }
  Overlay& get_overlay() { return overlay_; }
  PathUsages& get_usages() { return usages_; }
  TaskStates& get_task_states() { return task_states_; }
  DeferredOutputs& get_deferred_outputs() { return deferred_outputs_; }
  InputRecords& get_records() { return records_; }
  LaterChanges& get_later_changes() { return later_changes_; }
  TaskFileUses& get_task_file_uses() { return task_file_uses_; }
  PathHistories& get_histories() { return histories_; }
  HistoryStores& get_history_stores() { return history_stores_; }
  UntrackedPaths& get_untracked_paths() { return untracked_paths_; }
  PathNotes& get_path_notes() { return path_notes_; }
  OutputResolver& get_output_resolver() { return output_resolver_; }

  /// The process enters an epoch.
  void set_role(const ViewRole& role);
  /// Its fast-forward has reached the checkpoint at `position`.
  void start_execution(std::uint64_t position);
  /// The program jumps over launches, whose outputs may replace files that it has removed.
  void skip_to_position(std::uint64_t position);
  /// The process has not seen the launches before this position.
  [[nodiscard]] std::uint64_t get_skipped_position() const { return skipped_position_; }
  /// Of the process that has the Runtime, or 0.
  [[nodiscard]] pid_t get_issuing_pid() const { return issuing_pid_; }
  void set_issuing_pid(pid_t pid) { issuing_pid_ = pid; }
  /// The last file of which the program has learned less or more than it does on rank 0, whose journal it lacks.
  [[nodiscard]] const std::string& get_uncertain_path() const { return uncertain_path_; }
  void set_uncertain_path(const std::string& path) { uncertain_path_ = path; }

  /// Resolves an absolute path. If a directory is missing, this throws ENOENT unless the scope is Scope::runtime.
  /// The symbolic links that it follows are added to `links`.
  FileState resolve_path(const std::string& path, bool should_follow, const Access& access,
                         std::vector<FileState>* links = nullptr);
  FileState resolve_entry(const FileState& directory, const std::string& name, const Access& access);
  /// Applies layers 4 to 6 to the original or output `file`, which gets its attributes and its location.
  void resolve_version(FileState& file, bool is_parent_complete, const Access& access);
  /// The original at `path`, whatever this process has done to it.
  FileState find_original(const std::string& path);
  [[nodiscard]] const KeptVersion* find_kept_version(const FileState& file) const;
  /// The position at which the journal has the version of `file`.
  [[nodiscard]] std::uint64_t get_lookup_position(const FileState& file) const;
  [[nodiscard]] bool is_direct(const std::string& path) const;
  /// Whether `file` is an original, and cannot be an output of the launches that a jump has skipped.
  [[nodiscard]] bool is_input(const FileState& file) const;

  /// For a change at `time`, which is empty if the real times are in program order. They are not if they come from
  /// other processes than this one, as in a recovery and under `local`. A real time outside the range was set on
  /// purpose.
  [[nodiscard]] VisibleTime create_visible_time(std::int64_t time, std::int64_t min_real_time,
                                                std::int64_t max_real_time = INT64_MAX) const;
  /// Returns the VisibleTime of the program's file with `inode`, which was `visible_time` before its last write.
  [[nodiscard]] VisibleTime add_last_write(VisibleTime visible_time, std::uint64_t inode) const;
  /// The overlay has the result of add_last_write() for `inode`, and is about to change it.
  void forget_last_write(std::uint64_t inode);
  /// The translation that applies to the modification time of `file`.
  [[nodiscard]] VisibleTime get_visible_time(const FileState& file) const;
  /// This process no longer knows which of its launches has written each output, and so shows the real times.
  void disable_visible_times() { has_visible_times_ = false; }

  [[nodiscard]] std::string format_path(const std::string& path) const {
    return shorten_path(path, options_.working_directory);
  }
  /// The name of the journal's note of the given `kind` about `path`.
  [[nodiscard]] std::string get_note_name(std::string_view kind, const std::string& path) const;
  /// Identifies an original or an output under all its names, among the processes that share the journal.
  [[nodiscard]] std::uint64_t get_content_key(const FileState& file) const;
  /// The content key of the output `file` in older checkpoints and journals. It collides for short paths.
  [[nodiscard]] std::uint64_t get_legacy_output_key(const FileState& file) const;
  /// Identifies the file system of the real file `path`. It is 0 for that of the working directory.
  [[nodiscard]] std::uint64_t get_file_system_key(const std::string& path) const;
  /// Where this process has the `__pycache__` of `directory`, or an empty text if it uses the real one. Only the writer
  /// knows when a directory that the program creates really exists.
  [[nodiscard]] std::string get_private_bytecode_cache(const FileState& directory) const;
  void move_private_bytecode_caches(const std::string& old_path, const std::string& new_path) const;

 private:
  /// See create_visible_time().
  [[nodiscard]] bool needs_visible_times() const;
  [[nodiscard]] std::string get_bytecode_directory(const std::string& path) const;
  void remove_temporary_file(const std::string& path);
  void apply_kept_version(FileState& file, const KeptVersion& kept, const Access& access) const;
  /// Whether the real file of `file` is known to come from a later launch or another branch.
  bool is_created_later(const FileState& file);
  /// A task must find a directory that one of another node or epoch has created, since its mkdir() acts on the real
  /// path. Returns whether that applies to `file`, whose real `attributes` the program does not see yet.
  bool adopt_task_directory(FileState& file, const FileAttributes& attributes, const Access& access);
  /// Whether code outside tasks repeats a look-up at which the existing original `path` was absent.
  bool must_miss_file(const std::string& path, const Caller& caller);
  /// Returns false if the journal has got an entry for the file meanwhile.
  bool resolve_real_file(FileState& file, const Access& access);

  const ViewOptions options_;
  Counters& counters_;
  ViewRole role_;
  VersionJournal journal_;
  InputRecords records_;
  LaterChanges later_changes_{*this, counters_};
  PathHistories histories_{*this};
  Overlay overlay_;
  DeferredOutputs deferred_outputs_;
  PathUsages usages_;
  UntrackedPaths untracked_paths_;
  TaskStates task_states_{options_.private_directory};
  TaskFileUses task_file_uses_{*this};
  PathNotes path_notes_{*this};
  OutputResolver output_resolver_;
  HistoryStores history_stores_;
  pid_t issuing_pid_ = 0;
  std::uint64_t skipped_position_ = 0;
  bool has_visible_times_ = true;
  std::string uncertain_path_;
  mutable std::map<std::string, std::uint64_t> file_system_keys_;  ///< By directory.
};

}  // namespace reprise::files
