#include "simulation/cluster/degradations.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <stdexcept>

namespace reprise::simulation {
namespace {

using namespace std::chrono_literals;
using Stage = SimulatedCluster::Stage;

/// Shorter than the first back-off and the time before it.
constexpr Duration observation_time = 55s;
/// A snapshot waits for a fragment boundary and the tasks before it. That takes 40 s in some workloads without a fault.
constexpr Duration snapshot_timeout = 90s;
/// From the end of the snapshot to the acknowledgement.
constexpr Duration checkpoint_timeout = 20s;
constexpr std::size_t basic_fault_count = 6;

class DegradationInjector {
 public:
  DegradationInjector(Simulation& simulation, Random& random, SimulatedCluster& cluster, bool is_extended)
      : simulation_(simulation), random_(random), cluster_(cluster), is_extended_(is_extended) {}

  void inject_random_degradation() {
    constexpr std::array faults{&DegradationInjector::degrade_one_link,
                                &DegradationInjector::degrade_one_disk,
                                &DegradationInjector::degrade_all_links,
                                &DegradationInjector::degrade_all_disks,
                                &DegradationInjector::cut_groups,
                                &DegradationInjector::stall_machines,
                                &DegradationInjector::flap_one_link,
                                &DegradationInjector::throttle_one_machine,
                                &DegradationInjector::degrade_adjacent_disks};
    (this->*faults[random_.draw_integer(is_extended_ ? faults.size() : basic_fault_count)])();
  }

  void degrade_coordinator_link() { random_.draw_chance(0.5) ? flap_link(active_nodes_[0]) : block_heartbeats(); }

  void heal_faults() {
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

  void cut_link(NodeId first, NodeId second) {
    simulation_.get_network().block_link(get_host(first), get_host(second));
    simulation_.get_network().block_link(get_host(second), get_host(first));
  }

  bool wait_until(const std::function<bool()>& is_done, Duration timeout) {
    return simulation_.run_until([&] { return cluster_.get_outcome() || is_done(); }, timeout);
  }

  /// Returns early if `is_done`.
  void wait_for_snapshot(Stage stage, const std::function<bool()>& is_done) {
    const std::uint64_t count = cluster_.get_stage_count(stage);
    if (!wait_until([&] { return cluster_.get_stage_count(stage) > count || is_done(); }, snapshot_timeout))
      throw std::runtime_error(fmt::format("liveness: no snapshot was taken for {} s", snapshot_timeout / 1s));
  }

  void expect_checkpoint(Duration timeout) {
    if (is_extended_) return expect_checkpoint_after_snapshot();
    const std::uint64_t position = cluster_.get_status().last_acknowledged_position;
    if (!wait_until([&] { return cluster_.get_status().last_acknowledged_position > position; }, timeout))
      throw std::runtime_error(fmt::format("liveness: no checkpoint was acknowledged for {} s", timeout / 1s));
  }

  void expect_checkpoint_after_snapshot() {
    const std::uint64_t count = cluster_.get_stage_count(Stage::acknowledgement);
    const auto is_acknowledged = [&] { return cluster_.get_stage_count(Stage::acknowledgement) > count; };
    wait_for_snapshot(Stage::snapshot_end, is_acknowledged);
    if (!wait_until(is_acknowledged, checkpoint_timeout))
      throw std::runtime_error(fmt::format("liveness: a checkpoint has taken over {} s", checkpoint_timeout / 1s));
  }

  /// Calls `set_fault` with true at the start of each `period`, and with false after `duration`, while `culprit` has a
  /// rank.
  void repeat_fault(NodeId culprit, Duration duration, Duration period, const std::function<void(bool)>& set_fault) {
    for (Duration time{0}; time < observation_time && has_rank(culprit) && !cluster_.get_outcome(); time += period) {
      set_fault(true);
      simulation_.run_for(duration);
      set_fault(false);
      simulation_.run_for(period - duration);
    }
    expect_replacement(culprit, 0s);
  }

  void expect_replacement(NodeId culprit, Duration timeout = observation_time) {
    if (!wait_until([&] { return !has_rank(culprit); }, timeout))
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
    // The disk delays nothing until a snapshot.
    if (is_extended_) wait_for_snapshot(Stage::snapshot_start, [&] { return !has_rank(node); });
    expect_replacement(node);
  }

  /// An fsync takes so long at 20 operations/s.
  void degrade_adjacent_disks() {
    const NodeId node = random_.draw_integer(cluster_.get_node_count() - 1);
    cluster_.log(fmt::format("FAULT: the disks of the nodes {} and {} are slow", node, node + 1));
    for (const NodeId other : {node, node + 1}) get_disk(other).set_sync_delay(500ms);
    for (int count = 0; count < 3; ++count) expect_checkpoint_after_snapshot();
  }

  /// Rank 1 or 2, which stand in for a lost coordinator, receives nothing until the next epoch.
  void block_heartbeats() {
    const NodeId node = active_nodes_[1 + random_.draw_integer(2)];
    cluster_.log(fmt::format("FAULT: node {} receives nothing from the coordinator", node));
    simulation_.get_network().block_link(get_host(active_nodes_[0]), get_host(node));
    cluster_.wait_for_stage(Stage::recovery, observation_time);
    simulation_.get_network().unblock_links();
    expect_checkpoint_after_snapshot();
    if (cluster_.get_status().active_nodes[0] != active_nodes_[0])
      throw std::runtime_error(fmt::format("node {} has deposed the healthy coordinator", node));
  }

  void flap_one_link() { flap_link(draw_active_node()); }

  void flap_link(NodeId node) {
    cluster_.log(fmt::format("FAULT: the link of node {} flaps", node));
    repeat_fault(node, 1400ms, random_.draw_duration(2s, 2600ms), [&](bool is_down) {
      if (!is_down) return simulation_.get_network().unblock_links();
      for (NodeId other = 0; other < cluster_.get_node_count(); ++other) {
        if (other != node) cut_link(node, other);
      }
    });
  }

  void throttle_one_machine() {
    const NodeId node = draw_active_node();
    cluster_.log(fmt::format("FAULT: {} runs for a tenth of the time", get_host(node)));
    repeat_fault(node, 270ms, 300ms, [&](bool is_paused) { cluster_.get_machine(node).set_paused(is_paused); });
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
    if (!cluster_.wait_for_stage(Stage::recovery, 1min) && !cluster_.get_outcome())
      throw std::runtime_error("liveness: no epoch has formed on slow disks");
  }

  /// The coordinator reaches both groups.
  void cut_groups() {
    const std::size_t size = (active_nodes_.size() - 1) / 2;
    const std::span first_group = std::span(active_nodes_).subspan(1, size);
    const std::span second_group = std::span(active_nodes_).subspan(1 + size, size);
    cluster_.log(fmt::format("FAULT: the nodes {} cannot reach {}", first_group, second_group));
    for (const NodeId first : first_group) {
      for (const NodeId second : second_group) cut_link(first, second);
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
  bool is_extended_;  ///< See inject_any_degradation().
  const std::vector<NodeId> active_nodes_ = cluster_.get_status().active_nodes;
};

bool degrade_running_cluster(
    Simulation& simulation, Random& random, SimulatedCluster& cluster, bool is_extended,
    void (DegradationInjector::*inject_fault)() = &DegradationInjector::inject_random_degradation) {
  if (!cluster.wait_for_stage(Stage::acknowledgement, 2min)) return false;
  simulation.run_for(random.draw_duration(1s, 5s));
  DegradationInjector injector(simulation, random, cluster, is_extended);
  (injector.*inject_fault)();
  injector.heal_faults();
  return true;
}

}  // namespace

bool inject_degradation(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  return degrade_running_cluster(simulation, random, cluster, false);
}

bool inject_any_degradation(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  return degrade_running_cluster(simulation, random, cluster, true);
}

bool inject_coordinator_link_fault(Simulation& simulation, Random& random, SimulatedCluster& cluster) {
  return degrade_running_cluster(simulation, random, cluster, true, &DegradationInjector::degrade_coordinator_link);
}

}  // namespace reprise::simulation
