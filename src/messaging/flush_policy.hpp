#pragma once

#include "messaging/execution_state.hpp"
#include "messaging/outbox.hpp"
#include "messaging/paced_action.hpp"

namespace reprise {

/// Decides when each peer's frame leaves. A frame can cost as much as several tasks, so it is held to piggyback on a
/// later send to the same peer, which would otherwise need a frame of its own. Every hold is limited to a multiple of
/// the measured cost of sending, so frames that are cheap leave at once. See journal/latency-scheduling.md.
class FlushPolicy {
 public:
  struct Conditions {
    Duration now;
    Duration task_duration;
    std::uint64_t oldest_position;  ///< Of the unfinished operations.
    bool is_idle;
    bool has_slack;  ///< So much is in flight that a result for which only the program waits is not critical.
  };

  FlushPolicy(Clock& clock, Outbox& outbox, ExecutionState& execution)
      : clock_(clock), outbox_(outbox), execution_(execution) {}

  /// For operations without priorities: sends all frames if the node is idle, or else within a bounded share of its
  /// time.
  /// Returns the time afterwards, which is `now` if sending is cheaper than reading the clock often.
  Duration flush_by_time(Duration now, bool is_idle);
  /// Sends all frames and returns true, unless that is costly or is due to be timed.
  bool flush_if_cheap();
  /// Sends the frames that have no reason to wait. Returns how much longer the others may be held.
  Duration flush_by_priority(const Conditions& conditions);

 private:
  /// How long `frame` may be held in total. `flush_cost` is that of all pending frames.
  Duration get_hold_limit(const PendingFrame& frame, const Conditions& conditions, Duration flush_cost);
  /// Whether `frame` can wait for a send to its peer that is at least as critical.
  bool can_piggyback(const PendingFrame& frame, const Conditions& conditions);

  Clock& clock_;
  Outbox& outbox_;
  ExecutionState& execution_;
  std::uint32_t remaining_untimed_count_ = 0;
  PacedAction full_flush_{16};
  PacedAction frame_flush_{0};  ///< Only its cost is used.
};

}  // namespace reprise
