#pragma once

#include <map>

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The last position at which the tasks of each process and epoch have made one kind of change to a file. A directory
/// in the journal has them as the names of its entries, so all nodes that share the journal see them.
class TaskPositions {
 public:
  /// `kind` starts the names of the directories, and may include that of a parent.
  TaskPositions(FileView& view, const char* kind) : view_(view), kind_(kind) {}

  std::string get_directory(const std::string& path);
  /// Whether this process has called record_position() for `path` in this epoch.
  [[nodiscard]] bool has_own_position(const std::string& path) const;
  /// Whether an earlier epoch has changed `path` at `position` or after it.
  bool has_later_change(const std::string& path, std::uint64_t position);
  void record_position(const std::string& path, std::uint64_t position);
  /// Removes the positions of the epochs before `end_epoch`.
  void forget_epochs(const std::string& path, std::uint64_t end_epoch);
  void forget_path(const std::string& path);

 private:
  struct Entry {
    std::uint64_t epoch = 0;
    std::uint64_t position = 0;
  };

  /// Returns the entries of the epochs before `end_epoch`, by their paths.
  std::map<std::string, Entry> list_entries(const std::string& path, std::uint64_t end_epoch);

  FileView& view_;
  const char* const kind_;
  std::map<std::string, Entry> own_entries_;  ///< By the path of the file.
};

}  // namespace reprise::files
