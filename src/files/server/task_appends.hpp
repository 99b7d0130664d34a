#pragma once

#include <map>

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The appends of tasks to files that are no declared outputs. A recovery cannot undo them, so it must not repeat them.
/// For each such file, a directory in the journal has the last position at which each process and epoch has appended.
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
  struct LastAppend {
    std::uint64_t epoch = 0;
    std::uint64_t position = 0;
    bool has_kept_descriptor = false;
  };

  std::string get_directory(const std::string& path);
  void refuse_repeated_append(const std::string& path);

  FileView& view_;
  std::map<std::string, LastAppend> last_appends_;  ///< Of this process, by path.
};

}  // namespace reprise::files
