// The processes through which a program's standard output passes, as in `./model | grep step | tee log`.
#pragma once

#include <span>

#include "platform/clock.hpp"
#include "supervision/process_tree.hpp"

namespace reprise {

/// One pipe or file, and its readers.
struct FilterStage {
  ProcessDescriptor input;  ///< In one of the readers.
  std::vector<pid_t> readers;
};

/// The stages among `pids` behind the standard output of `program_pid`, in the order in which lines pass them.
std::vector<FilterStage> list_filter_stages(pid_t program_pid, std::span<const pid_t> pids);

/// The stages behind the pipes that `program_pid` writes besides its standard streams.
std::vector<FilterStage> list_other_pipe_stages(pid_t program_pid, std::span<const pid_t> pids);

/// For a process whose standard output is a regular file. Waits until the other descendants of `command_pid` are
/// blocked. Returns whether one follows that file, and all are in a state that they reach in every run: the follower
/// has passed the whole file on, and the others wait for a child or a pipe.
bool wait_for_file_follower(pid_t command_pid);

/// Waits up to 30 s until a descendant of `command_pid` has read the file of standard output to its end. Returns at
/// once if the script can start no such process. Returns false if it still may, and has not.
[[nodiscard]] bool wait_for_late_follower(pid_t command_pid);

/// Waits until the filters between this process and the run's standard output have passed on what it has written.
class FilterDrainer {
 public:
  static constexpr Duration max_timeout = std::chrono::seconds(2);

  /// The filters are descendants of `command_pid`. One that stays busy without consuming input is not waited for.
  /// `output_descriptor` is the pipe that the agent reads. Returns whether a filter may hold
  /// lines back nevertheless. With `is_resuming`, a filter that writes is waited for until 30 s after its last read.
  bool drain_filters(pid_t command_pid, int output_descriptor, bool is_resuming);
  /// Whether the last drain_filters() has found that descriptor 1 is a regular file with a reader.
  [[nodiscard]] bool is_file_followed() const { return is_file_followed_; }

 private:
  bool is_file_followed_ = false;
  Duration timeout_ =
      max_timeout;  ///< Shrinks while it expires, so that such a filter does not delay every checkpoint.
};

}  // namespace reprise
