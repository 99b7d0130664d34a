#pragma once

#include <algorithm>
#include <utility>

#include "platform/clock.hpp"

namespace reprise::storage {

/// Measures how much longer than usual the program waits for a core while a checkpoint is saved. That includes the
/// network stack's work, which the CPU time of the storage threads misses.
class PreemptionMeter {
 public:
  explicit PreemptionMeter(Clock& clock) : clock_(clock) { end_interval(); }

  void begin_save() {
    const auto [elapsed, preempted] = end_interval();
    usual_permille_ = 1000 * preempted / (elapsed + Duration(1));
  }
  Duration end_save() {
    const auto [elapsed, preempted] = end_interval();
    return std::max(Duration(0), preempted - elapsed / 1000 * usual_permille_);
  }

 private:
  std::pair<Duration, Duration> end_interval() {
    const auto previous = std::exchange(times_, {clock_.get_time(), clock_.get_preempted_time()});
    return {times_.first - previous.first, times_.second - previous.second};
  }

  Clock& clock_;
  std::pair<Duration, Duration> times_;
  std::int64_t usual_permille_ = 0;
};

}  // namespace reprise::storage
