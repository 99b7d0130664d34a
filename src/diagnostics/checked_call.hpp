#pragma once

#include "reprise/task.hpp"

namespace reprise {

/// Calls `task.invoke(context)` on copies of the views that lie between inaccessible pages, with the read views
/// write-protected, and throws Error if the task accesses memory outside a view or writes through a read view.
///
/// A page boundary can adjoin only one end of a view, so the task runs twice, once for each end. A task is a
/// deterministic function of its inputs, so the first run has no effect. Its use of grids and its declarations are
/// checked too.
void invoke_checked(const TaskType& task, const TaskContext& context);

}  // namespace reprise
