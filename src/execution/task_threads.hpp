// The OpenMP threads of tasks in a program without a launcher. An agent sets OMP_NUM_THREADS instead.
#pragma once

#include "data/float_environment.hpp"

namespace reprise {

/// Gives the tasks of the calling thread one OpenMP thread, unless OMP_NUM_THREADS is set. OpenMP has read its
/// environment before main().
void limit_task_threads();

/// The modes with which this thread has created its OpenMP threads, if it has any. They keep those.
[[gnu::tls_model("initial-exec")]] inline constinit thread_local FloatEnvironment team_environment{};

/// Ends this thread's OpenMP threads, so that its next region creates them with its modes. It starts none, since a
/// forked child would wait for them.
[[gnu::cold]] void release_team();

/// `environment` is that of this thread.
inline void apply_team_environment(FloatEnvironment environment) {
  if (environment == team_environment) [[likely]]
    return;
  team_environment = environment;
  release_team();
}

/// The program's thread shares its OpenMP threads with the tasks that it runs. After the destructor, they get the
/// program's modes, whichever tasks those were.
struct TeamEnvironmentScope {
  TeamEnvironmentScope() = default;
  TeamEnvironmentScope(const TeamEnvironmentScope&) = delete;
  ~TeamEnvironmentScope() { apply_team_environment(get_float_environment()); }
};

}  // namespace reprise
