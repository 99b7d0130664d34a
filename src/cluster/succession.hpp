#pragma once

#include <set>

#include "cluster/epoch_plan.hpp"
#include "cluster/node.hpp"

namespace reprise::cluster {

/// Returns the members of the epoch after that of `state` and `workers`, if `failure` allows a Succession and this
/// agent is the one to request it.
std::optional<SuccessionRequest> plan_succession(const AgentConfig& config, const std::vector<Member>& workers,
                                                 const EpochState& state, const Failure& failure);

/// One agent's part in forming an epoch from the members of the previous one, without an Election.
///
/// The request goes down the tree of the new epoch, whose connections mostly exist, and the promises come back merged.
/// They fence the previous epoch as those of an Election do. The root waits for no node outside the request.
class Succession {
 public:
  /// Forwards `request` to this agent's children. The caller makes the promise.
  Succession(Node& node, SuccessionRequest request);
  ~Succession() { node_.store_driver.clear_goal(); }
  Succession(const Succession&) = delete;
  Succession& operator=(const Succession&) = delete;

  /// `peer` may be this agent.
  void handle_promise(NodeId peer, const Promise& promise);
  void handle_lost_peer(NodeId peer) { handle_promise(peer, {request_.epoch, std::nullopt}); }
  /// Call once in each heartbeat interval.
  void handle_tick();
  /// Call after every event. On the root, returns the plan once it is complete. The last epoch ended at `idle_time`.
  std::optional<std::variant<EpochStart, Outcome>> process_events(Duration idle_time);

  [[nodiscard]] bool is_root() const { return !parent_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  [[nodiscard]] bool has_quorum() const;
  /// Returns whether the site's etcd, if there is one, has granted the epoch.
  bool claim_epoch();
  [[nodiscard]] std::variant<EpochStart, Outcome> create_plan() const;

  Node& node_;
  SuccessionRequest request_;
  std::optional<NodeId> parent_;
  std::set<NodeId> awaited_workers_;
  std::set<NodeId> awaited_spares_;
  std::vector<NodeId> voters_;           ///< All workers, and the spares that have promised.
  std::vector<ProbeResponse> promises_;  ///< This agent's is the first, once it is durable.
  EpochProposal proposal_;
  std::uint32_t tick_count_ = 0;
  bool has_failed_ = false;
  bool is_finished_ = false;
};

}  // namespace reprise::cluster
