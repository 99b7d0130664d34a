#pragma once

#include <atomic>
#include <cstdint>

#include "platform/clock.hpp"

namespace reprise {

/// Measures the *program time* of a process: the time that its issuing thread spends in the program's own code and in
/// comparing launches, as opposed to analyzing, running tasks and waiting. A fast-forward repeats exactly that work.
///
/// It reads the coarse clock, so a short interval counts as 0 or as one tick, and only the sum is accurate.
class ProgramTimer {
 public:
  /// The timer has been running since `start_time`.
  ProgramTimer(Clock& clock, Duration start_time) : clock_(clock), state_(1 - 2 * start_time.count()) {}

  // For the issuing thread. Both are idempotent.
  void pause() {
    const std::int64_t state = state_.load(std::memory_order_relaxed);
    if (is_running(state)) state_.store(state - 1 + 2 * clock_.get_coarse_time().count(), std::memory_order_relaxed);
  }
  void resume() {
    const std::int64_t state = state_.load(std::memory_order_relaxed);
    if (!is_running(state)) state_.store(state + 1 - 2 * clock_.get_coarse_time().count(), std::memory_order_relaxed);
  }

  /// Thread-safe.
  [[nodiscard]] Duration get_program_time() const {
    const std::int64_t state = state_.load(std::memory_order_relaxed);
    return Duration(state >> 1) + (is_running(state) ? clock_.get_coarse_time() : Duration::zero());
  }

 private:
  static bool is_running(std::int64_t state) { return (state & 1) != 0; }

  Clock& clock_;
  /// Bit 0 is set while the timer runs. The other bits are the program time, less the clock's time while it runs.
  std::atomic<std::int64_t> state_;
};

}  // namespace reprise
