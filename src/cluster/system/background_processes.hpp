#pragma once

#include <set>
#include <span>

#include "platform/clock.hpp"
#include "supervision/process_tree.hpp"

namespace reprise::cluster {

/// Decides how long the processes that outlive a command may continue, before the agent kills them.
class BackgroundProcesses {
 public:
  static constexpr Duration scan_interval = std::chrono::milliseconds(20);
  static constexpr std::chrono::seconds max_wait_time{30};

  /// The files that `pid` has open for writing no longer make an idle process a writer, since children inherit them.
  void exempt_open_files(pid_t pid);
  /// Call once in each `scan_interval`, with the `elapsed_time` since the command's end. Returns whether one of `pids`
  /// computes. With `has_results`, a file that is open for writing counts too, and up to `max_wait_time` so does a
  /// sleep, a wait with a timeout or one for a file lock.
  bool has_unfinished_work(std::span<const pid_t> pids, bool has_results, Duration elapsed_time);
  /// The elapsed time at which unfinished work is killed. It moves with each pause, so a monitor loop is never killed
  /// in the middle of a write.
  [[nodiscard]] Duration get_deadline() const { return last_pause_time_ + max_wait_time; }
  void restart_idle_count() { idle_scan_count_ = 0; }
  /// Names the processes that have a file open for writing, and their files. Empty if there are none.
  [[nodiscard]] std::string describe_writers(std::span<const pid_t> pids) const;

 private:
  [[nodiscard]] std::optional<std::string> find_written_file(pid_t pid) const;

  std::set<std::pair<dev_t, ino_t>> exempt_files_;
  int idle_scan_count_ = 0;
  int pause_scan_count_ = 0;  ///< Unlike `idle_scan_count_`, it includes the scans in which a process sleeps.
  Duration last_pause_time_{0};
};

}  // namespace reprise::cluster
