#include "execution/task_threads.hpp"

#include <dlfcn.h>

#include <cstdlib>
#include <initializer_list>

namespace reprise {

void limit_task_threads() {
  if (std::getenv("OMP_NUM_THREADS") != nullptr) return;
  for (const char* name : {"omp_set_num_threads", "openblas_set_num_threads"}) {
    if (void* function = dlsym(RTLD_DEFAULT, name)) reinterpret_cast<void (*)(int)>(function)(1);
  }
}

void release_team() {
  constexpr int soft_pause = 1;  // omp_pause_soft
  const auto pause_resources = reinterpret_cast<int (*)(int)>(dlsym(RTLD_DEFAULT, "omp_pause_resource_all"));
  const auto get_max_threads = reinterpret_cast<int (*)()>(dlsym(RTLD_DEFAULT, "omp_get_max_threads"));
  if (pause_resources != nullptr && get_max_threads != nullptr && get_max_threads() > 1) pause_resources(soft_pause);
}

}  // namespace reprise
