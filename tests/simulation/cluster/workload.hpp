// The program that simulated clusters run: a seeded stencil model with everything that a checkpoint must preserve.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "reprise/runtime.hpp"
#include "simulation/simulator/simulation.hpp"

namespace reprise::simulation {

struct Workload {
  std::size_t tile_count = 0;
  std::size_t tile_size = 0;
  std::uint64_t step_count = 0;
  Duration task_time{};  ///< Of the slowest task. The others take no simulated time.
  std::uint64_t forcing_interval = 0;
  std::uint64_t output_interval = 0;
  std::uint64_t checkpoint_interval = 0;  ///< Steps between requested checkpoints, or 0.
  bool has_migrations = false;            ///< Random tile maps replace the balancer.
  bool has_stores = false;
  bool has_named_checkpoints = false;  ///< Those of `checkpoint_interval`.
  std::uint64_t first_step_count = 0;  ///< Unless it is 0, an invocation ends after so many steps, and is extended.
  bool has_loop_state = false;
  bool has_solver_loop = false;
  std::string output_directory;
};

struct WorkloadResult {
  std::vector<std::string> lines;  ///< The last one has the checksum of all fields.
  std::map<Path, std::string> files;
};

/// The run takes at least `duration` on `node_count` nodes.
Workload generate_workload(Random& random, std::size_t node_count, Duration duration);

/// Must be called by a process of `simulation`. Its tasks take `slowdown` times as long as `workload` says.
void run_workload(Simulation& simulation, const Workload& workload, int slowdown, Runtime& runtime,
                  const std::function<void(std::string line)>& print_line);

/// Runs `workload` in sequential mode, in a simulation of its own.
WorkloadResult compute_sequential_result(const Workload& workload);

}  // namespace reprise::simulation
