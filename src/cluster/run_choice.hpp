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
bool has_quorum(const AgentConfig& config, const ProbeResponses& responses, const Predicate& predicate) {
  const auto count =
      std::ranges::count_if(responses, [&](const auto& entry) { return std::invoke(predicate, entry.second); });
  return config.is_quorum(count, responses.contains(0) && std::invoke(predicate, responses.at(0)));
}

/// Refers to the elements of a ProbeResponses.
struct RunChoice {
  /// The nodes whose state belongs to the run. The state of any other counts as an empty disk.
  std::set<const ProbeResponse*> members;
  const ProbeResponse* latest = nullptr;  ///< The member that knows most about the last epoch. Null for a new run.
  bool is_overwrite = false;  ///< A quorum has started with --overwrite, and the run on its disks has ended.
  std::string conflict;       ///< See RunSelection.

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
