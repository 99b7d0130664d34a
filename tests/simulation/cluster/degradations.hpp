#pragma once

#include "simulation/cluster/simulated_cluster.hpp"

namespace reprise::simulation {

/// Degrades one machine's link or disk, or those of all machines, or cuts two groups of machines apart. Throws unless
/// checkpoints then continue, without the culprits and with all other nodes. Returns false if the run has ended before.
bool inject_degradation(Simulation& simulation, Random& random, SimulatedCluster& cluster);

}  // namespace reprise::simulation
