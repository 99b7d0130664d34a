#pragma once

#include <map>

#include "cluster/epoch_plan.hpp"
#include "cluster/node.hpp"

namespace reprise::cluster {

/// Returns the members of the epoch after that of `state` and `active_nodes`, if `failure` allows a Succession and this
/// agent is to request it.
std::optional<SuccessionRequest> plan_succession(const AgentConfig& config, const std::vector<Member>& active_nodes,
                                                 const EpochState& state, const Failure& failure);
/// Returns the next attempt of `request`, without the active nodes `suspects`, unless an Election must follow instead.
std::optional<SuccessionRequest> plan_next_attempt(const AgentConfig& config, const RunHistory& history,
                                                   SuccessionRequest request, const std::vector<NodeId>& suspects);
/// The request for the first epoch of a new run, in which each active node's rank is its id. It names no incarnations.
SuccessionRequest plan_first_succession(const AgentConfig& config);

/// Whether the agent `self`, whose answer to a Probe is `response`, may promise the epoch of `request`.
bool can_promise(const SuccessionRequest& request, NodeId self, const ProbeResponse& response);

/// One agent's part in forming an epoch whose members are known beforehand, without an Election.
///
/// The request goes down the tree of the new epoch, and the promises come back merged, so no agent has more than its
/// neighbours to connect to. They fence the previous epoch as those of an Election do. The root waits for no node
/// outside the request, and repeats it without the active nodes that do not answer.
class Succession {
 public:
  /// Forwards `request` to this agent's children. The caller makes the promise.
  Succession(Node& node, SuccessionRequest request, const SilentTickCounts& former_neighbours);
  ~Succession() { node_.metadata_store_driver.clear_goal(); }
  Succession(const Succession&) = delete;
  Succession& operator=(const Succession&) = delete;

  /// `response` is empty if this agent could not make its promise durable.
  void handle_own_promise(const std::optional<ProbeResponse>& response);
  void handle_message(NodeId peer, const Message& message);
  void handle_lost_peer(NodeId peer);
  /// Call once in each heartbeat interval.
  void handle_tick();
  /// Call after every event. On the root, returns the plan once it is complete. The last epoch ended at `idle_time`.
  std::optional<EpochPlan> process_events(Duration idle_time);

  [[nodiscard]] bool is_root() const { return !parent_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  /// On the root, what to request after this succession has finished without a plan.
  [[nodiscard]] std::optional<SuccessionRequest> find_next_attempt() const;

 private:
  struct AwaitedNode {
    bool is_required = true;
    std::uint32_t max_tick_count = 0;
    std::uint32_t silent_tick_count = 0;
  };

  void handle_promise(NodeId peer, const SubtreePromise& promise);
  void send_heartbeat();
  void handle_absent_node(NodeId node);
  [[nodiscard]] bool has_quorum() const;
  /// Returns whether the site's etcd, if there is one, has granted the epoch.
  bool claim_epoch();
  [[nodiscard]] EpochPlan create_plan() const;

  Node& node_;
  SuccessionRequest request_;
  std::optional<NodeId> parent_;
  std::map<NodeId, AwaitedNode> awaited_nodes_;  ///< This agent and its children, until they answer.
  SubtreePromise total_{request_.epoch, request_.attempt};
  EpochProposal proposal_;
  std::uint32_t claim_tick_count_ = 0;
  bool is_finished_ = false;
};

}  // namespace reprise::cluster
