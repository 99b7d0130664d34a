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

void change_team_environment(FloatEnvironment environment) {
  team_environment.environment = environment;
  // The runtimes of LLVM and Intel have this entry point of GCC's too.
  const auto run_region =
      reinterpret_cast<void (*)(void (*)(void*), void*, unsigned, unsigned)>(dlsym(RTLD_DEFAULT, "GOMP_parallel"));
  const auto get_max_threads = reinterpret_cast<int (*)()>(dlsym(RTLD_DEFAULT, "omp_get_max_threads"));
  if (run_region == nullptr || get_max_threads == nullptr || get_max_threads() == 1) return;
  team_environment.has_team = true;
  const FloatEnvironmentScope scope;
  run_region([](void* modes) { apply_float_environment(*static_cast<FloatEnvironment*>(modes)); }, &environment, 0, 0);
}

}  // namespace reprise
