#include "runtime/stall_detector.hpp"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "execution/task_watchdog.hpp"

namespace reprise {
namespace {

/// A task that is only slow to get a lock causes a recovery, but no wrong result.
constexpr std::chrono::seconds sample_interval{1};

}  // namespace

StallDetector::StallDetector(std::function<void(const std::string& task)> handle_stall, bool must_all_tasks_wait)
    : thread_([handle_stall = std::move(handle_stall), must_all_tasks_wait](const std::stop_token& stop) {
        std::mutex mutex;
        std::condition_variable_any condition;
        std::unique_lock lock(mutex);
        std::vector<BlockedTask> previous_tasks;
        while (!condition.wait_for(lock, stop, sample_interval, [&] { return stop.stop_requested(); })) {
          std::vector<BlockedTask> tasks = list_blocked_tasks();
          const bool has_progress = must_all_tasks_wait && tasks.size() < list_task_positions().size();
          if (const auto task = std::ranges::find_first_of(tasks, previous_tasks); task != tasks.end() && !has_progress)
            return handle_stall(task->description);
          previous_tasks = std::move(tasks);
        }
      }) {}

}  // namespace reprise
