#pragma once

#include <deque>
#include <map>
#include <set>

#include "files/server/file_view.hpp"

namespace reprise::files {

/// Tasks read the program's files in place. That is exact if a file has not changed since the launch, and is not open
/// for writing while a task can read it. Otherwise this class throws LaunchConflictError, unless launches are
/// synchronous.
class TaskReads {
 public:
  /// A mapping of code outside tasks. Any task of the process can read it.
  struct ReadMapping {
    FileId id;
    std::string name;
  };

  TaskReads(const FileView& view, Counters& counters) : view_(view), counters_(counters) {}

  /// Throws LaunchConflictError for the file `name`, unless launches are synchronous.
  void report_conflict(const std::string& name) const;
  /// The task of `access` depends on the content or the attributes of `id`.
  void check_unchanged(FileId id, const std::string& name, const Access& access) const;
  /// The same, but the task gets a descriptor. With `is_permanent`, its use may outlast that descriptor.
  void add_reader(FileId id, const std::string& name, const Access& access, bool is_permanent = false);
  /// A new file has got the inode `id`.
  void forget_file(FileId id);
  /// Whether the process that runs the tasks, or a descendant, has `id` open or mapped for writing.
  bool is_open_for_writing(FileId id);

  /// Before the launch at `position`, the program opens `id` for writing or changes its attributes.
  void add_change(FileId id, std::uint64_t position);
  /// The same for a change of its content, which any task can see if the process has mapped the file.
  void add_write(FileId id, std::uint64_t position);
  /// The position of the last change of `id` up to `last_position`, or 0 if no unfinished task precedes it.
  [[nodiscard]] std::uint64_t get_change_position(FileId id, std::uint64_t last_position = max_position) const;
  /// The same for any file, when the program is at `position`.
  [[nodiscard]] std::uint64_t get_last_change_position(std::uint64_t position) const;
  /// The tasks before `position` have finished.
  void release_changes(std::uint64_t position);

  /// The process `pid` has mapped `id` for writing at `address`. No call shows its changes, nor the end of the process.
  void add_write_mapping(pid_t pid, std::uint64_t address, FileId id, std::uint64_t position);
  void add_read_mapping(pid_t pid, std::uint64_t address, ReadMapping mapping);
  /// Returns null if `pid` has reported no such mapping.
  ReadMapping* find_read_mapping(pid_t pid, std::uint64_t address);
  void remove_mapping(pid_t pid, std::uint64_t address, std::uint64_t position);

 private:
  struct Reader {
    std::uint64_t last_position = 0;  ///< Of the tasks that have opened the file.
    std::string name;
  };
  using MappingKey = std::pair<pid_t, std::uint64_t>;  ///< The process and the address.

  [[nodiscard]] bool is_open(FileId id, bool is_writable) const;

  const FileView& view_;
  Counters& counters_;
  std::map<FileId, Reader> readers_;
  std::set<FileId> closed_ids_;  ///< They are known not to be open for writing.
  std::set<std::pair<FileId, std::uint64_t>> changes_;
  std::deque<std::pair<FileId, std::uint64_t>> change_order_;
  std::map<MappingKey, ReadMapping> read_mappings_;
  std::map<MappingKey, FileId> write_mappings_;
};

}  // namespace reprise::files
