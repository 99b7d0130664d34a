#include "balancing/speed_history.hpp"

#include <algorithm>
#include <cmath>

namespace reprise {
namespace {

// Time constants. journal/balancing-machines-with-bursts.md has the measurements behind all of these values.
constexpr double recent_steal_seconds = 1;
constexpr double lasting_steal_seconds = 12;
constexpr double processor_seconds = 5;
/// Without timed tasks, the processor's slowness returns to 1.
constexpr double untimed_seconds = 15;
/// The weight of a rise of the steal time. A fall counts only as far as it has lasted.
constexpr double recent_steal_weight = 0.7;
/// The host delays each wake-up, so a machine that mostly sleeps loses a larger share than it would with tiles.
constexpr double untimed_steal_weight = 0.5;
/// The kernel counts in ticks of 10 ms, of which a few say little.
constexpr double prior_running_seconds = 0.03;
constexpr double tick_rounding_seconds = 0.005;
/// Bound the effect of one window.
constexpr double min_processor_slowness = 0.7;
constexpr double max_processor_slowness = 4;
/// Slow machines also vary more, and their slowest moments delay the others.
constexpr double processor_exponent = 1.2;
constexpr double steal_exponent = 1.4;

}  // namespace

void SpeedHistory::StealTimes::add_times(const StealTimes& times, double retention) {
  stolen_seconds = retention * stolen_seconds + times.stolen_seconds;
  running_seconds = retention * running_seconds + times.running_seconds;
}

double SpeedHistory::StealTimes::get_ratio() const {
  return stolen_seconds / (running_seconds + prior_running_seconds);
}

void SpeedHistory::add_window(const NodeTotals& totals, std::optional<double> task_slowness) {
  const double seconds = std::max<double>(totals.elapsed_seconds, 1e-9);
  const StealTimes times{totals.stolen_seconds * (task_slowness ? 1 : untimed_steal_weight), totals.running_seconds};
  recent_steal_.add_times(times, std::exp(-seconds / recent_steal_seconds));
  lasting_steal_.add_times(times, std::exp(-seconds / lasting_steal_seconds));
  timed_seconds_ *= std::exp(-seconds / processor_seconds);
  if (!task_slowness) {
    processor_slowness_ = std::pow(processor_slowness_, std::exp(-seconds / untimed_seconds));
    return;
  }
  timed_seconds_ += seconds;
  const double sample = *task_slowness / (1 + times.stolen_seconds / (times.running_seconds + tick_rounding_seconds));
  processor_slowness_ =
      std::lerp(processor_slowness_, std::clamp(sample, min_processor_slowness, max_processor_slowness),
                seconds / timed_seconds_);
}

double SpeedHistory::predict_slowness() const {
  const double lasting_ratio = lasting_steal_.get_ratio();
  const double ratio = lasting_ratio + recent_steal_weight * std::max(0.0, recent_steal_.get_ratio() - lasting_ratio);
  return std::pow(processor_slowness_, processor_exponent) * std::pow(1 + ratio, steal_exponent);
}

}  // namespace reprise
