#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "balancing/cost_model.hpp"

namespace reprise {

/// Runs a job of up to about a second, at once or on another thread. The job refers to no object of its caller.
using JobRunner = std::function<void(std::function<void()>)>;

/// Anneals one plan at a time in the background, and offers the result for as long as it is the better plan. The pauses
/// between the jobs grow while their results are of no use.
class AnnealingPlanner {
 public:
  explicit AnnealingPlanner(JobRunner run_job) : run_job_(std::move(run_job)) {}
  AnnealingPlanner(const AnnealingPlanner&) = delete;
  AnnealingPlanner& operator=(const AnnealingPlanner&) = delete;
  /// Makes a running job end soon.
  ~AnnealingPlanner() { stop_source_.request_stop(); }

  /// Call it once for each window, which has lasted `elapsed_seconds`. Returns `planned` or a better assignment.
  Assignment improve_plan(Assignment planned, double wait_share, double elapsed_seconds);
  /// The tiles move to the last result of improve_plan().
  void record_migration();
  /// The vertices have been renumbered.
  void discard_results();

 private:
  struct Job {
    CostModel model;
    std::vector<std::uint32_t> homes;
    std::atomic<bool> is_done = false;
    bool is_obsolete = false;
  };

  void start_job(const Assignment& planned);

  JobRunner run_job_;
  std::stop_source stop_source_;
  std::shared_ptr<Job> job_;
  std::vector<std::uint32_t> annealed_homes_;
  int useless_job_count_ = 0;             ///< Since the last migration.
  std::optional<double> paused_seconds_;  ///< Since the last job ended.
};

}  // namespace reprise
