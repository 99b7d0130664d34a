// The schedule in which machines are slow, or a tile has more work, and the coordinator replaces slow workers.
#pragma once

#include "simulation/cluster/simulated_cluster.hpp"

namespace reprise::simulation {

/// Gives `config` 3 to 10 workers and 1 to 3 spares.
void enable_replacements(Random& random, cluster::AgentConfig& config);

/// Gives each of `worker_count` workers equally many tiles. In one seed of five, the last tile has more work.
void balance_workload(Random& random, std::size_t worker_count, Workload& workload);

/// Slows some workers unless a tile has more work; call it before the programs start. Then either lets the run finish
/// and checks its replacements, or returns true shortly after a random stage of the first replacement.
bool run_until_replacement(Simulation& simulation, Random& random, SimulatedCluster& cluster);

}  // namespace reprise::simulation
