// The OpenMP threads of tasks in a program without a launcher. An agent sets OMP_NUM_THREADS instead.
#pragma once

#include <cstdint>

namespace reprise {

/// Returns the threads of each task: OMP_NUM_THREADS if the program uses OpenMP, and by default 1.
std::uint32_t choose_task_thread_count();
/// Applies that default to the calling thread, since OpenMP has read its environment before main().
void limit_task_threads();

}  // namespace reprise
