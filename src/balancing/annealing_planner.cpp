#include "balancing/annealing_planner.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "balancing/annealing.hpp"
#include "balancing/diffusion.hpp"

namespace reprise {
namespace {

constexpr double min_pause_seconds = 0.25;
constexpr int max_pause_doubling_count = 6;
/// An annealed plan moves more tiles, so it must gain this much more.
constexpr double min_annealing_gain = 0.02;

}  // namespace

Assignment AnnealingPlanner::improve_plan(Assignment planned, double wait_share, double elapsed_seconds) {
  if (job_ && job_->is_done) {
    if (!job_->is_obsolete) annealed_homes_ = std::move(job_->homes);
    job_ = nullptr;
    paused_seconds_ = 0;
    useless_job_count_ = std::min(useless_job_count_ + 1, max_pause_doubling_count + 1);
  } else if (paused_seconds_) {
    *paused_seconds_ += elapsed_seconds;
  }
  const bool is_due = !paused_seconds_ || *paused_seconds_ >= std::ldexp(min_pause_seconds, useless_job_count_ - 1);
  if (!job_ && is_due && is_worth_annealing(planned.get_model())) start_job(planned);
  if (annealed_homes_.size() == planned.get_homes().size()) {
    // The speeds have changed since the job started.
    Assignment annealed(planned.get_model(), annealed_homes_);
    diffuse_load(annealed, wait_share);
    if (annealed.get_run_seconds() < (1 - min_annealing_gain) * planned.get_run_seconds()) return annealed;
  }
  annealed_homes_.clear();
  return planned;
}

void AnnealingPlanner::start_job(const Assignment& planned) {
  job_ = std::make_shared<Job>();
  job_->model = planned.get_model();
  job_->homes = planned.get_homes();
  run_job_([job = job_, stop_token = stop_source_.get_token()] {
    Assignment assignment(job->model, job->homes);
    anneal_assignment(assignment, stop_token);
    job->homes = assignment.get_homes();
    job->is_done = true;
  });
}

void AnnealingPlanner::record_migration() {
  annealed_homes_.clear();
  useless_job_count_ = 0;
}

void AnnealingPlanner::discard_results() {
  annealed_homes_.clear();
  if (job_) job_->is_obsolete = true;
}

}  // namespace reprise
