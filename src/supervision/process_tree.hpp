// Reads the state of other processes from /proc. A process that has ended has no children and no descriptors.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace reprise {

struct ProcessStatus {
  std::string name;
  char state = 'X';  ///< As in ps; 'X' if there is no such process.
  pid_t parent = 0;
  pid_t group = 0;
  int wait_status = 0;  ///< Of a zombie.
};
ProcessStatus read_process_status(pid_t pid);
/// Whether `pid` has started with `assignment`, which is NAME=VALUE, in its environment.
bool has_variable(pid_t pid, const std::string& assignment);

/// `root` and its descendants, each after its parent, without those below `leaf_pid`.
std::vector<pid_t> list_process_tree(pid_t root, pid_t leaf_pid = 0);
std::vector<pid_t> list_process_group(pid_t group);

/// The bytes that `pid` has passed to write().
std::uint64_t read_written_bytes(pid_t pid);
/// Whether `pid` is in a request of the preloaded library, which may take as long as the copy of a file.
bool is_waiting_for_server(pid_t pid);

struct ThreadActivity {
  bool is_running = false;  ///< Some thread runs, or waits for a disk.
  bool is_reading_pipe = false;
  bool is_waiting_for_child = false;
  bool has_timer = false;  ///< Some thread is in sleep().
};
ThreadActivity read_thread_activity(pid_t pid);
/// The id and the number of context switches of each thread of `pid` that waits for a disk, a file server or FUSE.
std::vector<std::pair<pid_t, std::uint64_t>> list_file_system_waits(pid_t pid);

struct ProcessDescriptor {
  int number = 0;
  std::string link;  ///< Its entry in /proc.
  std::pair<dev_t, ino_t> file_id;
  mode_t mode = 0;
  bool is_linked = false;  ///< The file has a name.
  bool is_readable = false;
  bool is_writable = false;
};
std::optional<ProcessDescriptor> read_process_descriptor(pid_t pid, int number);
std::vector<ProcessDescriptor> list_process_descriptors(pid_t pid);
/// The bytes between the offset of `descriptor`, which is a regular file, and the end of that file.
std::int64_t count_remaining_bytes(const ProcessDescriptor& descriptor);

}  // namespace reprise
