#pragma once

#include <cstdint>
#include <vector>

#include "workloads/step_loop.hpp"

namespace bench {

/// Options of the workloads on a ring of tiles. Each workload offers only those that it uses.
struct RingOptions : WorkloadOptions {
  bool is_remote_only = false;
  std::vector<std::uint64_t> intervals{7, 11};
  std::uint32_t level_count = 3;
  std::uint64_t change_interval = 5;
  std::uint64_t period = 1000;
  std::uint32_t subcycle_count = 10;
};

// Each runs one workload and prints its summary line.

void run_stencil(const RingOptions& options);
void run_intervals(const RingOptions& options);
void run_rotation(const RingOptions& options);
void run_wetting(const RingOptions& options);
void run_changed_call(const RingOptions& options);
void run_hot_tiles(const RingOptions& options);
void run_period(const RingOptions& options);
void run_random(const RingOptions& options);
void run_temporaries(const RingOptions& options);
void run_convergence(const RingOptions& options);
void run_scatter(const RingOptions& options);

}  // namespace bench
