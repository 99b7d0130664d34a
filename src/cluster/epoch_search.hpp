#pragma once

#include "cluster/election.hpp"
#include "cluster/succession.hpp"

namespace reprise::cluster {

inline constexpr const char* missed_outcome_message =
    "stopped, because the other nodes have exited while this one could not reach them; if the run has not finished, "
    "pass --resume to continue";

/// What an agent knows of the epoch that it has left.
struct EpochEnd {
  Failure failure;
  std::vector<NodeId> active_nodes;  ///< By rank.
  SilentTickCounts neighbours;
  std::optional<SuccessionRequest> request;  ///< Set if this agent is the one to request a Succession.
};

/// An agent without an epoch. It asks to join a running one, answers candidates, and after a delay becomes one.
class EpochSearch {
 public:
  /// For an agent that has just started.
  explicit EpochSearch(Node& node);
  EpochSearch(Node& node, const EpochEnd& end);

  void handle_message(NodeId peer, const Message& message);
  /// With `is_refused`, the machine of `peer` is up but runs no agent.
  void handle_lost_peer(const Peers::Delivery& loss);
  /// Call once in each heartbeat interval.
  void handle_tick();
  /// Call after every event. Returns an outcome if this agent must announce one, to get_present_nodes().
  std::optional<Outcome> process_events();

  /// When process_events() is due without an event.
  [[nodiscard]] Duration get_wake_time() const { return election_ || succession_ ? Duration::max() : election_time_; }
  [[nodiscard]] std::vector<NodeId> get_present_nodes() const;
  /// Whether this agent is a candidate that has not reached a quorum.
  [[nodiscard]] bool is_quorum_missing() const { return election_ && election_->is_quorum_missing(); }
  /// Whether the other agents seem to have exited while this one was paused or cut off. With a launcher, which would
  /// take an outcome for that of the run, process_events() returns none for this.
  [[nodiscard]] bool has_missed_outcome() const;
  /// Returns the message with which an agent exits that seems to have started after the end of its run.
  [[nodiscard]] std::optional<std::string> find_late_start() const;

 private:
  /// Delays grow with `order`, so that usually only one agent becomes a candidate.
  [[nodiscard]] Duration get_election_delay(std::uint32_t order) const;
  void postpone_election(Duration delay);
  [[nodiscard]] ProbeResponse create_response() const;
  void send_join();
  void handle_redirect(const Redirect& redirect);
  void handle_probe(NodeId peer, const Probe& probe);
  void handle_prepare(NodeId peer, const Prepare& prepare);
  void handle_succession_request(NodeId peer, const SuccessionRequest& request);
  void promise_epoch(std::uint64_t epoch, NodeId candidate);
  /// Keeps this agent from other candidates, and from its own election, for a failure timeout.
  void extend_promise();
  void send_promise();
  std::optional<EpochPlan> advance_succession();
  std::optional<EpochPlan> advance_election();
  /// Whether this agent was paused shortly before it left its epoch, or since.
  [[nodiscard]] bool was_paused() const;

  Node& node_;
  const AgentConfig& config_ = node_.config;
  const Quorum quorum_ = node_.get_quorum();
  const Duration start_time_ = node_.get_time();
  std::optional<Failure> failure_;
  SilentTickCounts former_neighbours_;
  std::vector<NodeId> silent_neighbours_;  ///< Those that had been silent for more than half of the failure timeout.
  std::set<NodeId> expected_nodes_;
  NodeId coordinator_id_ = 0;             ///< The last known one.
  std::optional<NodeId> first_parent_;    ///< In the tree of plan_first_succession(), if this agent may take part.
  Duration election_time_ = start_time_;  ///< When this agent becomes a candidate.
  std::optional<Election> election_;
  std::optional<Succession> succession_;
  std::set<NodeId> refusing_nodes_;
  std::optional<Duration> refusal_time_;        ///< Since when `refusing_nodes_` have been a quorum.
  std::optional<Duration> first_refusal_time_;  ///< The first value of `refusal_time_`.
  std::size_t witness_index_ = 0;               ///< Into `refusing_nodes_`, whose states are read in turn.
  bool is_end_recorded_ = false;
  NodeId promised_peer_ = 0;
  std::optional<SuccessionRequest> promised_request_;  ///< Set if the last promise was made in a Succession.
  std::optional<std::uint64_t> promise_version_;       ///< Set while a promise waits for the state file.
  Duration promise_expiry_time_{};                     ///< Until then, other candidates get no answer.
  Duration ack_expiry_time_{};    ///< Until then, a Join goes only to the coordinator that has sent a JoinAck.
  Duration probe_expiry_time_{};  ///< Until then, a candidate counts on this agent, so it sends no Join.
};

}  // namespace reprise::cluster
