#pragma once

#include "simulation/cluster/simulated_cluster.hpp"

namespace reprise::simulation {

/// Degrades one machine's link or disk, or those of all machines, or cuts two groups of machines apart. Throws unless
/// checkpoints then continue, without the culprits and with all other nodes. Returns false if the run has ended before.
bool inject_degradation(Simulation& simulation, Random& random, SimulatedCluster& cluster);
/// The same, or a flapping link, a throttled machine or two slow disks. Its time limits start at a snapshot instead of
/// at the fault, so they also hold for workloads with few fragment boundaries.
bool inject_any_degradation(Simulation& simulation, Random& random, SimulatedCluster& cluster);
/// The coordinator's link flaps, and it alone must lose its rank. Or one child does not hear it, and it must keep it.
bool inject_coordinator_link_fault(Simulation& simulation, Random& random, SimulatedCluster& cluster);

}  // namespace reprise::simulation
