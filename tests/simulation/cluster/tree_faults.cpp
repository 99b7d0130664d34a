#include "simulation/cluster/tree_faults.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <stdexcept>

#include "cluster/member_tree.hpp"

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;
using Stage = SimulatedCluster::Stage;

constexpr Duration run_timeout = 15min;

void fail_node(Simulation& simulation, Random& random, SimulatedCluster& cluster, NodeId node) {
  const std::uint64_t kind = random.draw_integer(4);
  cluster.log(fmt::format("FAULT: node {} {}", node,
                          std::array{"pauses", "loses power", "loses its agent", "is cut off"}[kind]));
  Machine& machine = cluster.get_machine(node);
  if (kind == 0) machine.set_paused(true);
  if (kind == 1) machine.lose_power();
  if (kind == 2) cluster.get_node(node).agent->kill();
  for (NodeId other = 0; kind == 3 && other < cluster.get_node_count(); ++other) {
    if (other == node) continue;
    simulation.get_network().block_link(machine.get_host(), cluster.get_machine(other).get_host());
    simulation.get_network().block_link(cluster.get_machine(other).get_host(), machine.get_host());
  }
}

void restore_nodes(Simulation& simulation, SimulatedCluster& cluster) {
  cluster.log("all nodes return");
  simulation.get_network().unblock_links();
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
    cluster.get_machine(node).set_paused(false);
    cluster.start_agent(node, cluster.get_config().has_launcher);
  }
}

/// Waits for two further acknowledgements. Returns false if the run ends before that.
bool wait_for_checkpoints(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  const Checker& checker = cluster.get_checker();
  for (int count = 0; count < 2; ++count) {
    const std::uint64_t position = checker.get_acknowledged_position();
    simulation.run_until([&] { return checker.get_acknowledged_position() > position || cluster.get_outcome(); },
                         run_timeout);
  }
  simulation.run_for(random.draw_duration(1ms, 1s));
  return !cluster.get_outcome();
}

void destroy_nodes(SimulatedCluster& cluster, const std::vector<NodeId>& nodes) {
  cluster.log(fmt::format("FAULT: the nodes {} are destroyed", nodes));
  for (const NodeId node : nodes) {
    cluster.get_checker().observe_disk_damage(node, true);
    cluster.get_node(node).is_destroyed = true;
    cluster.get_machine(node).lose_power();
  }
}

}  // namespace

void enlarge_cluster(Random& random, cluster::AgentConfig& config) {
  config.target_active_count = random.draw_chance(0.05) ? 76 : 10 + random.draw_integer(16);
  config.nodes.resize(config.target_active_count + 2 + random.draw_integer(2));
  for (std::size_t node = 0; node < config.nodes.size(); ++node)
    config.nodes[node] = {fmt::format("host{}", node), 7000};
}

bool inject_concurrent_failures(Simulation& simulation, Random& random, SimulatedCluster& cluster,
                                FaultInjector& injector) {
  cluster.wait_for_stage(Stage::first_task, run_timeout);
  simulation.run_for(random.draw_duration(2s, 8s));
  const cluster::AgentConfig& config = cluster.get_config();
  const NodeId second = 1 + random.draw_integer(config.target_active_count - 1);
  const NodeId first = random.draw_integer(second);
  for (const NodeId node : {first, second}) fail_node(simulation, random, cluster, node);

  bool is_outage = false;
  if (random.draw_chance(0.5)) {
    simulation.run_for(random.draw_duration(1ms, 2 * config.failure_timeout));
    is_outage = injector.inject_fault();
  } else {
    // Detection exceeds the timeout by up to two heartbeat intervals, and the succession waits for one more.
    // A failed parent hides the failure of its child for one timeout. A lost coordinator may need an election.
    const bool is_hidden = first == 0 || first == (second - 1) / cluster::tree_fan_out;
    const Duration timeout = (is_hidden ? 2 : 1) * (config.failure_timeout + 3 * config.get_heartbeat_interval());
    if (!cluster.wait_for_stage(Stage::program_start, timeout) && !cluster.get_outcome())
      throw std::runtime_error(fmt::format("liveness: no epoch has started within {} ms", timeout / 1ms));
  }
  if (!is_outage) simulation.run_for(random.draw_duration(100ms, 30s));
  restore_nodes(simulation, cluster);
  return is_outage;
}

void inject_failure_at_shutdown(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  const auto has_outcome = [&] { return cluster.get_outcome().has_value(); };
  if (random.draw_chance(0.5)) {
    cluster.wait_for_stage(Stage::program_exit, run_timeout);
  } else {
    simulation.run_until(has_outcome, run_timeout);
  }
  simulation.run_for(random.draw_duration(1us, 10ms));
  // Ranks 1 and 2 may have children.
  const NodeId node = 1 + random.draw_integer(random.draw_chance(0.5) ? 2 : cluster.get_node_count() - 1);
  fail_node(simulation, random, cluster, node);
  simulation.run_until(has_outcome, run_timeout);
  simulation.run_for(random.draw_duration(100ms, 1min));
  restore_nodes(simulation, cluster);
}

void assign_failure_domains(Random& random, SimulatedCluster& cluster) {
  const std::uint64_t domain_count = 3 + random.draw_integer(3);
  const bool is_interleaved = random.draw_chance(0.5);
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
    cluster.get_node(node).failure_domain =
        fmt::format("rack{}", is_interleaved ? node % domain_count : node * domain_count / cluster.get_node_count());
  }
}

bool inject_correlated_losses(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  const NodeId node_count = cluster.get_node_count();
  const std::uint64_t single_loss_count = random.draw_integer(3);
  for (std::uint64_t count = 0; count < single_loss_count; ++count) {
    if (!wait_for_checkpoints(simulation, random, cluster)) return false;
    destroy_nodes(cluster, {static_cast<NodeId>(random.draw_integer(node_count))});
  }
  // The status counts a destroyed spare until that has been silent for a failure timeout.
  if (single_loss_count != 0) simulation.run_for(cluster.get_config().failure_timeout);
  if (!wait_for_checkpoints(simulation, random, cluster)) return false;
  const NodeId first = random.draw_chance(0.3) ? 0 : random.draw_integer(node_count);
  const std::string& domain = cluster.get_node(first).failure_domain;
  const auto& losses = cluster.get_node(cluster.get_checker().get_coordinator()).survivable_losses;
  const bool is_domain_lost = losses && std::ranges::count(losses->failure_domains, domain) != 0;
  std::vector<NodeId> nodes;
  for (NodeId index = 0; index < node_count; ++index) {
    const NodeId node = (first + index) % node_count;
    if (is_domain_lost ? cluster.get_node(node).failure_domain == domain : index < node_count / 4)
      nodes.push_back(node);
  }
  destroy_nodes(cluster, nodes);
  return true;
}

void expect_agent_exits(Simulation& simulation, SimulatedCluster& cluster, Duration timeout) {
  simulation.run_for(timeout);
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
    if (cluster.get_node(node).agent->is_running()) nodes.push_back(node);
  }
  if (!nodes.empty()) throw std::runtime_error(fmt::format("liveness: the agents {} outlive the run", nodes));
}

}  // namespace reprise::simulation
