#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/task_model.hpp"
#include "workloads/step_loop.hpp"

namespace bench {

using RingField = reprise::Field<std::uint64_t>;

/// The tiles that one stencil task reads. It writes `center` of another field.
struct Neighborhood {
  reprise::Subset left, center, right;
};

/// The tasks of one loop over tiles.
struct Sweep {
  std::vector<Neighborhood> points;
  reprise::SubsetList left, center, right;  ///< Only for index launches.
};

/// Tiles of 64 bytes in a ring, and stencil tasks on them.
class Ring {
 public:
  /// The partition starts with `empty_tile_count` empty tiles that belong to no sweep.
  Ring(reprise::Runtime& runtime, const WorkloadOptions& options, std::size_t empty_tile_count = 0);

  [[nodiscard]] const reprise::Partition& get_partition() const { return partition_; }
  [[nodiscard]] const Sweep& get_full_sweep() const { return full_sweep_; }
  RingField create_field(std::string_view name) { return runtime_.create_field<std::uint64_t>(name, partition_); }
  Sweep create_sweep(const std::vector<Neighborhood>& points);
  void destroy_sweep(const Sweep& sweep);

  /// Returns the number of tasks. The tile in each task's key is its index in `sweep`.
  std::uint64_t launch_sweep(const Sweep& sweep, RingField input, RingField output, TaskKey key,
                             reprise::CallSite site = reprise::CallSite::get_current());
  /// One sweep for each phase, alternating between the two fields. Returns the number of tasks.
  std::uint64_t launch_phases(const Sweep& sweep, std::span<const RingField, 2> fields, std::uint64_t step);

 private:
  reprise::Runtime& runtime_;
  WorkloadOptions options_;
  reprise::Partition partition_;
  Sweep full_sweep_;
};

}  // namespace bench
