#pragma once

#include <map>

#include "files/server/file_state.hpp"

namespace reprise::files {

/// Detects that a task passes work to another process of the program through a file, for which that process polls.
/// The two calls may reach the server in either order. Only the latest paths of each side are kept.
class FileChannels {
 public:
  /// The task at `position` creates, changes or removes `path`.
  void add_task_change(const std::string& path, std::uint64_t position);
  /// The process `pid` of the program examines or lists `path`.
  void add_lookup(const std::string& path, pid_t pid);
  /// Whether a live process may have got work from a task at a position in [`first_position`, `end_position`).
  [[nodiscard]] bool has_request(std::uint64_t first_position, std::uint64_t end_position) const;

 private:
  std::map<std::string, std::uint64_t> task_positions_;
  std::map<std::string, pid_t> polling_pids_;
};

}  // namespace reprise::files
