// Measures the timesteps of a program in constant memory:
//
//   StepTimer timer(runtime, warmup_step_count);
//   for (std::uint64_t step = 0; step < step_count; ++step) {
//     issue_step(step);
//     timer.mark_step(step);
//   }
//   timer.finish();
//   std::cout << timer.format_json(runtime.compute_checksum()) << '\n';
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <iomanip>
#include <optional>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

#include "reprise/reprise.hpp"
#include "step_histogram.hpp"

namespace examples {

/// Marks the end of each step. The time that a failure loses counts for the step after its checkpoint. After `--resume`
/// it measures the remaining steps, with a new warm-up.
class StepTimer {
 public:
  /// Receives each measured step, warm-up included, some time after it. It must not influence later launches.
  using StepObserver = std::function<void(std::uint64_t step, double seconds)>;
  /// Collecting blocks, so it is rare enough to stay out of the 99.9th percentile. It is prime, so that it does not
  /// coincide with a program's output intervals.
  static constexpr std::uint64_t batch_step_count = 2111;

  /// Construct it just before the first step. To keep a run resumable with a larger step count, do not derive
  /// `warmup_step_count` from the step count.
  StepTimer(reprise::Runtime& runtime, std::uint64_t warmup_step_count, StepObserver observer = {})
      : runtime_(runtime),
        warmup_step_count_(warmup_step_count),
        observer_(std::move(observer)),
        histogram_(warmup_step_count) {
    runtime_.mark_time();
  }

  /// Call after issuing each step, counted from 0. Whether it blocks depends on `step` alone.
  void mark_step(std::uint64_t step) {
    runtime_.mark_time();
    end_step_ = step + 1;
    // Collecting drains the pipeline, so that no measured step is issued or analyzed during the warm-up.
    if (end_step_ == warmup_step_count_ || end_step_ % batch_step_count == 0) collect_marks();
    if (end_step_ == warmup_step_count_) warmup_statistics_ = runtime_.collect_statistics();
  }

  /// Call after the last step. Blocks.
  void finish() {
    collect_marks();
    statistics_ = runtime_.collect_statistics();
    if (end_step_ <= warmup_step_count_) return;
    statistics_.tasks_issued -= warmup_statistics_.tasks_issued;
    statistics_.tasks_analyzed -= warmup_statistics_.tasks_analyzed;
    statistics_.tasks_replayed -= warmup_statistics_.tasks_replayed;
    statistics_.mismatch_count -= warmup_statistics_.mismatch_count;
  }

  // The following are valid after finish(). They leave out the warm-up, unless the run ended within it.

  [[nodiscard]] const StepHistogram& get_histogram() const { return histogram_; }
  [[nodiscard]] double get_replayed_fraction() const {
    const std::uint64_t task_count = statistics_.tasks_analyzed + statistics_.tasks_replayed;
    return task_count == 0 ? 0 : static_cast<double>(statistics_.tasks_replayed) / static_cast<double>(task_count);
  }
  /// As StepHistogram::format_json(), with the tracing statistics.
  [[nodiscard]] std::string format_json(std::uint64_t checksum, const std::string& extra_members = "") const {
    std::ostringstream members;
    members << std::setprecision(9) << R"("replayed_fraction":)" << get_replayed_fraction() << R"(,"tasks_analyzed":)"
            << statistics_.tasks_analyzed << R"(,"tasks_replayed":)" << statistics_.tasks_replayed
            << R"(,"mismatch_count":)" << statistics_.mismatch_count << (extra_members.empty() ? "" : ",")
            << extra_members;
    return histogram_.format_json(checksum, members.str());
  }

 private:
  void collect_marks() {
    // A resume leaves out the earliest marks, so the step numbers are counted back from the latest.
    const std::vector<double> marks = runtime_.collect_times();
    std::uint64_t step = end_step_ - marks.size();
    if (std::exchange(collected_end_step_, end_step_) != step) previous_mark_.reset();
    for (const double mark : marks) {
      if (previous_mark_) {
        const double seconds = std::max(0.0, mark - *previous_mark_);
        histogram_.add_step(seconds);
        if (observer_) observer_(step, seconds);
      }
      previous_mark_ = mark;
      ++step;
    }
  }

  reprise::Runtime& runtime_;
  std::uint64_t warmup_step_count_;
  StepObserver observer_;
  StepHistogram histogram_;
  std::uint64_t end_step_ = 0;
  std::uint64_t collected_end_step_ = 0;
  std::optional<double> previous_mark_;
  reprise::Statistics warmup_statistics_;
  reprise::Statistics statistics_;
};

}  // namespace examples
