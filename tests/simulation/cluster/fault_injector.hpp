#pragma once

#include "simulation/cluster/simulated_cluster.hpp"

namespace reprise::simulation {

/// Injects random faults, each of which heals by itself after a random time. Faults overlap freely, except that disks
/// are damaged only within the limits of Checker::may_damage_disk.
class FaultInjector {
 public:
  FaultInjector(Simulation& simulation, Random& random, SimulatedCluster& cluster);

  /// Starts every agent that is not running, as the user does, with a random skew.
  void start_agents();
  /// Returns true if the fault was a total outage, after which the user must start the run again.
  bool inject_fault();
  /// Injects a fault that never heals into a cluster of at least 3 nodes.
  void inject_permanent_fault();
  /// Corrupts one of the next packets between two hosts.
  void flip_bit();
  /// The node whose disk a permanent fault has filled.
  [[nodiscard]] std::optional<NodeId> get_full_node() const { return full_node_; }
  /// Pauses an agent beyond the failure timeout, while its program keeps sending.
  void inject_false_suspicion();
  /// Kills or pauses a standby.
  void signal_standby();
  /// Removes the tiles from one disk that are newer than the last acknowledged checkpoint.
  void remove_provisional_copies();
  void heal_all_faults();
  /// Disks no longer roll back to their contents before this call.
  void forget_old_disks() { old_disks_.assign(old_disks_.size(), {}); }

 private:
  NodeId draw_node();
  Duration draw_fault_duration();
  void schedule_healing(Duration delay, std::function<void()> heal);
  void schedule_restart(NodeId node);
  void damage_disk(NodeId node);

  void signal_process(NodeId node);
  void pause_machine(NodeId node);
  void cut_power(NodeId node);
  void partition_network(NodeId node);
  void fill_disk(NodeId node);
  void destroy_node(NodeId node);
  void terminate_agents(NodeId node);

  Simulation& simulation_;
  Random& random_;
  SimulatedCluster& cluster_;
  std::map<std::uint64_t, std::function<void()>> pending_healings_;
  std::uint64_t last_healing_id_ = 0;
  bool are_faults_permanent_ = false;
  std::optional<NodeId> full_node_;
  std::vector<std::vector<DiskSnapshot>> old_disks_;  ///< By node.
};

}  // namespace reprise::simulation
