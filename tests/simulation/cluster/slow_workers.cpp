#include "simulation/cluster/slow_workers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <stdexcept>

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;
using Stage = SimulatedCluster::Stage;

constexpr int slowdown = 3;
constexpr Duration replacement_timeout = 20s;

/// The slow nodes are a minority of the workers, no more than the spares, and not rank 0.
std::set<NodeId> slow_down_workers(Random& random, SimulatedCluster& cluster) {
  const std::uint32_t worker_count = cluster.get_config().target_worker_count;
  const std::uint32_t max_count = std::min(cluster.get_node_count() - worker_count, (worker_count - 1) / 2);
  std::set<NodeId> nodes;
  for (std::uint64_t count = 1 + random.draw_integer(max_count); count > 0; --count) {
    const NodeId node = 1 + random.draw_integer(worker_count - 1);
    cluster.log(fmt::format("FAULT: node {} is slow", node));
    cluster.get_node(node).slowdown = slowdown;
    nodes.insert(node);
  }
  return nodes;
}

void check_replacements(SimulatedCluster& cluster, const std::set<NodeId>& slow_nodes) {
  const std::size_t restart_count = cluster.get_outcome().value().recoveries.size();
  const std::vector<std::string>& messages = cluster.get_replacement_messages();
  if (restart_count != 0 || messages.size() > 1) {
    throw std::runtime_error(
        fmt::format("the run had {} restarts and {} handovers without a failure", restart_count, messages.size()));
  }
  for (const NodeId node : slow_nodes) {
    if (messages.at(0).find(fmt::format("node {} ", node)) == std::string::npos) {
      throw std::runtime_error(fmt::format("the slow node {} was not replaced", node));
    }
  }
}

}  // namespace

void enable_replacements(Random& random, cluster::AgentConfig& config) {
  config.should_replace_slow_workers = true;
  config.target_worker_count = 3 + random.draw_integer(8);
  config.nodes.resize(config.target_worker_count + 1 + random.draw_integer(3));
  for (std::size_t node = 0; node < config.nodes.size(); ++node)
    config.nodes[node] = {fmt::format("host{}", node), 7000};
  if (random.draw_chance(0.5)) config.checkpoint_interval = 60s;
}

void balance_workload(Random& random, std::size_t worker_count, Workload& workload) {
  workload.tile_count = (workload.tile_count + worker_count - 1) / worker_count * worker_count;
  // With shorter steps, a window of operations lasts less than a period of the LoadMeter, as it does in real runs.
  workload.step_count *= 4;
  workload.task_time /= 4;
  if (random.draw_chance(0.2)) workload.last_tile_factor = 2 * slowdown;
}

bool run_until_replacement(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  const bool has_hot_tile = cluster.get_workload().last_tile_factor != 1;
  const std::set<NodeId> slow_nodes = has_hot_tile ? std::set<NodeId>() : slow_down_workers(random, cluster);
  cluster.wait_for_stage(Stage::first_task, 1min);
  if (random.draw_chance(0.7)) {
    constexpr std::array stages{Stage::checkpoint_start, Stage::commit_request, Stage::acknowledgement,
                                Stage::program_start, Stage::first_task};
    simulation.run_for(10s);
    cluster.wait_for_stage(stages.at(random.draw_integer(stages.size())), replacement_timeout);
    simulation.run_for(random.draw_duration(10us, 200ms));
    return !cluster.get_outcome();
  }
  if (!has_hot_tile && !cluster.wait_for_stage(Stage::program_start, replacement_timeout)) {
    throw std::runtime_error(fmt::format("no worker was replaced within {} s", replacement_timeout / 1s));
  }
  simulation.run_until([&] { return cluster.get_outcome().has_value(); }, 15min);
  check_replacements(cluster, slow_nodes);
  return false;
}

}  // namespace reprise::simulation
