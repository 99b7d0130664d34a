#pragma once

#include <set>

#include "cluster/epoch_plan.hpp"
#include "cluster/node.hpp"

namespace reprise::cluster {

/// One attempt to form an epoch: find the available agents, claim the epoch in the metadata store, and collect the
/// promises of a quorum, which fence the previous epoch and reveal its last checkpoint.
class Election {
 public:
  /// The election does not wait long for nodes outside `expected_nodes`. `idle_time` is when the last epoch ended.
  Election(Node& node, Probe probe, std::set<NodeId> expected_nodes, Duration idle_time);
  ~Election();
  Election(const Election&) = delete;
  Election& operator=(const Election&) = delete;

  void send_probe(NodeId peer);
  void handle_message(NodeId peer, const Message& message);
  void handle_lost_peer(const Peers::Delivery& loss);
  /// Call once in each heartbeat interval.
  void handle_tick();
  /// Returns the plan once it is complete.
  std::optional<EpochPlan> process_events();

  [[nodiscard]] bool is_probing() const { return stage_ == Stage::probing; }
  [[nodiscard]] bool is_lost() const { return stage_ == Stage::lost; }
  [[nodiscard]] bool is_quorum_missing() const { return is_probing() && !majority_time_; }
  [[nodiscard]] bool is_viable() const;
  /// Whether a newly started agent has answered.
  [[nodiscard]] bool has_restarted_node() const;
  [[nodiscard]] std::vector<NodeId> get_present_nodes() const;

 private:
  enum class Stage { probing, claiming, preparing, lost };

  /// So that the next probes reach the nodes that `response` knows of.
  void learn_addresses(const ProbeResponse& response);
  void handle_response(NodeId peer, const ProbeResponse& response);
  void handle_promise(NodeId peer, const Promise& promise);
  /// Whether the added nodes of the run that this command would overwrite may still be running it.
  [[nodiscard]] bool may_have_added_survivors() const;
  /// Makes the host list the membership, if may_leave_out_added_nodes() has allowed that.
  void reset_membership(ProbeResponse& response) const;
  [[nodiscard]] bool is_probing_complete() const;
  [[nodiscard]] Duration get_wait_time() const;
  [[nodiscard]] RunStatus create_status() const;
  [[nodiscard]] Probe create_probe() const;
  void report_missing_nodes();
  // These two return the outcome of a run that cannot start.
  std::optional<Outcome> start_claim();
  std::optional<Outcome> check_claim();
  /// Returns whether the record in the site's etcd has a newer membership, so that the probing must begin again.
  bool adopt_stored_membership();
  void start_prepare();
  /// Whether the epoch needs promises that slow disks are still saving. A disk that hangs makes its agent refuse.
  [[nodiscard]] bool is_waiting_for_disks() const;
  void extend_promises();

  Node& node_;
  Probe probe_;
  std::set<NodeId> expected_nodes_;
  Duration idle_time_;
  Duration start_time_;
  Duration progress_time_;  ///< When the stage began or the last new answer arrived.
  Duration report_time_;
  Duration prepare_time_{0};
  std::optional<Duration> majority_time_;  ///< Since when a quorum has been present without a newcomer.
  bool has_all_nodes_ = false;             ///< See RunChoice.
  bool is_quorum_known_ = false;           ///< The two members above reflect `responses_`.
  std::uint32_t tick_count_ = 0;
  Stage stage_ = Stage::probing;
  ProbeResponses responses_;
  std::map<NodeId, std::uint32_t> answer_ticks_;
  std::set<NodeId> awaited_promises_;
  std::map<NodeId, Duration> delay_times_;  ///< Of the last PromiseDelay of some `awaited_promises_`.
  std::set<NodeId> unauthenticated_nodes_;  ///< Their last connection has failed for other credentials.
  std::set<NodeId> refusing_nodes_;         ///< Their machines are up, but run no agent.
  bool are_added_nodes_left_out_ = false;
  std::string chosen_run_id_;  ///< See RunChoice::get_run_id().
  EpochProposal proposal_;
};

}  // namespace reprise::cluster
