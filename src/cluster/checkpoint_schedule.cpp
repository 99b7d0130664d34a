#include "cluster/checkpoint_schedule.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

constexpr int interval_per_cost = 36;  ///< The estimated cost is then under 3%.
/// With this interval a failure costs under 10 s. That is worth a cost of up to 5%.
constexpr Duration preferred_max_interval = 6400ms;
constexpr int min_interval_per_cost = 20;
/// The prior for the time between failures of one node. The run's own history soon outweighs it.
constexpr Duration node_failure_interval = 24h;
/// The slowest node delays all others, and the network's processing is not measured. So a run loses this multiple of
/// the mean CPU time (journal/checkpoint-interval.md).
constexpr int cost_per_cpu_time = 5;
/// Agreeing on a checkpoint and committing it cost this much for each node, even before the set-up has made any field.
constexpr Duration min_cost_per_node = 200us;
constexpr Duration min_interval = 950ms;  ///< Requests are made at ticks, which are 0.5 s apart.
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

bool CheckpointSchedule::take_request(Duration time, Duration cpu_time) {
  const Duration cost = std::max(cost_per_cpu_time * cpu_time, min_cost_per_node * node_count_);
  const Duration failure_interval =
      std::max(failure_interval_.value_or(node_failure_interval / node_count_), time - start_time_);
  // Young's interval minimizes the sum of the cost and the repeated work. In a long run without failures it would make
  // one failure cost minutes, to save a small share.
  const Duration interval =
      std::min(std::clamp(preferred_max_interval, min_interval_per_cost * cost, interval_per_cost * cost),
               Duration(std::llround(
                   std::sqrt(2 * static_cast<double>(failure_interval.count()) * static_cast<double>(cost.count())))));
  if (request_time_ || snapshot_end_time_ || time < earliest_time_ ||
      time - period_start_time_ < std::max(min_interval, interval))
    return false;
  request_time_ = time;
  return true;
}

void CheckpointSchedule::handle_commit_request(Duration time) {
  const Duration save_time = time - snapshot_end_time_.value_or(time);
  earliest_time_ = time + std::min(max_rest_time, rest_time_per_save_time * save_time);
}

void CheckpointSchedule::handle_acknowledgement() {
  if (!snapshot_end_time_) return;  // The resumed checkpoint was committed again.
  period_start_time_ = request_time_.value_or(*snapshot_end_time_);
  request_time_ = snapshot_end_time_ = std::nullopt;
}

}  // namespace reprise::cluster
