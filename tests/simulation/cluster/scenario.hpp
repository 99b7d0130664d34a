#pragma once

#include <cstdint>

namespace reprise::simulation {

enum class Schedule {
  mixed,       ///< Random transient faults, or in one seed of five a permanent one.
  permanent,   ///< One random fault that never heals.
  rollback,    ///< See inject_rollback_after_partition().
  outage,      ///< See inject_outage_after_output().
  publisher,   ///< See inject_pause_during_publication().
  output,      ///< As mixed, with stores, and with each output location in turn.
  corruption,  ///< Flipped bits in packets, from the first handshakes on.
  standby,     ///< A false suspicion, and then random faults during the promotion of the standbys or during a handover.
  slow,        ///< Random transient faults while some machines are slow.
  spare,       ///< See inject_pause_of_spares().
  attrition,   ///< See inject_attrition().
  membership,  ///< See change_membership().
  churn,       ///< The same, with overlapping changes.
  reclamation,       ///< See reclaim_machines().
  degraded,          ///< See inject_degradation().
  any_degraded,      ///< See inject_any_degradation().
  coordinator_link,  ///< See inject_coordinator_link_fault().
  handover,  ///< Random faults during handovers with provisional checkpoints, and the loss of their only copies.
  // The following use enlarge_cluster().
  startup,     ///< Random transient faults while the first epoch forms.
  concurrent,  ///< See inject_concurrent_failures().
  shutdown,    ///< See inject_failure_at_shutdown().
  rack         ///< See inject_correlated_losses().
};

struct ScenarioStatistics {
  std::uint64_t fault_count = 0;
  std::uint64_t epoch_count = 0;
  std::uint64_t promotion_count = 0;
  std::uint64_t handover_count = 0;  ///< Each active node counts.
  std::uint64_t provisional_epoch_count = 0;
  std::uint64_t acknowledgement_count = 0;
  std::uint64_t replayed_task_count = 0;    ///< In the last epoch.
  std::uint64_t repeated_line_count = 0;    ///< Of standard output, in a run without a launcher to remove them.
  std::uint64_t recovery_milliseconds = 0;  ///< From a lone permanent fault until tasks run again.
  std::uint64_t intervention_count = 0;     ///< Expected waits that the user had to end.
  std::uint64_t migration_count = 0;        ///< Proposed ones, in all epochs.
  std::uint64_t simulated_seconds = 0;
  std::uint64_t digest = 0;
};

/// Runs a seeded workload on a seeded cluster under a seeded fault schedule. Throws if a promise is broken.
ScenarioStatistics run_scenario(std::uint64_t seed, Schedule schedule, bool has_migrations, bool is_verbose);

}  // namespace reprise::simulation
