#include "baselines/static_placement.hpp"

#include <algorithm>
#include <numeric>

namespace bench::dunmere {
namespace {

/// Consecutive blocks whose largest work is as small as possible.
Homes place_in_weighted_blocks(const std::vector<double>& work, std::uint32_t node_count) {
  const auto fill_nodes = [&](double capacity) {
    Homes homes;
    std::uint32_t node = 0;
    double load = 0;
    for (const double tile_work : work) {
      load += tile_work;
      if (load > capacity) {
        ++node;
        load = tile_work;
      }
      homes.push_back(node);
    }
    return homes;
  };
  double low = std::ranges::max(work);
  double high = std::accumulate(work.begin(), work.end(), 0.0);
  if (high == 0) return place_in_blocks(work.size(), node_count);
  while (high > 1.0001 * low) {
    const double middle = (low + high) / 2;
    (fill_nodes(middle).back() < node_count ? high : low) = middle;
  }
  return fill_nodes(high);
}

}  // namespace

Homes place_in_blocks(std::size_t tile_count, std::uint32_t node_count) {
  Homes homes(tile_count);
  for (std::size_t tile = 0; tile < tile_count; ++tile) homes[tile] = tile * node_count / tile_count;
  return homes;
}

Homes place_grid(const Options& options, const Storm& storm, std::uint32_t node_count) {
  constexpr double mean_implicit_iteration_count = 7.5;
  if (options.static_placement == "weighted") {
    return place_in_weighted_blocks(storm.compute_tile_work_us(0, mean_implicit_iteration_count), node_count);
  }
  Homes homes = place_in_blocks(options.tile_count, node_count);
  if (options.static_placement == "cyclic") {
    for (std::uint32_t tile = 0; tile < options.tile_count; ++tile) homes[tile] = tile % node_count;
  }
  return homes;
}

std::vector<std::uint32_t> list_tiles(const Homes& homes, std::uint32_t node) {
  std::vector<std::uint32_t> tiles;
  for (std::uint32_t tile = 0; tile < homes.size(); ++tile) {
    if (homes[tile] == node) tiles.push_back(tile);
  }
  return tiles;
}

}  // namespace bench::dunmere
