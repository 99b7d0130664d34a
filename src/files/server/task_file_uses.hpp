#pragma once

#include "files/server/file_state.hpp"
#include "files/server/path_usages.hpp"

namespace reprise::files {

class FileView;

/// What code outside tasks has seen of the undeclared files of tasks. A fast-forward runs no task, so it finds only the
/// last state of such a file, and must stop unless each use has seen that one.
class TaskFileUses {
 public:
  explicit TaskFileUses(FileView& view) : view_(view) {}

  /// Code outside tasks at `position` depends on `file`. Throws ChangedInputError if a repeat would see another state.
  void record_use(const FileState& file, Dependence dependence, std::uint64_t position);
  /// The writer is about to remove the task's `file`.
  void record_removal(const FileState& file, std::uint64_t position);
  /// Returns the size of a file that the writer has removed from `path` at `position`. Another process must find that.
  std::optional<std::uint64_t> find_removed_size(const std::string& path, std::uint64_t position);

 private:
  std::uint64_t hash_state(const FileState& file, Dependence dependence);
  [[nodiscard]] std::string get_removal_note_name(const std::string& path, std::uint64_t position) const;
  bool has_uses();

  FileView& view_;
  std::uint64_t epoch_ = 0;  ///< In which `has_uses_` was read.
  bool has_uses_ = false;
};

}  // namespace reprise::files
