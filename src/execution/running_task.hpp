#pragma once

#include "reprise/error.hpp"
#include "reprise/task.hpp"

namespace reprise {

struct RunningTask {
  const TaskType* type = nullptr;  ///< Null if no task is running.
  CallSite site;
};

/// The task that the calling thread is running. Async-signal-safe, for naming the task that crashed.
RunningTask get_running_task();

/// Whether a task of this process has thrown an exception.
bool has_task_failed();

}  // namespace reprise
