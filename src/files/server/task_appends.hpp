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
  /// A task is about to truncate, replace or remove `path`.
  void forget_appends(const std::string& path);

 private:
  struct LastAppend {
    std::uint64_t epoch = 0;
    std::uint64_t position = 0;
  };

  std::string get_directory(const std::string& path);
  void refuse_repeated_append(const std::string& path);

  FileView& view_;
  std::map<std::string, LastAppend> last_appends_;  ///< Of this process, by path.
};

}  // namespace reprise::files
