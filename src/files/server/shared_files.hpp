#pragma once

#include <deque>
#include <map>

#include "files/server/file_view.hpp"

namespace reprise::files {

/// The files that are in the memory of the program, where no call shows an access: in a mapping, or in the cache of
/// HDF5, which all users of a file in one process share. Any task of a process may read any of its mappings.
class SharedFiles {
 public:
  struct ReadMapping {
    FileId id;
    std::uint64_t end_offset = 0;
    std::string name;
    bool is_snapshot = false;  ///< It shows no later change. Otherwise it shows each at once.
  };

  SharedFiles(const FileView& view, Counters& counters) : view_(view), counters_(counters) {}

  /// From the launch at `position` on, the process `pid` has `id` mapped for writing at `address`.
  void add_mapping(pid_t pid, std::uint64_t address, FileId id, std::uint64_t position);
  void remove_mapping(pid_t pid, std::uint64_t address, std::uint64_t position);
  /// Removes the mappings for writing of the processes that have exited before the launch at `position`.
  void remove_exited_processes(std::uint64_t position);
  /// The same as add_mapping() for a descriptor of HDF5, whose file a copy may replace at the first write.
  void add_descriptor(pid_t pid, int descriptor, std::uint64_t position);
  /// The descriptor must still be open.
  void remove_descriptor(pid_t pid, int descriptor, std::uint64_t position);
  void add_read_mapping(pid_t pid, std::uint64_t address, ReadMapping mapping);
  /// Returns null if `pid` has reported no such mapping.
  ReadMapping* find_read_mapping(pid_t pid, std::uint64_t address);
  [[nodiscard]] bool is_snapshot_mapping(pid_t pid, std::uint64_t address) const;
  /// The program changes `id` from `offset` on, before the launch at `position`. Throws LaunchConflictError if a task
  /// may then read another content than that of its launch through a mapping. Returns the lowest offset that does not.
  std::uint64_t check_change(FileId id, std::uint64_t offset, std::uint64_t position);
  /// The tasks before `position` have finished.
  void release_uses(std::uint64_t position);

  [[nodiscard]] bool has_write_mappings() const { return !mappings_.empty(); }
  /// Whether any process had `id` mapped for writing at the launch at `position`, or `pid` had it open in HDF5.
  [[nodiscard]] bool is_shared(pid_t pid, FileId id, std::uint64_t position) const;

  /// Throws LaunchConflictError for the file `name`, which changes while it is mapped.
  [[noreturn]] static void throw_mapping_conflict(const std::string& name);

 private:
  struct Use {
    pid_t pid = 0;  ///< 0 for a mapping, which concerns all processes.
    FileId id{};
    std::uint64_t start_position = 0;
    std::uint64_t end_position = max_position;
  };

  void update_counters();

  const FileView& view_;
  Counters& counters_;
  std::size_t snapshot_mapping_count_ = 0;
  // By process and address.
  std::map<std::pair<pid_t, std::uint64_t>, ReadMapping> read_mappings_;
  std::map<std::pair<pid_t, std::uint64_t>, Use> mappings_;
  std::map<std::pair<pid_t, int>, std::uint64_t> descriptors_;  ///< With their start positions.
  std::deque<Use> ended_uses_;
};

}  // namespace reprise::files
