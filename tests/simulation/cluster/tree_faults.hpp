// Schedules for clusters whose tree of agents has several levels.
#pragma once

#include "simulation/cluster/fault_injector.hpp"

namespace reprise::simulation {

/// Gives `config` 10 to 25 active nodes, or sometimes 76, and 2 or 3 spares.
void enlarge_cluster(Random& random, cluster::AgentConfig& config);

/// Two active nodes fail at once, and in half of the seeds a random fault follows during the recovery. Without it, the
/// next epoch must start within a bound. Returns whether the run must be started again, as
/// FaultInjector::inject_fault().
bool inject_concurrent_failures(Simulation& simulation, Random& random, SimulatedCluster& cluster,
                                FaultInjector& injector);

/// An active node fails shortly before the end of the run or while the outcome spreads, and returns after the end.
void inject_failure_at_shutdown(Simulation& simulation, Random& random, SimulatedCluster& cluster);

/// Divides the nodes into 3 to 5 failure domains, as blocks of the host list or in turn.
void assign_failure_domains(Random& random, SimulatedCluster& cluster);

/// Up to two machines are destroyed in turn, each after a new checkpoint. Then a quarter of the host list is destroyed
/// at once, or a failure domain whose loss the status says that the run survives. Returns false if the run ends before
/// that.
bool inject_correlated_losses(Simulation& simulation, Random& random, SimulatedCluster& cluster);

/// Throws unless all agents exit within `timeout`.
void expect_agent_exits(Simulation& simulation, SimulatedCluster& cluster, Duration timeout);

}  // namespace reprise::simulation
