// When a run may wait for destroyed nodes. This restates the table in docs/recovery.md without calling the
// agents' own rule, so that a mistake in that rule fails the liveness check.
#pragma once

#include <set>

#include "simulation/cluster/simulated_cluster.hpp"

namespace reprise::simulation {

struct Survivors {
  std::set<NodeId> all;
  std::set<NodeId> with_state;
  std::set<NodeId> trusted;  ///< Their agents have entered a new epoch since they started.
  bool has_restart = false;
  bool has_checkpoint = false;     ///< In every state file of the newest epoch.
  cluster::Membership membership;  ///< The newest in any state file.
  std::size_t node_count = 0;      ///< Of `membership`.

  [[nodiscard]] bool is_quorum(const std::set<NodeId>& nodes) const {
    return has_majorities(membership, node_count, nodes);
  }
};

Survivors find_survivors(SimulatedCluster& cluster);
bool may_wait_for_destroyed_nodes(const cluster::AgentConfig& config, const Survivors& survivors);

}  // namespace reprise::simulation
