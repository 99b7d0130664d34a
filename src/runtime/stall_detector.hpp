#pragma once

#include <functional>
#include <string>
#include <thread>

namespace reprise {

/// While it exists, a thread watches for a task of this process that waits for a lock and makes no progress.
class StallDetector {
 public:
  /// That thread calls `handle_stall` at most once, with the description of the task. With `must_all_tasks_wait`, it
  /// does so only if all other running tasks wait for a lock too.
  explicit StallDetector(std::function<void(const std::string& task)> handle_stall, bool must_all_tasks_wait = false);

 private:
  std::jthread thread_;
};

}  // namespace reprise
