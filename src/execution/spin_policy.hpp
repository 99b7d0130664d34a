#pragma once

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

}  // namespace reprise
