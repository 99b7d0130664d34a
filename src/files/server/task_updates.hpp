#pragma once

#include <map>
#include <set>

#include "files/server/task_positions.hpp"

namespace reprise::files {

/// The files that tasks update, and that are no declared outputs. A repeated task must not read an update that an
/// earlier epoch has made at its position or after it, so it stops there. A task that only writes is simply repeated.
///
/// Tasks that read a file and then replace all of it depend on each other. Such a file has a copy from before the first
/// update after each of the last checkpoints, and gets that back instead. A file that may have any other writer is
/// never restored, since its copy could lack a change that no repeat makes again.
class TaskUpdates {
 public:
  enum class Change : std::uint8_t {
    rewrite,     ///< A truncation or a replacement.
    in_place,    ///< An `open` for writing that keeps the content.
    open_write,  ///< An append, or a task's first write to a descriptor. It is an update only after another one.
    removal
  };

  TaskUpdates(FileView& view, const Counters& counters) : view_(view), counters_(counters) {}

  /// Whether tasks have updated `path`, and nothing else has changed it since. It is then no input of tasks.
  bool is_updated_by_tasks(const std::string& path);
  /// Precedes each use of `path` by a task. Restores its content at this epoch's checkpoint, if it has a copy.
  /// Returns whether the caller must resolve `path` again.
  bool undo_updates(const std::string& path);
  /// Whether `path` has an update that an earlier epoch has made at `position` or after it.
  bool has_later_update(const std::string& path, std::uint64_t position);
  /// The task at `position` is about to read `file`. Throws Error if has_later_update().
  void record_read(const FileState& file, std::uint64_t position);
  /// The task at `position` locks any file, so it may share the ones that it updates with other jobs.
  void record_lock(std::uint64_t position);
  void prepare_change(const FileState& file, std::uint64_t position, Change change);
  /// A task is about to write all of `path` again, so the updates of earlier epochs no longer matter.
  void forget_updates(const std::string& path) { positions_.forget_epochs(path, view_.get_role().epoch); }

 private:
  /// The state of a file before the task at `position` has run in `epoch`.
  struct Version {
    std::uint64_t epoch = 0;
    std::uint64_t hash = 0;  ///< It is 0 if the file was absent.
    std::string location;
  };
  using Versions = std::multimap<std::uint64_t, Version>;  ///< By position.

  /// What the tasks of this process have done to a path.
  struct Usage {
    bool is_read = false;
    bool has_open_write = false;
    bool is_creation_undone = false;
  };

  Versions list_versions(const std::string& path);
  /// Returns nothing unless `versions` have the state of `path` at this epoch's checkpoint.
  std::optional<Version> find_start_version(const std::string& path, const Versions& versions);
  Usage& get_usage(const std::string& path);
  /// Whether a checkpoint includes the task at `position`, and not the one at `later_position`.
  [[nodiscard]] bool has_checkpoint_between(std::uint64_t position, std::uint64_t later_position) const;
  [[nodiscard]] bool can_copy_file(const FileState& file) const;
  /// Adds a version of `file` if the task at `position` is the first to replace it after a checkpoint. Returns false if
  /// that is impossible.
  bool keep_content(const FileState& file, std::uint64_t position);
  void add_version(const std::string& path, std::uint64_t position, bool exists);
  void restore_version(const std::string& path, const Version& version);
  /// Removes the versions of `path`, and keeps all nodes from adding more.
  void exclude_path(const std::string& path);
  bool is_excluded(const std::string& path);

  FileView& view_;
  const Counters& counters_;
  TaskPositions positions_{view_, "task-changes/file"};  ///< Its directories also hold the versions.
  std::map<std::string, Usage> usages_;
  std::map<std::string, std::uint64_t> copied_sizes_;  ///< By path.
  std::set<std::uint64_t> lock_positions_;
  std::size_t mark_count_ = 0;
  std::uint64_t epoch_ = 0;
  /// By name, until undo_updates() has examined them in `epoch_`.
  std::map<std::string, FileKind> earlier_directories_;
};

}  // namespace reprise::files
