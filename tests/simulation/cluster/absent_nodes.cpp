#include "simulation/cluster/absent_nodes.hpp"

#include <algorithm>

#include "cluster/state_file.hpp"

namespace reprise::simulation {

Survivors find_survivors(SimulatedCluster& cluster) {
  Survivors survivors;
  std::uint64_t newest_epoch = 0;
  for (NodeId id = 0; id < cluster.get_node_count(); ++id) {
    const SimulatedCluster::Node& node = cluster.get_node(id);
    if (node.is_destroyed) continue;
    survivors.all.insert(id);
    survivors.has_restart |= node.is_restart;
    cluster::NodeState state = cluster::load_state(cluster.get_machine(id).get_disk(), cluster.get_config());
    if (state.last_epoch < node.initial_state.last_epoch) state = node.initial_state;
    if (state.last_epoch == 0) continue;
    survivors.with_state.insert(id);
    cluster::keep_newer(survivors.membership, state.history.membership);
    if (state.last_epoch > node.initial_state.last_epoch) survivors.trusted.insert(id);
    if (state.last_epoch < newest_epoch) continue;
    survivors.has_checkpoint = state.checkpoint && (survivors.has_checkpoint || state.last_epoch > newest_epoch);
    newest_epoch = state.last_epoch;
  }
  survivors.node_count = cluster::count_nodes(cluster.get_config(), survivors.membership);
  return survivors;
}

bool may_wait_for_destroyed_nodes(const cluster::AgentConfig& config, const Survivors& survivors) {
  const auto is_quorum = [&](const std::set<NodeId>& nodes) { return survivors.is_quorum(nodes); };
  if (survivors.all.size() == survivors.node_count || is_quorum(survivors.trusted)) return false;
  const bool is_first_start = survivors.with_state.empty() && (!survivors.has_restart || config.is_resume);
  const std::set<NodeId>& voters = is_first_start ? survivors.all : survivors.with_state;
  if (!is_quorum(voters)) return true;
  if (config.startup_timeout || (config.is_metadata_store_external && survivors.has_checkpoint)) return false;
  return std::ranges::any_of(voters, [&](NodeId voter) {
    std::set<NodeId> others = voters;
    others.erase(voter);
    return !survivors.trusted.contains(voter) && !is_quorum(others);
  });
}

}  // namespace reprise::simulation
