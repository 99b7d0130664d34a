// The OpenMP threads of tasks in a program without a launcher. An agent sets OMP_NUM_THREADS instead.
#pragma once

#include "data/float_environment.hpp"

namespace reprise {

/// Gives the tasks of the calling thread one OpenMP thread, unless OMP_NUM_THREADS is set. OpenMP has read its
/// environment before main().
void limit_task_threads();

/// What this thread has last given to its OpenMP threads, which otherwise keep the modes of their creation.
struct TeamEnvironment {
  FloatEnvironment environment = default_float_environment;
  bool has_team = false;
};
[[gnu::tls_model("initial-exec")]] inline constinit thread_local TeamEnvironment team_environment{};

[[gnu::cold]] void change_team_environment(FloatEnvironment environment);

/// Gives `environment` to the threads of this thread's next OpenMP regions.
inline void apply_team_environment(FloatEnvironment environment) {
  if (environment != team_environment.environment) [[unlikely]]
    change_team_environment(environment);
}

/// The program's thread shares its OpenMP threads with the tasks that it runs. The destructor gives them the program's
/// modes again.
struct TeamEnvironmentScope {
  TeamEnvironmentScope() = default;
  TeamEnvironmentScope(const TeamEnvironmentScope&) = delete;
  ~TeamEnvironmentScope() {
    if (team_environment.has_team) apply_team_environment(get_float_environment());
  }
};

}  // namespace reprise
