#include "execution/task_threads.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <cstdlib>

namespace reprise {

std::uint32_t choose_task_thread_count() {
  const char* value = std::getenv("OMP_NUM_THREADS");
  return value != nullptr && dlsym(RTLD_DEFAULT, "omp_set_num_threads") != nullptr ? std::max(1, std::atoi(value)) : 1;
}

void limit_task_threads() {
  if (std::getenv("OMP_NUM_THREADS") != nullptr) return;
  for (const char* name : {"omp_set_num_threads", "openblas_set_num_threads"}) {
    if (void* function = dlsym(RTLD_DEFAULT, name)) reinterpret_cast<void (*)(int)>(function)(1);
  }
}

}  // namespace reprise
