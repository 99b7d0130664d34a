#pragma once

#include <optional>
#include <string>
#include <vector>

#include "platform/clock.hpp"

namespace reprise {

/// Whether a registered thread is in a task. Thread-safe.
bool is_any_task_running();
/// The share of the registered threads that are in a task. Thread-safe.
double sample_busy_fraction();
/// Makes the tasks of the calling thread visible to sample_longest_task(), until the thread ends.
void register_task_thread();

struct ActiveTask;
/// The position of the task that the registered `thread` is running, or with null that of any thread. Thread-safe.
std::optional<std::uint64_t> find_task_position(const ActiveTask* thread);
/// The lowest and the highest of `position` and the positions of the running tasks. Thread-safe.
std::pair<std::uint64_t, std::uint64_t> find_task_position_range(std::uint64_t position);
/// The positions of all running tasks.
std::vector<std::uint64_t> list_task_positions();

/// A task whose thread waits for a lock. Two samples are equal only if the thread has not run between them.
struct BlockedTask {
  std::string description;
  int thread_id = 0;
  Duration cpu_time{};

  bool operator==(const BlockedTask&) const = default;
};
/// Thread-safe.
std::vector<BlockedTask> list_blocked_tasks();
/// Returns nothing unless all tasks and all unregistered threads wait, with no timeout, for a thread of this process.
/// A task's timed lock of a mutex is ignored.
/// Two results are equal only if none of them has run in between. Thread-safe.
std::optional<std::string> sample_blocked_threads();

struct TaskSample {
  std::string description;  ///< The task's name, call site and point.
  Duration duration;        ///< Since the first sample that saw this invocation.
};

/// Samples all registered threads, and returns the task that has run longest, if an earlier sample saw it too. Tasks
/// thus need no clock read. Thread-safe.
std::optional<TaskSample> sample_longest_task(Duration now);

}  // namespace reprise
