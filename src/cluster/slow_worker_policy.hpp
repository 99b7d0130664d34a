// Decides when spares take the ranks of slow workers. docs/fault-tolerance.md describes the rules.
#pragma once

#include <optional>

#include "checkpoint/storage.hpp"
#include "cluster/load.hpp"

namespace reprise::cluster {

/// Ratios are in percent, because messages and the state file hold no floating-point numbers.
using Percent = std::uint32_t;

struct ReplacedWorker {
  NodeId node = 0;
  std::uint32_t rank = 0;
  Percent busy_ratio = 0;  ///< Its busy time over the median.
  Percent slowdown = 0;    ///< The part of `busy_ratio` that the rank's work does not explain.
};

struct Replacement {
  std::uint64_t epoch = 0;  ///< The epoch that it ended.
  std::vector<ReplacedWorker> workers;
  std::uint64_t tasks_per_hour = 0;  ///< Before the replacement.
  Duration estimated_cost{0};
};

struct SlowNode {
  Percent slowdown = 0;
  Duration run_time{0};  ///< When it was replaced.
};

/// What the policy passes on to later epochs.
struct ReplacementHistory {
  Duration run_time{0};
  std::optional<Replacement> pending;               ///< The last replacement, until its outcome is known.
  std::map<NodeId, SlowNode> slow_nodes;            ///< They are the last spares to get a rank.
  std::map<std::uint32_t, Percent> work_ratios;     ///< By rank: a busy ratio that stayed on another machine.
  Duration wasted_time{0};                          ///< The cost of all useless replacements.
  std::uint32_t ineffective_replacement_count = 0;  ///< Since the last useful one.
  Duration backoff_end_time{0};                     ///< A value of `run_time`.

  /// 0 unless `node` has been replaced.
  [[nodiscard]] Percent get_slowdown(NodeId node) const;
  /// Whether `node` must give up the rank that it had in `epoch`.
  [[nodiscard]] bool is_replaced(NodeId node, std::uint64_t epoch) const;
};

class SlowWorkerPolicy {
 public:
  struct Observation {
    Duration epoch_time{0};  ///< Since the start of the epoch.
    LoadSummary load;
    std::uint64_t tasks_per_hour = 0;
    Duration restart_cost{0};     ///< An estimate for a restart now.
    Duration recovery_time{0};    ///< What the restart into this epoch took.
    std::vector<NodeId> workers;  ///< By rank.
    std::vector<NodeId> spares;   ///< Those that may get a rank.
  };

  explicit SlowWorkerPolicy(ReplacementHistory history);

  void observe(const Observation& observation);
  /// Returns true if a replacement is due, at intervals that double.
  bool take_checkpoint_request();
  /// Call when a checkpoint is acknowledged. If a replacement is due, records it and returns true; `epoch` must then
  /// end.
  bool begin_replacement(std::uint64_t epoch);
  [[nodiscard]] const ReplacementHistory& get_history() const { return history_; }

 private:
  using Seconds = std::chrono::duration<double>;

  struct Plan {
    std::vector<ReplacedWorker> workers;
    double gain = 0;  ///< The share of wall time that it is expected to save; 0 if `workers` is empty.
  };

  void evaluate_replacement(const Observation& observation);
  [[nodiscard]] Plan create_plan(const Observation& observation) const;

  ReplacementHistory history_;
  Duration start_run_time_;
  std::optional<Replacement> due_replacement_;
  Seconds lost_time_{0};  ///< What the plan would have saved so far.
  Duration next_request_time_{0};
  Duration request_interval_ = min_load_period;
};

}  // namespace reprise::cluster
