#pragma once

#include <map>
#include <string>

#include "files/memory_file.hpp"
#include "files/protocol.hpp"

namespace reprise::files {

/// The working directories that tasks have entered in a process with several workers. The process keeps its own.
class TaskDirectories {
 public:
  /// The task at `position` goes from the view's directory `previous_path` to `path`, which `directory` refers to.
  void enter_directory(std::uint64_t position, const std::string& previous_path, const std::string& path,
                       Descriptor directory);
  /// Returns null unless `caller` is a task that has entered one.
  [[nodiscard]] const Descriptor* find_directory(const Caller& caller) const;
  /// Whether the thread `caller` may be working for such a task, other than its own.
  [[nodiscard]] bool is_ambiguous(const Caller& caller) const;
  /// The task at `position` has ended. Returns its last directory, unless that is the one in which it started,
  /// or a later task has moved the process.
  Descriptor release_task(std::uint64_t position);

 private:
  struct Entry {
    std::string start_path;
    Descriptor directory{};
    bool has_returned = false;
  };

  std::map<std::uint64_t, Entry> entries_;  ///< By the position of the task.
  std::uint64_t last_move_position_ = 0;
};

}  // namespace reprise::files
