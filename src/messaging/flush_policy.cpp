#include "messaging/flush_policy.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr Duration max_hold_duration = 100ms;
constexpr Duration max_slack_hold_duration = 10ms;
/// A sleep cannot be shorter than about this.
constexpr Duration min_idle_hold_duration = 500us;

/// Priorities that differ by less than this belong to the same round of messages.
constexpr std::int32_t round_tolerance = message_path_length / 2;

// Limits of a hold as multiples of the flush cost: for a piggyback send, and for Urgency::none. The measured cost is
// only the sender's system call, which is a small part of what a frame costs the two machines.
constexpr int piggyback_hold_factor = 1024, slack_hold_factor = 128;

}  // namespace

bool FlushPolicy::flush_if_cheap() {
  if (remaining_untimed_count_ == 0) return false;
  --remaining_untimed_count_;
  outbox_.flush_if([](const PendingFrame&) { return true; });
  return true;
}

Duration FlushPolicy::flush_by_time(Duration now, bool is_idle) {
  if (!is_idle && !full_flush_.is_due(now)) return now;
  if (flush_if_cheap()) return full_flush_.end_time = now;
  outbox_.flush_if([](const PendingFrame&) { return true; });
  full_flush_.record(now, clock_.get_time());
  if (full_flush_.cost < 1us) remaining_untimed_count_ = 31;
  return full_flush_.end_time;
}

Duration FlushPolicy::get_hold_limit(const PendingFrame& frame, const Conditions& conditions, Duration flush_cost) {
  if (frame.urgency == Urgency::urgent) return {};
  if (frame.urgency == Urgency::none) {
    // The slack is only this node's. The peer may already be blocked on the frame, and this node on the peer.
    // Each level of a reduction's tree adds its hold, so the frame waits only for a transfer that it can join.
    if (!conditions.has_slack || !execution_.find_highest_send_priority(frame.peer)) return {};
    return std::min(slack_hold_factor * flush_cost, max_slack_hold_duration);
  }
  return can_piggyback(frame, conditions) ? std::min(piggyback_hold_factor * flush_cost, max_hold_duration)
                                          : Duration::zero();
}

bool FlushPolicy::can_piggyback(const PendingFrame& frame, const Conditions& conditions) {
  const std::optional<std::int32_t> send_priority = execution_.find_highest_send_priority(frame.peer);
  if (!send_priority || *send_priority + round_tolerance <= frame.level) return false;
  // Nothing depends on a later operation. So while an operation before `frame.position` is unfinished here, the node
  // is not waiting for a reply to the frame.
  return conditions.oldest_position < frame.position ||
         (!conditions.is_idle &&
          execution_.get_highest_ready_priority() > std::max(*send_priority - round_tolerance, 0));
}

Duration FlushPolicy::flush_by_priority(const Conditions& conditions) {
  const Duration now = conditions.now;
  const Duration flush_cost = frame_flush_.cost * static_cast<int>(outbox_.get_pending_frame_count());
  Duration timeout = max_hold_duration;
  std::optional<Duration> start;
  int frame_count = 0;
  outbox_.flush_if([&](PendingFrame& frame) {
    if (!frame.hold_start_time) frame.hold_start_time = now;
    const Duration remaining = *frame.hold_start_time + get_hold_limit(frame, conditions, flush_cost) - now;
    if (remaining > (conditions.is_idle ? min_idle_hold_duration : conditions.task_duration)) {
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
