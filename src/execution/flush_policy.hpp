#pragma once

#include "execution/critical_path.hpp"
#include "execution/paced_action.hpp"
#include "messaging/messenger.hpp"

namespace reprise {

/// Decides when each peer's frame leaves. A frame can cost as much as several tasks, so it is held for a *carrier*: a
/// later send to the same peer, which would otherwise need a frame of its own. Every hold is limited to a multiple of
/// the measured cost of sending, so frames that are cheap leave at once. See journal/latency-scheduling.md.
class FlushPolicy {
 public:
  FlushPolicy(Clock& clock, Messenger& messenger, Scheduler& scheduler, CriticalPath& critical_path)
      : clock_(clock), messenger_(messenger), scheduler_(scheduler), critical_path_(critical_path) {}

  /// For operations without ranks: sends all frames if the node is idle, or else within a bounded share of its time.
  void flush_by_time(Duration now, bool is_idle);
  /// Sends the frames that have no reason to wait. Returns how much longer the others may be held.
  Duration flush_by_rank(Duration now, Duration task_duration, bool is_idle);

 private:
  struct Conditions {
    Duration flush_cost;  ///< Of all pending frames.
    Duration task_duration;
    bool is_idle;
  };

  /// How long `frame` may be held in total.
  Duration get_hold_limit(const PendingFrame& frame, Conditions conditions);
  /// The same for a ranked frame, as a multiple of the flush cost.
  int get_carrier_factor(const PendingFrame& frame, Conditions conditions);
  /// Whether the next task returns a value for a reduction, which can then leave with the pending frames.
  bool is_reduction_imminent();

  Clock& clock_;
  Messenger& messenger_;
  Scheduler& scheduler_;
  CriticalPath& critical_path_;
  PacedAction full_flush_{16};
  PacedAction frame_flush_{0};  ///< Only its cost is used.
};

}  // namespace reprise
