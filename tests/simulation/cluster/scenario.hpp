#pragma once

#include <cstdint>

namespace reprise::simulation {

struct ScenarioStatistics {
  std::uint64_t fault_count = 0;
  std::uint64_t epoch_count = 0;
  std::uint64_t acknowledgement_count = 0;
  std::uint64_t replayed_task_count = 0;    ///< In the last epoch.
  std::uint64_t repeated_line_count = 0;    ///< Of standard output, in a run without a launcher to remove them.
  std::uint64_t recovery_milliseconds = 0;  ///< From a lone permanent fault until tasks run again.
  std::uint64_t simulated_seconds = 0;
  std::uint64_t digest = 0;
};

/// Runs a seeded workload on a seeded cluster under a seeded fault schedule. Throws if a promise is broken.
ScenarioStatistics run_scenario(std::uint64_t seed, bool is_verbose);

}  // namespace reprise::simulation
