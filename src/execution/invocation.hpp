// Calls a task function. The sequential mode and the workers share this, so that their errors are equal.
#pragma once

#include <atomic>
#include <cstdint>

#include "data/float_environment.hpp"
#include "data/strip.hpp"
#include "diagnostics/checked_call.hpp"
#include "execution/predicate.hpp"
#include "execution/running_task.hpp"
#include "execution/task_resources.hpp"
#include "execution/task_threads.hpp"
#include "output/output_service.hpp"
#include "reprise/detail/issue_state.hpp"

namespace reprise {

/// The watchdog thread reads this, so its own thread writes it with store_atomically().
struct ActiveTask : RunningTask {
  std::uint64_t start_count = 0;
  std::uint64_t position = ~std::uint64_t{0};  ///< Not set in the sequential mode.
  bool has_resources = false;
  bool is_checked = false;
  const void* caller_frame = nullptr;  ///< The task's stack frames are below this address.
};
[[gnu::tls_model("initial-exec")]] extern constinit thread_local ActiveTask active_task;

template <class T>
void store_atomically(T& variable, std::type_identity_t<T> value) {
  std::atomic_ref(variable).store(value, std::memory_order_release);
}

/// Rethrows the current exception as an Error that names the task.
[[noreturn]] void throw_task_error(const TaskType& task, const TaskContext& context, bool is_index);
void check_result_size(const TaskType& task, const TaskContext& context);

/// Changes the thread's floating-point environment; the program's thread needs a FloatEnvironmentScope.
/// `may_discard` can be false if discards_ghost_cells() holds for no access.
inline void invoke_task(const TaskType& task, TaskContext& context, bool is_index, bool is_checked = false,
                        bool may_discard = true) {
  if (skip_task(task, context)) [[unlikely]]
    return;
  if (may_discard) zero_discarded_ghost_cells(context);
  context.user_data = task.user_data;
  const detail::LaunchRecord& record = *context.record;  // Each atomic store would force a reload of the pointer.
  store_atomically(active_task.start_count, active_task.start_count + 1);
  store_atomically(active_task.site.file, record.file);
  store_atomically(active_task.site.line, record.line);
  store_atomically(active_task.point, is_index ? context.point : RunningTask::no_point);
  store_atomically(active_task.type, &task);
  active_task.caller_frame = __builtin_dwarf_cfa();
  apply_float_environment(record.float_environment);
  apply_team_environment(record.float_environment);
  try {
    if (task.has_result) context.result->clear();
    active_task.is_checked = is_checked;
    is_checked ? invoke_checked(task, context) : task.invoke(context);
    if (task.has_result) check_result_size(task, context);
  } catch (...) {
    release_task_resources();
    throw_task_error(task, context, is_index);
  }
  if (active_task.has_resources) [[unlikely]]
    release_task_resources();
  store_atomically(active_task.type, nullptr);
}

/// As invoke_task, for the task at stream `position` that declares an output file. An internal task writes a
/// directory instead, by filling in the DirectoryPart at `context.user_data`.
void invoke_output_task(const TaskType& task, TaskContext context, bool is_index, OutputService* outputs,
                        std::uint64_t position, bool is_checked);

}  // namespace reprise
