#pragma once

#include <optional>

#include "platform/clock.hpp"

namespace reprise::cluster {

/// Decides, on the coordinator, at which checkpoints the followers of the active nodes start and move on. All active
/// nodes act at the same checkpoints, so that the delays overlap. See journal/followers.md.
class FollowerSchedule {
 public:
  /// Call it for each acknowledged checkpoint. `restart_time` is that of NodeReport.
  bool take_target(Duration restart_time, Duration run_time) {
    const bool is_due = target_restart_time_
                            ? restart_time - *target_restart_time_ >= max_lag
                            : restart_time >= max_restart_time ||
                                  (restart_time >= min_restart_time && run_time >= run_time_per_cost * restart_time);
    if (is_due) target_restart_time_ = restart_time;
    return is_due;
  }

 private:
  /// A follower would save less than this in a recovery.
  static constexpr Duration min_restart_time = std::chrono::seconds(1);
  /// With the detection and the repeated work, a longer restart would lose over 10 s.
  static constexpr Duration max_restart_time = std::chrono::seconds(5);
  /// A follower takes the restart time from a busy core. Between the two limits, it starts once that is 1% of the run.
  static constexpr int run_time_per_cost = 100;
  /// A move makes every follower read the checkpoint's metadata, so it waits for this much fast-forward to accumulate.
  static constexpr Duration max_lag = std::chrono::milliseconds(500);

  std::optional<Duration> target_restart_time_;  ///< At the followers' last target.
};

}  // namespace reprise::cluster
