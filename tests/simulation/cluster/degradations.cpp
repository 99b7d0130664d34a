#include "simulation/cluster/degradations.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <stdexcept>

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;

/// Shorter than the first back-off and the time before it.
constexpr Duration observation_time = 55s;

class DegradationInjector {
 public:
  DegradationInjector(Simulation& simulation, Random& random, SimulatedCluster& cluster)
      : simulation_(simulation), random_(random), cluster_(cluster) {}

  void inject_random_degradation() {
    constexpr std::array faults{&DegradationInjector::degrade_one_link,  &DegradationInjector::degrade_one_disk,
                                &DegradationInjector::degrade_all_links, &DegradationInjector::degrade_all_disks,
                                &DegradationInjector::cut_groups,        &DegradationInjector::stall_machines};
    (this->*faults[random_.draw_integer(faults.size())])();
    simulation_.get_network().restore_links();
    simulation_.get_network().unblock_links();
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) get_disk(node).set_sync_delay(0s);
  }

 private:
  SimulatedDisk& get_disk(NodeId node) { return cluster_.get_machine(node).get_disk(); }
  const std::string& get_host(NodeId node) { return cluster_.get_machine(node).get_host(); }
  NodeId draw_active_node() { return active_nodes_[random_.draw_integer(active_nodes_.size())]; }

  [[nodiscard]] bool has_rank(NodeId node) const {
    return std::ranges::count(cluster_.get_status().active_nodes, node) != 0;
  }

  bool wait_until(const std::function<bool()>& is_done, Duration timeout) {
    return simulation_.run_until([&] { return cluster_.get_outcome() || is_done(); }, timeout);
  }

  void expect_checkpoint(Duration timeout) {
    const std::uint64_t position = cluster_.get_status().last_acknowledged_position;
    if (!wait_until([&] { return cluster_.get_status().last_acknowledged_position > position; }, timeout))
      throw std::runtime_error(fmt::format("liveness: no checkpoint was acknowledged for {} s", timeout / 1s));
  }

  void expect_replacement(NodeId culprit) {
    if (!wait_until([&] { return !has_rank(culprit); }, observation_time))
      throw std::runtime_error(fmt::format("liveness: the degraded node {} has kept its rank", culprit));
    expect_checkpoint(30s);
    for (const NodeId node : active_nodes_) {
      if (node != culprit && !has_rank(node) && !cluster_.get_outcome())
        throw std::runtime_error(fmt::format("the healthy node {} has lost its rank", node));
    }
  }

  void expect_no_exclusion(Duration duration) {
    wait_until([this] { return cluster_.get_status().active_nodes.size() < active_nodes_.size(); }, duration);
    if (!cluster_.get_outcome() && !std::ranges::is_permutation(cluster_.get_status().active_nodes, active_nodes_))
      throw std::runtime_error("a node was excluded, although it was no worse than the others");
  }

  void degrade_one_link() {
    const NodeId node = draw_active_node();
    const bool is_lossy = random_.draw_chance(0.5);
    cluster_.log(fmt::format("FAULT: the link of node {} is {}", node, is_lossy ? "lossy" : "slow"));
    simulation_.get_network().degrade_link(get_host(node), is_lossy ? 0us : 100us, is_lossy ? 0.15 : 0);
    expect_replacement(node);
  }

  void degrade_one_disk() {
    const NodeId node = draw_active_node();
    cluster_.log(fmt::format("FAULT: the disk of node {} is slow", node));
    get_disk(node).set_sync_delay(random_.draw_duration(4s, 6s));
    expect_replacement(node);
  }

  void degrade_all_links() {
    cluster_.log("FAULT: all links are lossy");
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
      simulation_.get_network().degrade_link(get_host(node), 0us, 0.05);
    expect_no_exclusion(observation_time);
  }

  void degrade_all_disks() {
    const NodeId node = draw_active_node();
    cluster_.log(fmt::format("FAULT: all disks are slow, and the program of node {} is killed", node));
    for (NodeId other = 0; other < cluster_.get_node_count(); ++other) get_disk(other).set_sync_delay(2500ms);
    expect_no_exclusion(30s);
    if (Process* program = cluster_.get_node(node).program) program->kill();
    if (!cluster_.wait_for_stage(SimulatedCluster::Stage::recovery, 1min) && !cluster_.get_outcome())
      throw std::runtime_error("liveness: no epoch has formed on slow disks");
  }

  /// The coordinator reaches both groups.
  void cut_groups() {
    const std::size_t size = (active_nodes_.size() - 1) / 2;
    const std::span first_group = std::span(active_nodes_).subspan(1, size);
    const std::span second_group = std::span(active_nodes_).subspan(1 + size, size);
    cluster_.log(fmt::format("FAULT: the nodes {} cannot reach {}", first_group, second_group));
    for (const NodeId first : first_group) {
      for (const NodeId second : second_group) {
        simulation_.get_network().block_link(get_host(first), get_host(second));
        simulation_.get_network().block_link(get_host(second), get_host(first));
      }
    }
    const std::uint64_t epoch = cluster_.get_status().epoch;
    wait_until([] { return false; }, 30s);
    expect_checkpoint(25s);
    if (const std::uint64_t count = cluster_.get_status().epoch - epoch; count > 2)
      throw std::runtime_error(fmt::format("a cut between two groups has cost {} epochs", count));
  }

  void stall_machines() {
    for (int count = 0; count < 5; ++count) {
      Machine& machine = cluster_.get_machine(draw_active_node());
      cluster_.log(fmt::format("FAULT: {} stalls", machine.get_host()));
      machine.set_paused(true);
      simulation_.run_for(1s);
      machine.set_paused(false);
      expect_no_exclusion(random_.draw_duration(1s, 8s));
    }
  }

  Simulation& simulation_;
  Random& random_;
  SimulatedCluster& cluster_;
  const std::vector<NodeId> active_nodes_ = cluster_.get_status().active_nodes;
};

}  // namespace

bool inject_degradation(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  if (!cluster.wait_for_stage(SimulatedCluster::Stage::acknowledgement, 2min)) return false;
  simulation.run_for(random.draw_duration(1s, 5s));
  DegradationInjector(simulation, random, cluster).inject_random_degradation();
  return true;
}

}  // namespace reprise::simulation
