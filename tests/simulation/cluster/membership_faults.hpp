// Schedules in which the membership changes.
#pragma once

#include "simulation/cluster/fault_injector.hpp"

namespace reprise::simulation {

/// Destroys one machine after each new checkpoint, until three are left. The others then return, cut off from those,
/// with old or empty disks. Throws if the run stalls.
bool inject_attrition(Simulation& simulation, Random& random, SimulatedCluster& cluster);

/// Makes a random sequence of joins, drains, and signals to up to half of the machines. A machine that leaves vanishes
/// with its disk as soon as its agent exits, or as `reprise drain` returns. Returns the number of completed steps.
std::uint64_t reclaim_machines(Simulation& simulation, Random& random, SimulatedCluster& cluster);

/// Makes a random sequence of joins, drains, resizes, partitions and losses of machines and failure domains, with a
/// random fault during some of them, and lets the removed nodes return as above. With `is_overlapping`, a change does
/// not wait for the earlier ones. Throws if a step does not complete although the run need not wait for the user, or if
/// a drain without a fault repeats work. `resume_run` starts all agents after a total outage or a stop.
/// Returns the number of completed steps.
std::uint64_t change_membership(Simulation& simulation, Random& random, SimulatedCluster& cluster,
                                FaultInjector& injector, bool is_overlapping, const std::function<void()>& resume_run);

}  // namespace reprise::simulation
