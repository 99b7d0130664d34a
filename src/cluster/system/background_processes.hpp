#pragma once

#include <set>
#include <span>

#include "platform/clock.hpp"
#include "supervision/process_tree.hpp"

namespace reprise::cluster {

/// Decides which of the processes that outlive a command can be killed without the loss of a file. Each `pids` lists
/// all of those processes.
class BackgroundProcesses {
 public:
  static constexpr Duration scan_interval = std::chrono::milliseconds(20);
  static constexpr std::chrono::seconds max_wait_time{30};

  /// The command sends a terminating signal to `pid`, so it does not need the children that survive that process.
  void dismiss_process_tree(pid_t pid);
  /// Call once in each `scan_interval`. Returns whether all of `pids` have been blocked in the last scans.
  bool check_idleness(std::span<const pid_t> pids);
  /// Those of the idle `pids` that do no further work: a `sleep`, a `tail` at the end of its files, or a dismissed
  /// child, if no parent waits for it. Empty while another process may still write to what a `tail` follows.
  [[nodiscard]] std::vector<pid_t> list_disposable_processes(std::span<const pid_t> pids) const;

 private:
  [[nodiscard]] bool is_disposable(pid_t pid) const;

  std::set<pid_t> dismissed_pids_;
  int idle_scan_count_ = 0;
};

/// Names the first of `pids`, and the files that they have open for writing.
std::string describe_processes(std::span<const pid_t> pids);

}  // namespace reprise::cluster
