#include "balancing/contention_detector.hpp"

#include <algorithm>
#include <utility>

namespace reprise {
namespace {

constexpr Duration sample_interval = std::chrono::milliseconds(25);
/// Contention begins after one sample with stalls and this many further ones, and ends after as many with a free core.
constexpr int confirming_sample_count = 2;
/// A competing computation keeps the core for a whole time slice. The run's own background work takes less.
constexpr Duration min_stall_duration = std::chrono::milliseconds(3);

ThreadTimes subtract_times(const ThreadTimes& later, const ThreadTimes& earlier) {
  return {later.run_time - earlier.run_time, later.run_delay - earlier.run_delay,
          later.slice_count - earlier.slice_count};
}

Duration get_stall_duration(const ThreadTimes& times) {
  return times.run_delay / std::max<std::int64_t>(times.slice_count, 1);
}

}  // namespace

std::optional<Contention> ContentionDetector::take_sample(Duration now) {
  next_sample_time_ = now + sample_interval;
  const std::optional<Sample> previous = std::exchange(previous_, Sample{now, clock_.get_thread_times(), {}});
  if (!previous) return std::nullopt;
  Sample& sample = previous_.value();
  const Duration elapsed = now - previous->time;
  const ThreadTimes times = subtract_times(sample.thread, previous->thread);
  if (!is_contended_ && (3 * times.run_delay <= elapsed || get_stall_duration(times) < min_stall_duration)) {
    contradiction_count_ = 0;
    return std::nullopt;
  }
  sample.idle_core_time = clock_.get_idle_core_time();
  if (!previous->idle_core_time) return std::nullopt;

  // A thread without work has few delays on a busy core too, so the end of the contention shows in the idle time.
  const bool has_core = 3 * (times.run_time + *sample.idle_core_time - *previous->idle_core_time) > 2 * elapsed;
  if (contradiction_count_ == 0) contradiction_start_ = previous->thread;
  contradiction_count_ = has_core == is_contended_ ? contradiction_count_ + 1 : 0;
  if (contradiction_count_ != confirming_sample_count) return std::nullopt;
  contradiction_count_ = 0;
  is_contended_ = !is_contended_;
  if (!is_contended_) return Contention{};
  const ThreadTimes total = subtract_times(sample.thread, contradiction_start_);
  return Contention{get_stall_duration(total), 100 * total.run_delay / std::max(total.run_time, Duration(1))};
}

}  // namespace reprise
