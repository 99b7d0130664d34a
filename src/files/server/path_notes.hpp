#pragma once

#include <set>

#include "files/server/file_state.hpp"

namespace reprise::files {

class FileView;

/// What the processes that share a journal tell each other about paths. Unlike an entry, a note may come from any node.
class PathNotes {
 public:
  explicit PathNotes(FileView& view) : view_(view) {}

  /// `file` is absent until an output takes its path. Tells the repeats of this node's tasks, which have seen that.
  void record_absence(const FileState& file);
  /// This node may create the real directories above `path` before the others get to `position`.
  void record_absent_directories(const std::string& path, std::uint64_t position);
  /// Whether one of these two notes applies to this view.
  bool was_absent(const std::string& path);
  /// Whether such a directory is the undeclared one of a task.
  bool is_task_directory(const std::string& path);

  /// A task creates `file`. If the program has missed that, a fast-forward must miss it before it has its checkpoint.
  void record_task_creation(const FileState& file);
  bool is_created_by_task(const std::string& path);
  /// Code outside tasks has found undeclared files of tasks in a listing of `directory`.
  void record_listed_task_files(const std::string& directory);
  bool has_listed_task_files(const std::string& directory);

  /// For the writer. A saved store is about to get `path`, where the program has or may have had a directory.
  void record_store(const std::string& path);
  /// Whether the real entries of the program's directory `path` may be those of such a store of an earlier epoch.
  bool may_hold_later_store(const std::string& path);

  /// The real entry at `path` may no longer have the access rights that it had at a checkpoint. Without this note, any
  /// difference is the user's, and an installation keeps it. A process other than the writer keeps the note to itself:
  /// if the writer was on another machine, this machine's entry has the rights from before the change.
  void record_rights_change(const std::string& path);
  bool has_rights_change(const std::string& path);

  /// The real `directory` has the modification time `time` before the run first changes its entries.
  void record_first_time(const std::string& directory, std::int64_t time);
  std::optional<std::int64_t> find_first_time(const std::string& directory);

  /// A task opens an original in `directory`.
  void record_task_inputs(const std::string& directory);
  bool has_task_inputs(const std::string& directory);
  /// The directory whose task inputs stand for those of all that differ from `directory` only in numbers at the end.
  static std::string get_chunk_group(const std::string& directory);

 private:
  void write_note(std::string_view kind, const std::string& path, std::uint64_t value);
  std::optional<std::uint64_t> read_note(std::string_view kind, const std::string& path);

  FileView& view_;
  std::set<std::string> absent_directories_;
  std::set<std::string> private_rights_changes_;
};

}  // namespace reprise::files
