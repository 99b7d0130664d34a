#pragma once

#include "diagnostics/copied_context.hpp"

namespace reprise {

/// Throws Error if the task uses cells of a grid that its launch does not give it, or depends on an assignment to a
/// ghost cell. Such cells lie inside a view's memory, where no guard page finds them.
///
/// Calls `invoke` on copies of the views in which those cells differ, and compares the results. `context` is unchanged.
void check_grid_accesses(const TaskContext& context, ScalarType result_scalar, Invoke invoke);

}  // namespace reprise
