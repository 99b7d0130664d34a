#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "analysis/recording.hpp"
#include "balancing/load_report.hpp"
#include "platform/clock.hpp"

namespace reprise {

/// Collects the durations of a random sample of the tasks that a node's workers run. Long tasks are all sampled.
/// It computes with integers, because a worker has the floating-point environment of its task.
class TaskSampler {
 public:
  struct Sample {
    std::uint64_t position = 0;
    TileId tile = 0;
    std::uint32_t task_count = 0;  ///< That the sample stands for.
    Duration duration{};           ///< Of all of those.
  };
  struct Accesses {
    std::uint64_t count = 0;
    std::uint64_t bytes = 0;
  };
  /// By the tile of the task, and the tile that it accesses.
  using Traffic = absl::flat_hash_map<std::pair<TileId, TileId>, Accesses>;

  TaskSampler(Clock& clock, std::uint32_t worker_count) : clock_(clock), workers_(worker_count) {}

  [[nodiscard]] Duration get_time() const { return clock_.get_time(); }
  /// Records a task that `worker_index` has run since `start_time`. Returns the distance to the next task to sample.
  std::uint32_t add_sample(std::size_t worker_index, const OperationPlan& plan, std::uint64_t position,
                           Duration start_time);

  void set_records_traffic(bool is_enabled) { records_traffic_.store(is_enabled, std::memory_order_relaxed); }
  /// Moves what has been recorded to the end of `samples`, and adds it to `traffic`.
  void take_samples(std::vector<Sample>& samples, Traffic& traffic);

 private:
  struct alignas(64) Worker {
    std::mutex mutex;
    std::vector<Sample> samples;
    Traffic traffic;
    // Only the worker uses these.
    Duration typical_duration = std::chrono::microseconds(10);  ///< A moving average that one long task raises.
    std::uint32_t stride = 1;
    std::uint64_t random_state = 1;
  };

  Clock& clock_;
  std::vector<Worker> workers_;
  std::atomic<bool> records_traffic_ = false;
};

}  // namespace reprise
