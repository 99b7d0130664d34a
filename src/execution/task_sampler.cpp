#include "execution/task_sampler.hpp"

#include <algorithm>

namespace reprise {
namespace {

/// A sample costs about 0.1 us.
constexpr Duration sample_interval = std::chrono::microseconds(60);
/// For each worker, between two calls of take_samples.
constexpr std::size_t max_entry_count = std::size_t{1} << 16;
/// An access to more tiles than this is remote under any placement.
constexpr std::size_t max_slice_count = 64;

}  // namespace

std::uint32_t TaskSampler::add_sample(std::size_t worker_index, const OperationPlan& plan, std::uint64_t position,
                                      Duration start_time) {
  const Duration duration = get_time() - start_time;
  const TileId tile = get_tile_id(plan.placement.tile, plan.placement.tile_count);
  Worker& worker = workers_[worker_index];
  const std::scoped_lock lock(worker.mutex);
  if (worker.samples.size() < max_entry_count) {
    worker.samples.push_back({position, tile, worker.stride, duration * worker.stride});
  }
  if (records_traffic_.load(std::memory_order_relaxed) && worker.traffic.size() < max_entry_count) {
    for (std::size_t index = 0; index < plan.access_count; ++index) {
      const AccessPlan* access = &plan.get_access_plan(index);
      if (access->slices.size() > max_slice_count) continue;
      for (const TileSlice& slice : access->slices) {
        const TileId other_tile = get_tile_id(slice.tile->index, access->field->tile_count);
        if (other_tile == tile) continue;
        Accesses& accesses = worker.traffic[{tile, other_tile}];
        accesses.count += worker.stride;
        accesses.bytes += worker.stride * slice.byte_count;
      }
    }
  }
  // The first task of a wavefront takes the time of all. Sampling few such tasks would make the loads mostly noise.
  const Duration bounded_duration = std::min(duration, 16 * sample_interval);
  worker.typical_duration =
      std::max(worker.typical_duration + (bounded_duration - worker.typical_duration) / 64, bounded_duration / 2);
  worker.stride = std::max<std::int64_t>(1, sample_interval / std::max(worker.typical_duration, Duration(30)));
  // Random distances, so that the samples do not follow a period of the stream.
  worker.random_state = detail::mix_hash(worker.random_state, position);
  return 1 + (worker.random_state >> 32) % (2 * worker.stride - 1);
}

void TaskSampler::take_samples(std::vector<Sample>& samples, Traffic& traffic) {
  for (Worker& worker : workers_) {
    const std::scoped_lock lock(worker.mutex);
    samples.insert(samples.end(), worker.samples.begin(), worker.samples.end());
    worker.samples.clear();
    for (const auto& [tiles, accesses] : worker.traffic) {
      Accesses& total = traffic[tiles];
      total.count += accesses.count;
      total.bytes += accesses.bytes;
    }
    worker.traffic.clear();
  }
}

}  // namespace reprise
