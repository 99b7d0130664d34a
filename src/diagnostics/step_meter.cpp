#include "diagnostics/step_meter.hpp"

#include <algorithm>
#include <utility>

namespace reprise {
namespace {

constexpr std::chrono::seconds min_rate_window(30);

}  // namespace

void StepMeter::add_step(std::int64_t step, std::int64_t step_count, std::uint64_t position) {
  progress_.step_count = step_count;
  if (!issued_steps_.empty() && issued_steps_.back().position == position) issued_steps_.pop_back();
  issued_steps_.push_back({step, position});
}

void StepMeter::skip_to_step(std::int64_t step, std::int64_t step_count) {
  progress_ = {step, step_count};
  issued_steps_.clear();
  window_start_.reset();
}

StepProgress StepMeter::measure_progress(std::uint64_t finished_position, Duration now) {
  const std::int64_t previous_step = progress_.step;
  for (; !issued_steps_.empty() && issued_steps_.front().position <= finished_position; issued_steps_.pop_front())
    progress_.step = issued_steps_.front().step;
  if (progress_.step != previous_step) {
    last_step_time_ = now;
    if (!window_start_ || progress_.step < previous_step) {
      window_start_ = next_window_start_ = {progress_.step, now};
    } else if (now - next_window_start_.time >= min_rate_window) {
      window_start_ = std::exchange(next_window_start_, {progress_.step, now});
    }
  }
  progress_.step_time = {};
  if (window_start_ && progress_.step > window_start_->step) {
    const std::int64_t finished_count = progress_.step - window_start_->step;
    // The second bound makes the time rise while a step is overdue.
    progress_.step_time = std::max((last_step_time_ - window_start_->time) / finished_count,
                                   (now - window_start_->time) / (finished_count + 1));
  }
  return progress_;
}

}  // namespace reprise
