#include "workloads/ring.hpp"

#include "common/stencil_kernel.hpp"

namespace bench {
namespace {

using reprise::Read;
using reprise::Write;

void update_stencil(Read<std::uint64_t> left, Read<std::uint64_t> center, Read<std::uint64_t> right,
                    Write<std::uint64_t> output, reprise::PointIndex point, TaskKey key) {
  compute_stencil(left.data(), center.data(), right.data(), output.data(), key, point.value);
}

}  // namespace

Ring::Ring(reprise::Runtime& runtime, const WorkloadOptions& options, std::size_t empty_tile_count)
    : runtime_(runtime), options_(options) {
  const std::size_t tile_count = options.tile_count;
  std::vector<std::size_t> tile_sizes(empty_tile_count, 0);
  tile_sizes.insert(tile_sizes.end(), tile_count, stencil_tile_size);
  partition_ = runtime.create_partition(tile_sizes);
  const auto get_tile = [&](std::size_t tile) { return partition_[empty_tile_count + tile % tile_count]; };
  std::vector<Neighborhood> points;
  for (std::size_t tile = 0; tile < tile_count; ++tile) {
    points.push_back({get_tile(tile + tile_count - 1), get_tile(tile), get_tile(tile + 1)});
  }
  full_sweep_ = create_sweep(points);
}

Sweep Ring::create_sweep(const std::vector<Neighborhood>& points) {
  const auto create_list = [&](reprise::Subset Neighborhood::*member) {
    if (!options_.is_index_launch) return reprise::SubsetList{};
    std::vector<reprise::Subset> subsets;
    subsets.reserve(points.size());
    for (const Neighborhood& point : points) subsets.push_back(point.*member);
    return runtime_.create_subset_list(subsets);
  };
  return {points, create_list(&Neighborhood::left), create_list(&Neighborhood::center),
          create_list(&Neighborhood::right)};
}

void Ring::destroy_sweep(const Sweep& sweep) {
  if (!options_.is_index_launch) return;
  for (const reprise::SubsetList& list : {sweep.right, sweep.center, sweep.left}) runtime_.destroy(list);
}

std::uint64_t Ring::launch_sweep(const Sweep& sweep, RingField input, RingField output, TaskKey key,
                                 reprise::CallSite site) {
  reprise::Runtime& runtime = runtime_;
  if (options_.is_index_launch) {
    runtime.launch_index<update_stencil>({sweep.points.size(), site}, input[sweep.left], input[sweep.center],
                                         input[sweep.right], output[sweep.center], reprise::point_index, key);
  } else {
    for (const auto& [left, center, right] : sweep.points) {
      runtime.launch<update_stencil>({input[left], site}, input[center], input[right], output[center],
                                     reprise::point_index, key);
      ++key.tile;
    }
  }
  return sweep.points.size();
}

std::uint64_t Ring::launch_phases(const Sweep& sweep, std::span<const RingField, 2> fields, std::uint64_t step) {
  const std::uint64_t salt = get_step_salt(options_, step);
  for (std::uint32_t phase = 0; phase < options_.phase_count; ++phase) {
    const std::uint64_t parity = (step * options_.phase_count + phase) % 2;
    launch_sweep(sweep, fields[parity], fields[1 - parity], {0, phase, salt});
  }
  return options_.phase_count * sweep.points.size();
}

}  // namespace bench
