#include "simulation/cluster/staged_faults.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <stdexcept>

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;
using Stage = SimulatedCluster::Stage;

constexpr Duration stage_timeout = 2min;

std::vector<NodeId> list_nodes(const cluster::AgentConfig& config) {
  std::vector<NodeId> nodes(config.nodes.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

/// Returns a random quorum that is none without its last node.
std::vector<NodeId> draw_bare_quorum(Random& random, const cluster::AgentConfig& config) {
  std::vector<NodeId> candidates = list_nodes(config);
  std::vector<NodeId> quorum;
  while (!cluster::create_quorum(config, {}).is_reached_by({quorum.begin(), quorum.end()})) {
    std::swap(candidates[random.draw_integer(candidates.size())], candidates.back());
    quorum.push_back(candidates.back());
    candidates.pop_back();
  }
  return quorum;
}

void cut_off_node(Simulation& simulation, SimulatedCluster& cluster, NodeId node, const std::vector<NodeId>& others) {
  const std::string& host = cluster.get_machine(node).get_host();
  for (const NodeId other : others) {
    simulation.get_network().block_link(host, cluster.get_machine(other).get_host());
    simulation.get_network().block_link(cluster.get_machine(other).get_host(), host);
  }
}

}  // namespace

bool inject_rollback_after_partition(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  if (!cluster.wait_for_stage(Stage::acknowledgement, stage_timeout)) return false;
  const std::vector<NodeId> quorum = draw_bare_quorum(random, cluster.get_config());
  const NodeId damaged_node = quorum.back();
  SimulatedDisk& disk = cluster.get_machine(damaged_node).get_disk();
  const DiskSnapshot old_disk = disk.get_durable_snapshot();

  const std::uint64_t kind = random.draw_integer(3);
  cluster.log(fmt::format("FAULT: all nodes but [{}] are cut off{}", fmt::join(quorum, " "),
                          std::array{"", " and pause", " and lose power"}[kind]));
  std::vector<NodeId> stale_nodes;
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
    if (std::ranges::count(quorum, node) != 0) continue;
    stale_nodes.push_back(node);
    cut_off_node(simulation, cluster, node, quorum);
    if (kind == 1) cluster.get_machine(node).set_paused(true);
    if (kind == 2) cluster.get_machine(node).lose_power();
  }

  const bool is_injected = cluster.wait_for_stage(Stage::first_task, stage_timeout) &&
                           cluster.wait_for_stage(Stage::acknowledgement, stage_timeout) &&
                           cluster.get_checker().may_damage_disk(damaged_node);
  // A shared directory tells the stale nodes that they have been removed, so they are not even a bare quorum.
  const std::size_t voter_count = cluster.get_node_count() - cluster.get_status().non_voters.size();
  const bool is_removal_visible =
      !cluster.get_config().shared_directory.empty() && voter_count < cluster.get_node_count();
  if (is_injected) {
    cluster.log(fmt::format("FAULT: the quorum loses power, and the disk of node {} is rolled back", damaged_node));
    for (const NodeId node : quorum) cluster.get_machine(node).lose_power();
    cluster.get_checker().observe_disk_damage(damaged_node, false);
    disk.restore_snapshot(old_disk);
    stale_nodes.push_back(damaged_node);
  }
  simulation.get_network().unblock_links();
  cluster.get_config().is_resume = true;
  for (const NodeId node : stale_nodes) {
    cluster.get_machine(node).set_paused(false);
    cluster.start_agent(node, false);
  }
  if (is_injected) {
    simulation.run_for(stage_timeout);
    const bool has_seen_removal =
        is_removal_visible &&
        cluster.has_status({"waiting for nodes", fmt::format(" of {} are available", voter_count)});
    if (!cluster.get_config().is_metadata_store_external && !cluster.get_outcome() && !has_seen_removal)
      cluster.expect_status({"waiting for nodes", "only record"});
  }
  for (const NodeId node : quorum) cluster.start_agent(node, false);
  return is_injected;
}

bool inject_pause_during_publication(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  for (std::uint64_t count = 1 + random.draw_integer(4); count > 0; --count) {
    if (!cluster.wait_for_stage(Stage::publication, stage_timeout)) return false;
  }
  simulation.run_for(random.draw_duration(1us, 100ms));  // Output files come in pairs.
  const NodeId node = cluster.get_checker().get_coordinator();
  cluster.log(fmt::format("FAULT: node {} pauses and is cut off", node));
  cluster.get_machine(node).set_paused(true);
  simulation.run_for(100ms);  // Replies that were under way still arrive.
  std::vector<NodeId> other_nodes = list_nodes(cluster.get_config());
  std::erase(other_nodes, node);
  cut_off_node(simulation, cluster, node, other_nodes);
  bool is_injected = true;
  for (int count = 0; count < 4 && is_injected; ++count) {
    is_injected = cluster.wait_for_stage(Stage::publication, stage_timeout);
  }
  cluster.log(fmt::format("node {} resumes", node));
  cluster.get_machine(node).set_paused(false);
  simulation.run_for(3s);
  simulation.get_network().unblock_links();
  return is_injected;
}

bool inject_outage_after_output(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  if (!cluster.wait_for_stage(Stage::acknowledgement, stage_timeout)) return false;
  simulation.run_for(random.draw_duration(100ms, 5s));
  Checker& checker = cluster.get_checker();
  const NodeId coordinator = checker.get_coordinator();
  cluster.get_node(coordinator).program->pause();
  simulation.run_for(3s);
  if (cluster.get_outcome()) return false;
  cluster.log("FAULT: total outage");
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) cluster.get_machine(node).lose_power();
  for (const NodeId node : {coordinator, (coordinator + 1) % cluster.get_node_count()}) {
    if (!checker.may_damage_disk(node)) continue;
    cluster.log(fmt::format("FAULT: the disk of node {} is empty", node));
    checker.observe_disk_damage(node, false);
    cluster.get_machine(node).get_disk().restore_snapshot({});
  }
  cluster.get_config().is_resume = true;
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) cluster.start_agent(node, false);
  simulation.run_until([&] { return cluster.get_outcome().has_value(); }, 15min);
  if (!cluster.get_config().has_launcher && checker.get_repeated_line_count() != 0) {
    simulation.report_failure(
        fmt::format("standard output: {} lines were repeated", checker.get_repeated_line_count()));
  }
  return true;
}

bool inject_pause_of_spares(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  const cluster::AgentConfig& config = cluster.get_config();
  if (!cluster.wait_for_stage(Stage::acknowledgement, stage_timeout)) return false;
  simulation.run_for(random.draw_duration(1ms, 3s));
  const NodeId holder = random.draw_integer(config.target_active_count);
  cluster.log(fmt::format("FAULT: the agent of node {} restarts", holder));
  cluster.get_node(holder).agent->kill();
  cluster.start_agent(holder, true);
  if (!cluster.wait_for_stage(Stage::program_start, stage_timeout)) return false;
  simulation.run_for(random.draw_duration(1ms, 500ms));

  const std::array paused_nodes{holder, cluster.get_node_count() - 1};
  cluster.log(fmt::format("FAULT: the nodes {} pause", paused_nodes));
  for (const NodeId node : paused_nodes) cluster.get_machine(node).set_paused(true);
  // One failure timeout each for the detection, an election if a paused node had a rank, and the replacement of etcd.
  const Duration timeout = config.checkpoint_interval + 3 * (config.failure_timeout + config.get_heartbeat_interval());
  while (!cluster.get_outcome()) {
    if (!cluster.wait_for_stage(Stage::acknowledgement, timeout) && !cluster.get_outcome())
      throw std::runtime_error(fmt::format("liveness: no checkpoint was acknowledged for {} ms", timeout / 1ms));
  }
  for (const NodeId node : paused_nodes) cluster.get_machine(node).set_paused(false);
  return true;
}

}  // namespace reprise::simulation
