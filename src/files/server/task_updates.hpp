#pragma once

#include <map>
#include <set>

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The small files of the working directory that tasks read and then change, and that are no declared outputs. Their
/// repeat must read what it read the first time. For each such file, a directory in the journal has a copy from before
/// the first update after each of the last checkpoints. If a copy may lack a change that no repeat makes
/// again, as that of another job, all are removed, and the file stays as it is.
class TaskUpdates {
 public:
  enum class Change : std::uint8_t {
    rewrite,     ///< A truncation or a replacement.
    in_place,    ///< An `open` for writing that keeps the content.
    open_write,  ///< A task's first write to a descriptor.
    append,      ///< See TaskAppends.
    removal
  };

  TaskUpdates(FileView& view, const Counters& counters) : view_(view), counters_(counters) {}

  /// Whether tasks have updated `path`, and its state at this epoch's checkpoint is known. It is then no input of
  /// tasks.
  bool can_undo_updates(const std::string& path);
  /// Precedes each use of `path` by a task. Undoes the updates that earlier epochs have made after this epoch's
  /// checkpoint. Returns whether the caller must resolve `path` again.
  bool undo_updates(const std::string& path);
  /// A task opens `path` for reading.
  void record_read(const std::string& path);
  void prepare_change(const FileState& file, const Caller& task, Change change);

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
    bool is_excluded = false;
    bool is_creation_undone = false;
  };

  std::string get_directory(const std::string& path);
  /// Returns none, and removes them, if something other than a task may have changed `path` since.
  Versions list_versions(const std::string& path);
  Usage& get_usage(const std::string& path);
  /// Whether a checkpoint includes the task at `position`, and not the one at `later_position`.
  [[nodiscard]] bool has_checkpoint_between(std::uint64_t position, std::uint64_t later_position) const;
  /// The task at `position` is about to change `path`. Returns whether no checkpoint has followed the last version.
  bool check_versions(const std::string& path, std::uint64_t position);
  /// Removes the versions of `path`, and keeps all nodes from adding more.
  void exclude_path(const std::string& path);
  bool is_excluded(const std::string& path);
  void restore_version(const std::string& path, const Version& version);
  void add_version(const std::string& path, std::uint64_t position, bool exists);

  FileView& view_;
  const Counters& counters_;
  std::map<std::string, Usage> usages_;
  std::set<std::string> copied_paths_;
  std::size_t creation_count_ = 0;
  std::uint64_t epoch_ = 0;
  std::map<std::string, FileKind>
      earlier_directories_;  ///< By name, until undo_updates() has examined them in `epoch_`.
};

}  // namespace reprise::files
