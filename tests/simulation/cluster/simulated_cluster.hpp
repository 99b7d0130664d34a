#pragma once

#include <deque>
#include <optional>

#include "simulation/cluster/checker.hpp"
#include "simulation/cluster/simulated_etcd.hpp"

namespace reprise::simulation {

/// The machines of one run, each with the real agent, storage server and program.
class SimulatedCluster {
 public:
  /// Stages at which a fault is most likely to expose a bug.
  enum class Stage {
    program_start,
    first_task,
    checkpoint_start,
    commit_request,
    acknowledgement,
    program_exit,
    metadata_store_member_start,
    snapshot_start,
    snapshot_end,  ///< The tasks before the checkpoint have finished on all nodes.
    promotion,     ///< Of a standby.
    handover,      ///< An active node stands by.
    migration_proposal,
    publication,             ///< On the shared file system.
    recovery,                ///< An epoch starts after a failure.
    provisional_checkpoint,  ///< Rank 0 has passed its record to the agent.
    provisional_start        ///< Rank 0 resumes from it.
  };

  struct Node {
    Process* agent = nullptr;
    Process* program = nullptr;
    Process* standby = nullptr;
    bool is_termination_requested = false;
    bool is_destroyed = false;
    bool is_restart = false;           ///< The launcher has started the agent again.
    cluster::NodeState initial_state;  ///< What the agent found on its disk and in the shared directory.
    int slowdown = 1;                  ///< Of the tasks of programs that start from now on.
    std::string failure_domain;
    std::string status_message;  ///< As `reprise status` would show it.
    Duration status_time{};
    std::optional<cluster::SurvivableLosses> survivable_losses;
    std::optional<cluster::MembershipRequest> request;  ///< For the agent to take.
  };

  SimulatedCluster(Simulation& simulation, cluster::AgentConfig config, const Workload& workload, bool is_verbose);

  /// Does nothing if the agent is running, the node is destroyed or the run has succeeded.
  void start_agent(NodeId node, bool is_restart);
  /// Follows the success of the invocation with Workload::first_step_count. The next programs run all steps.
  void extend_workload();
  /// Adds a machine that asks `contact` for an id, and then starts its agent. Until then it counts as destroyed.
  NodeId add_node(NodeId contact);
  [[nodiscard]] const cluster::RunStatus& get_status() { return checker_.get_status(); }
  /// The configuration of the agents that start from now on.
  cluster::AgentConfig& get_config() { return config_; }
  [[nodiscard]] NodeId get_node_count() const { return nodes_.size(); }
  Node& get_node(NodeId node) { return nodes_[node]; }
  Machine& get_machine(NodeId node) { return *machines_[node]; }
  SimulatedEtcd& get_etcd() { return etcd_; }
  Checker& get_checker() { return checker_; }
  /// The first outcome that an agent has emitted since it was last reset.
  std::optional<cluster::Outcome>& get_outcome() { return outcome_; }
  [[nodiscard]] std::uint64_t get_stage_count(Stage stage) { return stage_counts_[stage]; }
  /// Returns false if the run ends or `timeout` passes before `stage` occurs again.
  bool wait_for_stage(Stage stage, Duration timeout);
  /// Whether some running agent has a status that contains all of `texts` and is at most `max_age` old.
  [[nodiscard]] bool has_status(const std::vector<std::string>& texts, Duration max_age = no_timeout) const;
  /// Throws unless has_status().
  void expect_status(const std::vector<std::string>& texts, Duration max_age = no_timeout) const;
  [[nodiscard]] const Workload& get_workload() const { return workload_; }
  /// Prints `message` with the simulated time, if verbose.
  void log(std::string_view message);

 private:
  class NodeHost;
  class NodeProgram;

  Simulation& simulation_;
  cluster::AgentConfig config_;
  Workload workload_;
  WorkloadResult extended_result_;
  bool is_verbose_;
  std::vector<Machine*> machines_;
  std::deque<Node> nodes_;
  std::vector<Address> added_nodes_;
  SimulatedEtcd etcd_;
  Checker checker_;
  std::optional<cluster::Outcome> outcome_;
  bool has_finished_ = false;  ///< Also if `outcome_` holds an earlier outcome.
  std::map<Stage, std::uint64_t> stage_counts_;
  std::map<const Platform*, std::uint64_t> program_epochs_;
};

}  // namespace reprise::simulation
