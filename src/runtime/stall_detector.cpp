#include "runtime/stall_detector.hpp"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "execution/task_watchdog.hpp"
#include "runtime/frontend.hpp"

namespace reprise {
namespace {

/// A task that is only slow to get a lock causes a recovery, but no wrong result.
constexpr std::chrono::seconds sample_interval{1};

/// As sample_blocked_threads(), but the issuing thread must also stay in one call of the runtime. No other thread can
/// release a lock that it holds.
std::optional<std::string> sample_blocked_process() {
  const std::optional<std::string> sample =
      detail::Frontend::holds_library_lock ? std::optional<std::string>("") : sample_blocked_threads();
  if (!sample || !detail::Frontend::is_in_backend) return std::nullopt;
  return *sample + ' ' + std::to_string(detail::IssueState::next_position);
}

}  // namespace

StallDetector::StallDetector(std::function<void(const std::string& task)> handle_stall, Extent extent)
    : thread_([handle_stall = std::move(handle_stall), extent](const std::stop_token& stop) {
        std::mutex mutex;
        std::condition_variable_any condition;
        std::unique_lock lock(mutex);
        std::vector<BlockedTask> previous_tasks;
        std::optional<std::string> previous_sample;
        while (!condition.wait_for(lock, stop, sample_interval, [&] { return stop.stop_requested(); })) {
          std::vector<BlockedTask> tasks = list_blocked_tasks();
          bool has_progress = extent != Extent::any_task && tasks.size() < list_task_positions().size();
          if (extent == Extent::process) {
            const auto sample = has_progress || tasks.empty() ? std::nullopt : sample_blocked_process();
            has_progress = std::exchange(previous_sample, sample) != sample || !sample;
          }
          if (const auto task = std::ranges::find_first_of(tasks, previous_tasks); task != tasks.end() && !has_progress)
            return handle_stall(task->description);
          previous_tasks = std::move(tasks);
        }
      }) {}

}  // namespace reprise
