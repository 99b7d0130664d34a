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
  /// Returns the size that a look-up of `file` shows. In a fast-forward, that is the one of the first run.
  std::uint64_t repeat_size(const FileState& file, std::uint64_t position);
  /// The writer is about to remove the task's `file`.
  void record_removal(const FileState& file, std::uint64_t position);
  /// Returns the size of a file that the writer has removed from `path` at `position`. Another process must find that.
  std::optional<std::uint64_t> find_removed_size(const std::string& path, std::uint64_t position);

 private:
  /// The writer logs that it has seen a new size of a file, or has removed it.
  enum class EventKind : std::uint8_t { size, removal };
  using EventKey = std::pair<std::uint64_t, std::uint64_t>;  ///< The position, and a hash of the kind and the path.

  std::uint64_t hash_state(const FileState& file, Dependence dependence);
  [[nodiscard]] EventKey get_event_key(EventKind kind, const std::string& path, std::uint64_t position) const;
  /// For the writer.
  void add_event(EventKind kind, const FileState& file, std::uint64_t position);
  /// Returns the size in that event, and forgets the events before `position`.
  std::optional<std::uint64_t> find_event(EventKind kind, const std::string& path, std::uint64_t position);
  [[nodiscard]] std::string get_use_note_name(const std::string& path, Dependence dependence) const;
  [[noreturn]] void refuse_use(const std::string& path) const;
  bool has_uses();

  FileView& view_;
  std::uint64_t epoch_ = 0;  ///< In which `has_uses_` was read.
  bool has_uses_ = false;
  std::map<std::string, std::optional<std::uint64_t>> sizes_;          ///< The last results of repeat_size(), by path.
  std::map<EventKey, std::map<std::uint64_t, std::uint64_t>> events_;  ///< The sizes by epoch.
  std::uint64_t log_offset_ = 0;                                       ///< Up to which `events_` has been read.
};

}  // namespace reprise::files
