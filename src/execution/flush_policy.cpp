#include "execution/flush_policy.hpp"

#include "stream/future_state.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr Duration max_hold_duration = 100ms;
/// A sleep cannot be shorter than about this.
constexpr Duration min_idle_hold_duration = 500us;

/// Ranks that differ by less than this belong to the same round of messages.
constexpr std::int32_t round_tolerance = CriticalPath::message_length / 2;

// Limits of a hold as multiples of the flush cost, by the round of the carrier relative to the held frame. The measured
// cost is only the sender's system call, which is a small part of what a frame costs the two machines.
constexpr int earlier_round_factor = 1024, same_round_factor = 128, next_round_factor = 8;

}  // namespace

void FlushPolicy::flush_by_time(Duration now, bool is_idle) {
  if (!is_idle && !full_flush_.is_due(now)) return;
  const Duration start = clock_.get_time();
  messenger_.flush();
  full_flush_.record(start, clock_.get_time());
}

Duration FlushPolicy::get_hold_limit(const PendingFrame& frame, Conditions conditions) {
  if (frame.urgency == Urgency::urgent) return {};
  if (frame.urgency == Urgency::none) return critical_path_.has_slack() ? max_hold_duration : Duration::zero();
  int factor = get_carrier_factor(frame, conditions);
  if (factor == 0 && !conditions.is_idle && is_reduction_imminent()) factor = next_round_factor;
  return std::min(factor * conditions.flush_cost, max_hold_duration);
}

bool FlushPolicy::is_reduction_imminent() {
  const Operation* operation = scheduler_.find_most_critical_operation();
  return operation != nullptr && operation->plan->kind == OperationKind::task && operation->plan->task->has_result &&
         get_state(operation->record->result).combined_position != 0;
}

int FlushPolicy::get_carrier_factor(const PendingFrame& frame, Conditions conditions) {
  const CriticalPath::Send* carrier = critical_path_.find_most_critical_send(frame.peer);
  if (carrier == nullptr) return 0;
  const std::int32_t lead = carrier->rank - frame.rank;
  if (lead <= -round_tolerance) {
    // This delays a critical message, so it is only for a node that is late enough to have the next round's inputs.
    if (conditions.is_idle || lead <= -round_tolerance - CriticalPath::message_length) return 0;
    const std::int64_t max_task_count = next_round_factor / 2 * conditions.flush_cost / conditions.task_duration;
    return critical_path_.is_imminent(*carrier, max_task_count) ? next_round_factor : 0;
  }
  // Nothing depends on a later operation. So while an operation before the frame's consumers is unfinished here, the
  // node is not waiting for a reply to the frame.
  const bool has_earlier_operation = scheduler_.get_oldest_position() < frame.position;
  if (!has_earlier_operation &&
      (conditions.is_idle || scheduler_.get_highest_ready_rank() <= std::max(carrier->rank - round_tolerance, 0))) {
    return 0;
  }
  return lead > round_tolerance ? earlier_round_factor : same_round_factor;
}

Duration FlushPolicy::flush_by_rank(Duration now, Duration task_duration, bool is_idle) {
  const Conditions conditions{frame_flush_.cost * static_cast<int>(messenger_.get_pending_frame_count()), task_duration,
                              is_idle};
  Duration timeout = max_hold_duration;
  std::optional<Duration> start;
  int frame_count = 0;
  messenger_.flush_if([&](PendingFrame& frame) {
    if (!frame.hold_start_time) frame.hold_start_time = now;
    const Duration remaining = *frame.hold_start_time + get_hold_limit(frame, conditions) - now;
    if (remaining > (is_idle ? min_idle_hold_duration : task_duration)) {
      timeout = std::min(timeout, remaining);
      return false;
    }
    if (frame_count++ == 0) start = clock_.get_time();
    return true;
  });
  if (start) frame_flush_.record(*start, *start + (clock_.get_time() - *start) / frame_count);
  return timeout;
}

}  // namespace reprise
