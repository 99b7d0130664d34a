#pragma once

#include <deque>
#include <map>

#include "files/server/file_state.hpp"

namespace reprise::files {

/// The files that the program changes in its memory, with no call that would let the ContentHistory keep their earlier
/// content: through a shared mapping, or in the cache of HDF5, which all users of a file in one process share.
class SharedFiles {
 public:
  explicit SharedFiles(Counters& counters) : counters_(counters) {}

  /// From the launch at `position` on, the process `pid` has `id` mapped at `address`.
  void add_mapping(pid_t pid, std::uint64_t address, FileId id, std::uint64_t position);
  void remove_mapping(pid_t pid, std::uint64_t address, std::uint64_t position);
  /// The same for a descriptor of HDF5, whose file a copy may replace at the first write.
  void add_descriptor(pid_t pid, int descriptor, std::uint64_t position);
  /// The descriptor must still be open.
  void remove_descriptor(pid_t pid, int descriptor, std::uint64_t position);
  /// The task at `position` maps a snapshot of `id`, which is called `name`.
  void add_snapshot_mapping(pid_t pid, std::uint64_t address, FileId id, std::uint64_t position, std::string name);
  [[nodiscard]] bool is_snapshot_mapping(pid_t pid, std::uint64_t address) const {
    return snapshot_mappings_.contains({pid, address});
  }
  /// The program changes `id`. Throws LaunchConflictError if later tasks may use an outdated mapping of it.
  void record_change(FileId id);
  /// The tasks before `position` have finished. Throws as record_change() does.
  void release_uses(std::uint64_t position);

  /// Whether the process `pid` had `id` mapped or open in that way at the launch at `position`.
  [[nodiscard]] bool is_shared(pid_t pid, FileId id, std::uint64_t position) const;

 private:
  struct Use {
    pid_t pid = 0;
    FileId id{};
    std::uint64_t start_position = 0;
    std::uint64_t end_position = max_position;
  };

  struct SnapshotMapping {
    FileId id;
    std::uint64_t position = 0;
    std::string name;
    bool is_outdated = false;
  };

  void check_snapshot_mappings() const;

  Counters& counters_;
  std::uint64_t oldest_task_position_ = 0;
  std::map<std::pair<pid_t, std::uint64_t>, SnapshotMapping> snapshot_mappings_;
  std::map<std::pair<pid_t, std::uint64_t>, Use> mappings_;
  std::map<std::pair<pid_t, int>, std::uint64_t> descriptors_;  ///< With their start positions.
  std::deque<Use> ended_uses_;
};

}  // namespace reprise::files
