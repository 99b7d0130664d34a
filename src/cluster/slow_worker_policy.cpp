#include "cluster/slow_worker_policy.hpp"

#include <algorithm>
#include <utility>

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

/// A worker that is this much slower than its spare justifies a restart.
constexpr Percent outlier_slowdown = 150;
/// A worker that is this much slower is replaced in the same restart. Smaller differences count as noise.
constexpr Percent min_slowdown = 120;
constexpr double min_gain = 0.05;
constexpr Percent min_speedup = 103;
/// Useless replacements cost at most the allowance and this share of the run time.
constexpr double max_wasted_share = 0.05;
constexpr Duration wasted_time_allowance = 10s;
constexpr Duration initial_backoff = 1min;
constexpr std::uint32_t max_backoff_exponent = 6;
/// After this time, a replaced machine is assumed to have recovered.
constexpr Duration slowdown_expiry_time = 30min;

Percent compute_median_ratio(std::uint32_t percent, const Histogram& histogram) {
  return 100 * percent / std::max(find_median(histogram), 1U);
}

}  // namespace

Percent ReplacementHistory::get_slowdown(NodeId node) const {
  const auto entry = slow_nodes.find(node);
  if (entry == slow_nodes.end()) return 0;
  return run_time - entry->second.run_time < slowdown_expiry_time ? entry->second.slowdown : 100;
}

bool ReplacementHistory::is_replaced(NodeId node, std::uint64_t epoch) const {
  return pending && pending->epoch == epoch && std::ranges::count(pending->workers, node, &ReplacedWorker::node) != 0;
}

SlowWorkerPolicy::SlowWorkerPolicy(ReplacementHistory history)
    : history_(std::move(history)), start_run_time_(history_.run_time) {}

void SlowWorkerPolicy::observe(const Observation& observation) {
  const Duration previous_time = std::exchange(history_.run_time, start_run_time_ + observation.epoch_time);
  const Duration interval = history_.run_time - previous_time;
  due_replacement_.reset();
  if (count_workers(observation.load.busy_histogram) != observation.workers.size()) return;
  if (history_.pending) evaluate_replacement(observation);

  Plan plan = create_plan(observation);
  if (plan.workers.empty()) {
    lost_time_ -= std::min<Seconds>(lost_time_, interval);
    return;
  }
  // The remaining run time is unknown, so a restart is due once waiting has cost as much as the restart would.
  lost_time_ = std::max<Seconds>(lost_time_ + plan.gain * interval, plan.gain * 2 * min_load_period);
  const Duration cost = observation.restart_cost;
  const bool is_affordable =
      history_.wasted_time + cost <= wasted_time_allowance + max_wasted_share * history_.run_time;
  if (lost_time_ >= cost && is_affordable && history_.run_time >= history_.backoff_end_time) {
    due_replacement_ = {0, std::move(plan.workers), observation.tasks_per_hour, cost};
  }
}

bool SlowWorkerPolicy::take_checkpoint_request() {
  if (!due_replacement_ || history_.run_time < next_request_time_) return false;
  next_request_time_ = history_.run_time + request_interval_;
  request_interval_ *= 2;
  return true;
}

bool SlowWorkerPolicy::begin_replacement(std::uint64_t epoch) {
  if (!due_replacement_) return false;
  due_replacement_->epoch = epoch;
  for (const ReplacedWorker& worker : due_replacement_->workers) {
    history_.slow_nodes[worker.node] = {worker.slowdown, history_.run_time};
  }
  history_.pending = std::exchange(due_replacement_, std::nullopt);
  return true;
}

void SlowWorkerPolicy::evaluate_replacement(const Observation& observation) {
  const Replacement replacement = std::exchange(history_.pending, std::nullopt).value();
  const LoadSummary& load = observation.load;
  const bool is_run_slower = min_slowdown * observation.tasks_per_hour < 100 * replacement.tasks_per_hour;
  bool has_improved_rank = false;
  for (const ReplacedWorker& worker : replacement.workers) {
    // After a failure, the rank may be gone or on a slow machine again, which says nothing about its work.
    if (worker.rank >= observation.workers.size() || history_.get_slowdown(observation.workers[worker.rank]) > 100)
      continue;
    const auto entry = std::ranges::find(load.busiest_workers, worker.rank, &WorkerLoad::rank);
    const Percent busy_ratio =
        entry == load.busiest_workers.end() ? 0 : compute_median_ratio(entry->busy_percent, load.busy_histogram);
    if (busy_ratio * min_slowdown <= 100 * worker.busy_ratio) {
      has_improved_rank = true;
    } else {
      // A higher ratio is the new machine's fault only if the run has become slower too.
      history_.work_ratios[worker.rank] = is_run_slower ? std::min(busy_ratio, worker.busy_ratio) : busy_ratio;
      history_.slow_nodes.erase(worker.node);
    }
  }
  if (has_improved_rank && 100 * observation.tasks_per_hour >= min_speedup * replacement.tasks_per_hour) {
    history_.ineffective_replacement_count = 0;
    return;
  }
  history_.wasted_time += std::max(replacement.estimated_cost, observation.recovery_time);
  history_.backoff_end_time =
      history_.run_time +
      initial_backoff * (1 << std::min(history_.ineffective_replacement_count++, max_backoff_exponent));
}

SlowWorkerPolicy::Plan SlowWorkerPolicy::create_plan(const Observation& observation) const {
  const LoadSummary& load = observation.load;
  std::vector<Percent> spare_slowdowns;
  for (const NodeId spare : observation.spares) spare_slowdowns.push_back(std::max(history_.get_slowdown(spare), 100U));
  std::ranges::sort(spare_slowdowns);
  // The last entry of a full list stands for the workers that are not listed.
  spare_slowdowns.resize(std::min(spare_slowdowns.size(), max_listed_load_count - 1));

  Plan plan;
  bool has_outlier = false;
  Percent next_ratio = 100;  // The highest busy ratio after the replacement.
  for (const WorkerLoad& worker : load.busiest_workers) {
    const auto known_work = history_.work_ratios.find(worker.rank);
    const Percent work_ratio = std::max(compute_median_ratio(worker.task_percent, load.task_histogram),
                                        known_work == history_.work_ratios.end() ? 100 : known_work->second);
    const Percent busy_ratio = compute_median_ratio(worker.busy_percent, load.busy_histogram);
    // Rank 0 stays, or standard output and the output files would move to another machine.
    const bool has_spare = worker.rank != 0 && plan.workers.size() < spare_slowdowns.size();
    const Percent expected_ratio = has_spare ? work_ratio * spare_slowdowns[plan.workers.size()] / 100 : busy_ratio;
    if (!has_spare || 100 * busy_ratio < min_slowdown * expected_ratio) {
      next_ratio = std::max(next_ratio, busy_ratio);
      break;
    }
    next_ratio = std::max(next_ratio, expected_ratio);
    has_outlier |= 100 * busy_ratio >= outlier_slowdown * expected_ratio;
    plan.workers.push_back(
        {observation.workers.at(worker.rank), worker.rank, busy_ratio, 100 * busy_ratio / work_ratio});
  }
  if (!has_outlier) return {};
  // Every step waits for the busiest worker, so it shortens by as much as the highest busy time falls.
  const double remaining_share = static_cast<double>(next_ratio) / plan.workers.front().busy_ratio;
  plan.gain = (1 - remaining_share) * load.busiest_workers.front().busy_percent / 100;
  std::erase_if(plan.workers,
                [&](const ReplacedWorker& worker) { return 100 * worker.busy_ratio < min_speedup * next_ratio; });
  return plan.gain >= min_gain ? plan : Plan{};
}

}  // namespace reprise::cluster
