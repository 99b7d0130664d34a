#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>

#include "dunmere/storm.hpp"

namespace bench::dunmere {

/// Mean number of solver iterations per step after the warm-up, or in the warm-up if the run ended within it.
class IterationCounter {
 public:
  explicit IterationCounter(const Options& options) : warmup_step_count_(options.warmup_step_count) {}
  void add_step(std::uint64_t step, std::uint32_t iteration_count) {
    if (step == warmup_step_count_) step_count_ = iteration_count_ = 0;
    ++step_count_;
    iteration_count_ += iteration_count;
  }
  [[nodiscard]] double get_mean() const {
    return step_count_ == 0 ? substep_count : static_cast<double>(iteration_count_) / static_cast<double>(step_count_);
  }

 private:
  std::uint64_t warmup_step_count_;
  std::uint64_t step_count_ = 0;
  std::uint64_t iteration_count_ = 0;
};

/// The summary's work-only ideal, and its bound: the larger of the busiest node's work and the critical path with
/// `options.latency_us` for each message. Both leave out the forcing, dump and writer tasks. The bound assumes
/// consecutive blocks of tiles, so a storm and a random numbering have none.
nlohmann::ordered_json compute_bounds(const Options& options, const Grid& grid, const Storm& storm, Machine machine,
                                      double mean_iteration_count, double steps_per_second);

}  // namespace bench::dunmere
