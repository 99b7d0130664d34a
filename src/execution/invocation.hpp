// Calls a task function. The sequential mode and the workers share this, so that their errors are equal.
#pragma once

#include <cstdint>

#include "checkpoint/output_service.hpp"
#include "diagnostics/checked_call.hpp"
#include "execution/running_task.hpp"
#include "reprise/detail/issue_state.hpp"

namespace reprise {

struct ActiveTask {
  const TaskType* type;
  const detail::LaunchRecord* record;
};
[[gnu::tls_model("initial-exec")]] extern constinit thread_local ActiveTask active_task;

/// Rethrows the current exception as an Error that names the task.
[[noreturn]] void throw_task_error(const TaskType& task, const TaskContext& context, bool is_index);
void check_result_size(const TaskType& task, const TaskContext& context);

inline void invoke_task(const TaskType& task, TaskContext& context, bool is_index, bool is_checked = false) {
  context.user_data = task.user_data;
  active_task = {&task, context.record};
  try {
    if (task.has_result) context.result->clear();
    is_checked ? invoke_checked(task, context) : task.invoke(context);
    if (task.has_result) check_result_size(task, context);
  } catch (...) {
    throw_task_error(task, context, is_index);
  }
  active_task.type = nullptr;
}

/// As invoke_task, for the task at stream `position` that declares an output file.
void invoke_output_task(const TaskType& task, TaskContext context, bool is_index, OutputService* outputs,
                        std::uint64_t position, bool is_checked);

}  // namespace reprise
