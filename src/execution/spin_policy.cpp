#include "execution/spin_policy.hpp"

#include <algorithm>
#include <fstream>

namespace reprise {
namespace {

constexpr Duration max_pause_duration = std::chrono::seconds(2);

/// The total time for which the calling thread was runnable but had no core.
Duration read_run_delay() {
  Duration::rep run_time = 0;
  Duration::rep run_delay = 0;
  std::ifstream("/proc/thread-self/schedstat") >> run_time >> run_delay;
  return Duration(run_delay);
}

}  // namespace

void SpinPolicy::take_sample(Duration now) {
  const Duration run_delay = read_run_delay();
  // A thread that sleeps loses less time, so only a sample with `should_spin_` set shows that the contention is over.
  const bool is_contended = should_spin_ && 3 * (run_delay - run_delay_) > now - sample_time_;
  if (should_spin_) {
    pause_duration_ = std::clamp(is_contended ? 2 * pause_duration_ : pause_duration_ * 3 / 4, sample_interval / 2,
                                 max_pause_duration);
  }
  should_spin_ = !is_contended;
  run_delay_ = run_delay;
  sample_time_ = now;
  next_sample_time_ = now + (is_contended ? pause_duration_ : sample_interval);
}

}  // namespace reprise
