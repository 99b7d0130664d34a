#pragma once

#include <absl/functional/function_ref.h>

#include "reprise/task.hpp"

namespace reprise {

/// Calls `invoke(context)`, and throws Error if the task contradicts a write-discard privilege or its radius.
///
/// A task that declares one also runs on copies of its views, with other bytes in the cells that it must not read: once
/// whole, and once a row at a time. All runs must give the same bytes.
void invoke_with_checked_declarations(const TaskType& task, const TaskContext& context,
                                      absl::FunctionRef<void(const TaskContext&)> invoke);

}  // namespace reprise
