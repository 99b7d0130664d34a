#include "cluster/checkpoint_schedule.hpp"

#include <algorithm>
#include <utility>

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

constexpr int interval_per_cost = 50;     ///< Checkpoints take at most 2% of the time.
constexpr Duration min_interval = 950ms;  ///< Requests are made at ticks, which are 0.5 s apart.
/// The disks and the network rest for this multiple of the time that saving took, up to `max_rest_time`.
constexpr int rest_time_per_save_time = 2;
constexpr Duration max_rest_time = 60s;
/// The commit's messages and the write of the state file, which the agent's other threads handle.
constexpr Duration unmeasured_cost = 2ms;
constexpr Duration estimated_cost_per_byte = 3ns;
/// A thread that interrupts one worker delays the others too, so further cores do not lower the cost.
constexpr std::uint32_t max_core_percent = 400;

}  // namespace

void CheckpointCostMeter::add_checkpoint(Duration cpu_time) {
  previous_sample_ = std::exchange(last_sample_, cpu_time - std::exchange(cpu_time_, cpu_time));
}

Duration CheckpointCostMeter::get_cost(std::uint64_t field_bytes) const {
  const Duration last_cost = last_sample_.value_or(estimated_cost_per_byte * field_bytes);
  // One sample may include the copies of output files.
  const Duration cost = std::min(last_cost, previous_sample_.value_or(last_cost)) + unmeasured_cost;
  return cost * 100 / std::min(core_percent_, max_core_percent);
}

bool CheckpointSchedule::take_request(Duration time, Duration cost) {
  if (request_time_ || snapshot_end_time_ || time < earliest_time_ ||
      time - period_start_time_ < std::max(min_interval, interval_per_cost * cost))
    return false;
  request_time_ = time;
  return true;
}

void CheckpointSchedule::handle_commit_request(Duration time) {
  earliest_time_ = time + std::min(max_rest_time, rest_time_per_save_time * (time - snapshot_end_time_.value_or(time)));
}

void CheckpointSchedule::handle_acknowledgement() {
  if (!snapshot_end_time_) return;  // The resumed checkpoint was committed again.
  period_start_time_ = request_time_.value_or(*snapshot_end_time_);
  request_time_ = snapshot_end_time_ = std::nullopt;
}

}  // namespace reprise::cluster
