#pragma once

#include <algorithm>
#include <utility>

#include "platform/clock.hpp"

namespace reprise {

/// Decides whether one idle thread spins. Spinning on a core that another process needs delays the very work that is
/// awaited. So a thread that has waited for a core for a third of the time pauses spinning, with exponential backoff.
class SpinPolicy {
 public:
  explicit SpinPolicy(bool is_allowed) : next_sample_time_(is_allowed ? Duration::min() : Duration::max()) {}

  bool should_spin(Duration now) {
    if (now >= next_sample_time_) take_sample(now);
    return should_spin_;
  }

 private:
  /// Several times the bursts of the run's own background work, such as a checkpoint's.
  static constexpr Duration sample_interval = std::chrono::milliseconds(100);

  void take_sample(Duration now);

  bool should_spin_ = false;
  Duration next_sample_time_;
  Duration sample_time_{};
  Duration run_delay_{};  ///< At `sample_time_`.
  Duration pause_duration_{};
};

/// Recognizes a thread that does little but wait for milliseconds, as beside a slow task or a program that sleeps. A
/// wake-up is short in comparison, so spinning through such waits only takes a core from other processes.
class WaitHistory {
 public:
  /// A further call with the same `start_time` extends that wait.
  void record_wait(Duration start_time, Duration end_time) {
    if (end_time - start_time < min_long_wait) return;
    if (std::exchange(start_time_, start_time) != start_time)
      long_wait_count_ = start_time < activity_limit_ ? std::min(long_wait_count_ + 1, min_long_wait_count) : 1;
    activity_limit_ = end_time + (end_time - start_time) / 10;
  }
  [[nodiscard]] bool is_mostly_idle(Duration now) const {
    return long_wait_count_ == min_long_wait_count && now < activity_limit_;
  }

 private:
  static constexpr Duration min_long_wait = std::chrono::milliseconds(2);
  static constexpr int min_long_wait_count = 4;

  int long_wait_count_ = 0;
  Duration start_time_{};      ///< Of the last long wait.
  Duration activity_limit_{};  ///< A later wait starts a new series.
};

}  // namespace reprise
