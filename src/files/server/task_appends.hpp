#pragma once

#include <set>

#include "files/server/task_positions.hpp"

namespace reprise::files {

/// The appends of tasks to files that are no declared outputs. A recovery cannot undo them, so it must not repeat them.
class TaskAppends {
 public:
  explicit TaskAppends(FileView& view) : view_(view) {}

  /// The task at `position` is about to append to `path`. Throws Error if the file still has what a task after this
  /// epoch's checkpoint has appended in an earlier epoch.
  void record_append(const std::string& path, std::uint64_t position);
  /// The same through a descriptor that the task at `previous_position` has left open.
  void record_kept_descriptor(const std::string& path, std::uint64_t previous_position, std::uint64_t position);
  /// A task is about to truncate or replace `path`. Throws Error if such a descriptor precedes this epoch's checkpoint,
  /// since the task then opens the file only because the new process lacks that descriptor.
  void prepare_truncation(const std::string& path);
  /// A task is about to remove `path`.
  void forget_appends(const std::string& path);

 private:
  FileView& view_;
  TaskPositions positions_{view_, "appends"};
  std::set<std::string> kept_paths_;  ///< Of record_kept_descriptor() in this epoch.
};

}  // namespace reprise::files
