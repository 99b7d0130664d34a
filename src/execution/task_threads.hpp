// The OpenMP threads of tasks in a program without a launcher. An agent sets OMP_NUM_THREADS instead.
#pragma once

namespace reprise {

/// Gives the tasks of the calling thread one OpenMP thread, unless OMP_NUM_THREADS is set. OpenMP has read its
/// environment before main().
void limit_task_threads();

}  // namespace reprise
