#pragma once

#include <optional>

#include "platform/clock.hpp"

namespace reprise {

/// How other processes delay a thread. Zeros if they do not.
struct Contention {
  Duration stall_duration{};       ///< For how long the thread waits each time that it needs its core.
  std::int64_t delay_percent = 0;  ///< Those waits, as a percentage of its run time.

  bool operator==(const Contention&) const = default;
};

/// Finds from the kernel's statistics whether other processes compete for the core of the calling thread. Unlike task
/// durations, these cannot be confused with a change of the load, and they exist on a node that has no tiles.
/// It computes with integers, because the thread may have the floating-point environment of the program.
class ContentionDetector {
 public:
  explicit ContentionDetector(Clock& clock) : clock_(clock) {}

  /// Call it often. Returns a value when contention begins or ends.
  std::optional<Contention> detect_change(Duration now) {
    return now >= next_sample_time_ ? take_sample(now) : std::nullopt;
  }

 private:
  struct Sample {
    Duration time{};
    ThreadTimes thread;
    std::optional<Duration> idle_core_time;  ///< It is costly to read, and only needed after a delay.
  };

  std::optional<Contention> take_sample(Duration now);

  Clock& clock_;
  Duration next_sample_time_ = Duration::min();
  std::optional<Sample> previous_;
  int contradiction_count_ = 0;  ///< Consecutive samples that contradict `is_contended_`.
  ThreadTimes contradiction_start_;
  bool is_contended_ = false;
};

}  // namespace reprise
