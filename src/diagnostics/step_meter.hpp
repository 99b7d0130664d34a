#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "platform/clock.hpp"

namespace reprise {

struct StepProgress {
  std::int64_t step = -1;       ///< Negative until the program has reported one.
  std::int64_t step_count = 0;  ///< 0 if unknown.
  Duration step_time{0};        ///< The mean over the last 30 to 60 s; 0 if unknown.
};

/// Follows the steps of the program. Issuing runs ahead, so a step counts once the tasks before it have finished.
class StepMeter {
 public:
  /// The tasks before stream `position` complete `step`.
  void add_step(std::int64_t step, std::int64_t step_count, std::uint64_t position);
  /// For a step that the process has not executed, as in a fast-forward. It does not enter the rate.
  void skip_to_step(std::int64_t step, std::int64_t step_count);
  /// The tasks before `finished_position` have finished.
  StepProgress measure_progress(std::uint64_t finished_position, Duration now);

 private:
  struct IssuedStep {
    std::int64_t step;
    std::uint64_t position;
  };
  struct Sample {
    std::int64_t step = 0;
    Duration time{};
  };

  StepProgress progress_;
  std::deque<IssuedStep> issued_steps_;
  std::optional<Sample> window_start_;  ///< The next two are valid while it is set.
  Sample next_window_start_;
  Duration last_step_time_{};
};

}  // namespace reprise
