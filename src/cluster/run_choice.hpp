// Which run an election continues, or whether it replaces the runs on the nodes' disks.
#pragma once

#include <map>
#include <set>

#include "cluster/agent_config.hpp"
#include "cluster/messages.hpp"

namespace reprise::cluster {

using ProbeResponses = std::map<NodeId, ProbeResponse>;

template <class Predicate>
bool has_any(const ProbeResponses& responses, const Predicate& predicate) {
  return std::ranges::any_of(responses, [&](const auto& entry) { return std::invoke(predicate, entry.second); });
}

template <class Predicate>
bool has_quorum(const Quorum& quorum, const ProbeResponses& responses, const Predicate& predicate) {
  return quorum.is_reached(
      [&](NodeId node) { return responses.contains(node) && std::invoke(predicate, responses.at(node)); });
}
inline bool has_quorum(const Quorum& quorum, const ProbeResponses& responses) {
  return quorum.is_reached([&](NodeId node) { return responses.contains(node); });
}

/// Refers to the elements of a ProbeResponses.
struct RunChoice {
  /// The nodes whose state belongs to the run. The state of any other counts as an empty disk.
  std::set<const ProbeResponse*> members;
  const ProbeResponse* latest = nullptr;  ///< The member that knows most about the last epoch. Null for a new run.
  bool is_overwrite = false;  ///< A quorum has started with --overwrite, and the run on its disks has ended.
  std::string conflict;       ///< See RunSelection.
  Membership membership;      ///< The newest one of the run.
  Quorum quorum;              ///< Of `membership`.
  /// The run's membership has changed under another host list, so any of the nodes may have been among its last voters.
  bool needs_all_nodes = false;
  bool has_all_nodes = false;  ///< Those of `membership`, with the removed ones.

  [[nodiscard]] bool has_member(const ProbeResponse& response) const { return members.contains(&response); }
  [[nodiscard]] std::string get_run_id() const { return latest != nullptr ? latest->state.history.run_id : ""; }
};

RunChoice choose_run(const AgentConfig& config, const ProbeResponses& responses);

/// Whether the nodes that are absent from `responses` may still be running the command that the present ones repeat,
/// with its `--overwrite` or `--resume-from`.
bool may_discard_live_run(const AgentConfig& config, const ProbeResponses& responses);

/// The runs that a new run replaces if it overwrites the states of `responses`.
std::vector<std::string> list_overwritten_runs(const AgentConfig& config, const ProbeResponses& responses);

}  // namespace reprise::cluster
