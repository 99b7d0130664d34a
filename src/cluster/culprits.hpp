// Decides from the reports of all nodes which ones delay the run. If many machines share a symptom, nobody is blamed.
#pragma once

#include "cluster/run_choice.hpp"

namespace reprise::cluster {

/// Of the state file. Two such writes in a row confirm a slow disk.
inline constexpr Duration slow_write_duration = std::chrono::seconds(2);

struct HealthEvidence {
  HealthReport report;
  std::vector<NodeId> active_nodes;
  std::vector<NodeId> spares;  ///< Without the degraded ones.
  std::size_t available_spare_count = 0;
  std::size_t degraded_count = 0;
  bool is_checkpoint_overdue = false;
  bool are_workers_busy = false;  ///< They spend most of their time in tasks.
};

/// Returns a confirmed symptom for each active node that should give up its rank.
std::vector<Symptom> choose_culprits(const AgentConfig& config, const HealthEvidence& evidence);

/// The spares that would be culprits if they had a rank, or may soon be found to be, with the cause.
std::map<NodeId, std::string> list_degraded_spares(const AgentConfig& config, const HealthEvidence& evidence);

/// The active nodes on the machines whose disks store copies slowly, unless those are half of the active machines.
std::vector<NodeId> choose_slow_disks(const AgentConfig& config, const HealthEvidence& evidence);

/// After a broken link, all nodes have tested both of its ends. If that shows a cut between two groups of machines,
/// this returns the smaller group, and otherwise nothing.
std::map<NodeId, Exclusion> choose_cut_group(const AgentConfig& config, const ProbeResponses& promises);

}  // namespace reprise::cluster
