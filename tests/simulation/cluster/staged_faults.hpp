// Schedules of several coordinated faults, which independent random faults almost never produce.
#pragma once

#include "simulation/cluster/simulated_cluster.hpp"

namespace reprise::simulation {

/// A bare quorum acknowledges a checkpoint and loses power. One of its nodes returns with a rolled-back disk, and with
/// the nodes that missed the checkpoint it is a quorum for two minutes. Returns whether the run lasted until then.
bool inject_rollback_after_partition(Simulation& simulation, Random& random, SimulatedCluster& cluster);

/// The coordinator's machine pauses while it publishes a file on the shared file system. It continues, unaware of the
/// next epoch, after that has published later files. Returns whether the run lasted until then.
bool inject_pause_during_publication(Simulation& simulation, Random& random, SimulatedCluster& cluster);

/// Three seconds after the last line of output, all machines lose power, and the coordinator and the next node lose
/// their disks. No line may be printed again. Returns whether the run lasted until then.
bool inject_outage_after_output(Simulation& simulation, Random& random, SimulatedCluster& cluster);

/// An active node restarts and becomes a spare that holds copies. It pauses during the recovery, and so does the last
/// spare. Throws if an acknowledgement or the outcome is then delayed by more than the failure detection allows.
/// Returns whether the run lasted until the pause.
bool inject_pause_of_spares(Simulation& simulation, Random& random, SimulatedCluster& cluster);

}  // namespace reprise::simulation
