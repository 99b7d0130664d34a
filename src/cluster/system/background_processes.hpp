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
  /// Call once in each `scan_interval`. Returns whether one of `pids` computes or, with `includes_idle_writers`, has a
  /// file open for writing.
  bool has_unfinished_work(std::span<const pid_t> pids, bool includes_idle_writers);
  void restart_idle_count() { idle_scan_count_ = 0; }
  /// Names the processes that have a file open for writing, and their files. Empty if there are none.
  [[nodiscard]] std::string describe_writers(std::span<const pid_t> pids) const;

 private:
  [[nodiscard]] std::optional<std::string> find_written_file(pid_t pid) const;

  std::set<std::pair<dev_t, ino_t>> exempt_files_;
  int idle_scan_count_ = 0;
};

}  // namespace reprise::cluster
