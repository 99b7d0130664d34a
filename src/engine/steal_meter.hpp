#pragma once

#include <utility>

#include "platform/clock.hpp"

namespace reprise {

/// Measures how much a hypervisor withholds the machine's cores. That predicts stalls, even on a node whose tasks are
/// too short to show its speed.
class StealMeter {
 public:
  explicit StealMeter(Clock& clock) : clock_(clock) {}

  /// The share of the runnable time that was stolen, over about the last 10 s.
  float measure_stolen_share() {
    if (const Duration now = clock_.get_time(); now >= sample_time_ + sample_interval) {
      sample_time_ = now;
      const MachineTimes previous = std::exchange(times_, clock_.read_machine_times());
      recent_.running += times_.running - previous.running - recent_.running / averaged_sample_count;
      recent_.stolen += times_.stolen - previous.stolen - recent_.stolen / averaged_sample_count;
    }
    return std::chrono::duration<float>(recent_.stolen) / (recent_.stolen + recent_.running + prior_running_time);
  }

 private:
  static constexpr Duration sample_interval = std::chrono::milliseconds(400);
  static constexpr int averaged_sample_count = 20;
  /// The kernel counts in ticks of 10 ms, of which a few say nothing.
  static constexpr Duration prior_running_time = std::chrono::milliseconds(100);

  Clock& clock_;
  Duration sample_time_ = clock_.get_time();
  MachineTimes times_ = clock_.read_machine_times();
  MachineTimes recent_;
};

}  // namespace reprise
