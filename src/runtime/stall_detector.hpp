#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <thread>

namespace reprise {

/// While it exists, a thread watches for a task of this process that waits for a lock and makes no progress.
class StallDetector {
 public:
  /// What must be waiting. With `process`, no code of the program is left that could release the lock.
  enum class Extent : std::uint8_t { any_task, all_tasks, process };

  /// That thread calls `handle_stall` at most once, with the description of the task.
  explicit StallDetector(std::function<void(const std::string& task)> handle_stall, Extent extent = Extent::any_task);

 private:
  std::jthread thread_;
};

}  // namespace reprise
