#include "cluster/checkpoint_schedule.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

constexpr int interval_per_cost = 50;  ///< The estimated cost is then 2%.
/// With this interval a failure costs under 10 s. That is worth a cost of up to 5%.
constexpr Duration preferred_max_interval = 6400ms;
constexpr int min_interval_per_cost = 20;
/// The prior for the time between failures of one node. The run's own history soon outweighs it.
constexpr Duration node_failure_interval = 24h;
/// The slowest node delays all others, and the network's processing is not measured. So a run with short steps and no
/// idle cores loses this multiple of the mean CPU time (journal/checkpoint-interval.md).
constexpr double max_cost_per_cpu_time = 5;
/// That multiple has the weight of checkpoints with this much CPU time. The loss of a smaller one is within the noise.
constexpr double prior_cpu_seconds = 0.25;
constexpr double sample_decay = 7.0 / 8;
/// No estimate defers a checkpoint for longer, until the loss of one has been measured.
constexpr Duration max_unmeasured_interval = 15s;
/// Young's interval assumes a cost far below the time between failures. Otherwise it may let no checkpoint complete.
constexpr int min_checkpoints_per_failure = 3;
/// A short epoch cannot measure the cost, so it takes this many if they would pay at the cost of their CPU time alone.
constexpr int cheap_checkpoints_per_failure = 6;
/// Agreeing on a checkpoint and committing it cost this much for each node, even before the set-up has made any field.
constexpr Duration min_cost_per_node = 200us;
constexpr Duration min_interval = 950ms;  ///< Unless failures are frequent. Rank 0 reports every 250 ms.
/// The disks and the network rest for this multiple of the time that saving took, up to `max_rest_time`.
constexpr int rest_time_per_save_time = 2;
constexpr Duration max_rest_time = 60s;
/// The commit's messages and the write of the state file, which the agent's other threads handle.
constexpr Duration unmeasured_cost = 2ms;
constexpr Duration estimated_cost_per_byte = 3ns;
/// The first checkpoint also saves the constant fields, so the second is assumed to cost this much less.
constexpr int first_checkpoint_factor = 4;
/// A thread that interrupts one worker delays the others too, so further cores do not lower the cost.
constexpr std::uint32_t max_core_percent = 400;

Duration compute_young_interval(Duration failure_interval, Duration cost) {
  return Duration(
      std::llround(std::sqrt(2 * static_cast<double>(failure_interval.count()) * static_cast<double>(cost.count()))));
}

}  // namespace

Duration CheckpointCostMeter::scale_cpu_time(Duration cpu_time) const {
  return (cpu_time + unmeasured_cost) * 100 / std::min(core_percent_, max_core_percent);
}

void CheckpointCostMeter::add_checkpoint(Duration cpu_time) {
  previous_sample_ = std::exchange(last_sample_, scale_cpu_time(cpu_time));
}

Duration CheckpointCostMeter::get_cost(std::uint64_t field_bytes) const {
  if (!last_sample_) return scale_cpu_time(estimated_cost_per_byte * field_bytes);
  // One sample may include a repair or migrated tiles.
  return std::min(*last_sample_, previous_sample_.value_or(*last_sample_ / first_checkpoint_factor));
}

void LostTimeMeter::add_progress(Duration time, std::uint64_t task_position) {
  last_point_ = {time, task_position};
  if (!std::exchange(is_acknowledged_, false)) return;
  const std::optional<Point> start = std::exchange(end_point_, last_point_);
  const std::optional<Point> request = std::exchange(request_point_, std::nullopt);
  if (!start || !request || request->task_position <= start->task_position) return;
  const double seconds_per_task =
      to_seconds(request->time - start->time) / static_cast<double>(request->task_position - start->task_position);
  const double elapsed_seconds = to_seconds(time - request->time);
  const double useful_seconds = seconds_per_task * static_cast<double>(task_position - request->task_position);
  // A program that has become much faster meanwhile must not outweigh the other samples.
  lost_seconds_ = sample_decay * lost_seconds_ + std::max(-elapsed_seconds, elapsed_seconds - useful_seconds);
  sample_weight_ = sample_decay * sample_weight_ + 1;
}

Duration LostTimeMeter::estimate_cost(Duration cpu_time) const {
  const double factor = (lost_seconds_ + max_cost_per_cpu_time * prior_cpu_seconds) /
                        (sample_weight_ * to_seconds(cpu_time) + prior_cpu_seconds);
  return std::chrono::duration_cast<Duration>(std::clamp(factor, 1.0, max_cost_per_cpu_time) * cpu_time);
}

Duration CheckpointSchedule::choose_interval(Duration time, Duration cpu_time) const {
  const Duration cost = std::max(lost_time_.estimate_cost(cpu_time), min_cost_per_node * node_count_);
  Duration interval = std::max(
      min_interval, std::clamp(preferred_max_interval, min_interval_per_cost * cost, interval_per_cost * cost));
  if (!lost_time_.has_samples()) interval = std::min(interval, max_unmeasured_interval);
  const Duration failure_interval =
      std::max(failure_interval_.value_or(node_failure_interval / node_count_), time - start_time_);
  // Young's interval minimizes the sum of the cost and the repeated work. In a long run without failures it would make
  // one failure cost minutes, to save a small share.
  interval = std::min(
      {interval, compute_young_interval(failure_interval, cost), failure_interval / min_checkpoints_per_failure});
  if (!failure_interval_) return interval;
  return std::min(interval, std::max(failure_interval / cheap_checkpoints_per_failure,
                                     compute_young_interval(failure_interval, cpu_time)));
}

bool CheckpointSchedule::take_request(Duration time, Duration cpu_time) {
  if (request_time_ || snapshot_end_time_ || time < earliest_time_ ||
      time - period_start_time_ < choose_interval(time, cpu_time))
    return false;
  request_time_ = time;
  lost_time_.handle_request();
  return true;
}

void CheckpointSchedule::handle_commit_request(Duration time) {
  const Duration save_time =
      (time - snapshot_end_time_.value_or(time)) / (has_checkpoint_ ? 1 : first_checkpoint_factor);
  // One slow checkpoint may have waited for a stalled disk or node, which put no load on the others.
  const Duration usual_time = std::min(save_time, std::exchange(save_time_, save_time).value_or(save_time));
  earliest_time_ = time + std::min(max_rest_time, rest_time_per_save_time * usual_time);
}

void CheckpointSchedule::handle_acknowledgement() {
  if (!snapshot_end_time_) return;  // The resumed checkpoint was committed again.
  period_start_time_ = request_time_.value_or(*snapshot_end_time_);
  request_time_ = snapshot_end_time_ = std::nullopt;
  has_checkpoint_ = true;
  lost_time_.handle_acknowledgement();
}

}  // namespace reprise::cluster
