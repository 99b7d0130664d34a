#pragma once

#include <functional>
#include <string>
#include <thread>

namespace reprise {

/// While it exists, a thread watches for a task of this process that waits for a lock and makes no progress.
class StallDetector {
 public:
  /// That thread calls `handle_stall` at most once, with the description of the task.
  explicit StallDetector(std::function<void(const std::string& task)> handle_stall);

 private:
  std::jthread thread_;
};

}  // namespace reprise
