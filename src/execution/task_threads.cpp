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

}  // namespace reprise
