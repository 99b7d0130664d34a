#pragma once

#include <set>

#include "cluster/node.hpp"

namespace reprise::cluster {

/// An agent that knows the run's Outcome. It stays until all members have it, so that none is left waiting for a
/// quorum.
///
/// The outcome goes down the tree, the acknowledgements come back merged, and an OutcomeRelease goes down again. The
/// announcer connects directly only to the nodes that this does not reach.
class Shutdown {
 public:
  struct Route {
    std::optional<NodeId> source;    ///< The agent that has sent the outcome. Empty on the announcer.
    std::optional<NodeId> parent{};  ///< In the tree, if this agent was in an epoch.
    std::vector<NodeId> children{};
    std::vector<NodeId> members{};  ///< The announcer waits for these.
  };

  /// Records `outcome`, and passes it on.
  Shutdown(Node& node, Outcome outcome, const Route& route);

  void handle_message(NodeId peer, const Message& message);
  void handle_lost_peer(NodeId peer);
  /// Call after every event. Returns whether the agent may exit.
  bool process_events();

  /// A success becomes a stop if the other nodes may repeat the work without this one.
  [[nodiscard]] Outcome get_outcome() const;

 private:
  void send_outcome(const std::vector<NodeId>& peers);
  void record_outcome();
  /// Says where the complete outputs are, if a former coordinator's machine has only some of them.
  void report_incomplete_outputs();
  [[nodiscard]] std::optional<EndNotice> create_end_notice() const;

  Node& node_;
  const Outcome outcome_;
  const Duration start_time_ = node_.get_time();
  const std::optional<NodeId> source_;
  std::set<NodeId> awaited_children_;
  std::set<NodeId> pending_outcome_acks_;  ///< On the announcer, the members that may lack the outcome.
  OutcomeAck acknowledgement_{{node_.config.id}};
  std::set<NodeId> recipients_;  ///< They wait for this agent's OutcomeRelease.
  std::optional<EndNotice> end_notice_;
  bool is_tree_finished_ = false;
  bool is_released_ = false;
  bool is_unconfirmed_ = false;  ///< See OutcomeRelease.
};

}  // namespace reprise::cluster
