#pragma once

#include "reprise/error.hpp"
#include "reprise/task.hpp"

namespace reprise {

struct RunningTask {
  static constexpr std::uint64_t no_point = ~std::uint64_t{0};

  const TaskType* type = nullptr;  ///< Null if no task is running.
  CallSite site;
  std::uint64_t point = no_point;  ///< From 0, in an index launch.
};

/// "task NAME at FILE:LINE, point N", with the point numbered as in the task's language.
std::string describe_running_task(const RunningTask& task);

/// The task that the calling thread is running. Async-signal-safe, for naming the task that crashed.
RunningTask get_running_task();

/// Whether a task of this process has thrown an exception.
bool has_task_failed();

}  // namespace reprise
