#include "dunmere/storm.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace bench::dunmere {
namespace {

constexpr double sea_fraction = 0.4;
constexpr double flooded_fraction = 0.3;
constexpr double hot_fraction = 0.02;

}  // namespace

Storm::Storm(const Options& options, const Grid& grid)
    : options_(options), grid_(grid), tiles_by_elevation_(grid.get_tile_count()) {
  std::iota(tiles_by_elevation_.begin(), tiles_by_elevation_.end(), 0);
  std::ranges::sort(tiles_by_elevation_, {},
                    [&](std::uint32_t tile) { return std::pair(grid.get_center(tile).x, grid.get_center(tile).y); });
}

TileStates Storm::get_states(std::uint64_t step) const {
  TileStates states(options_.tile_count, options_.has_storm ? TileState::dry : TileState::wet);
  if (!options_.has_storm) return states;
  const double progress = static_cast<double>(step) / static_cast<double>(options_.step_count);
  const auto count_tiles = [this](double fraction) { return std::lround(std::ceil(fraction * options_.tile_count)); };
  const double wet_fraction = sea_fraction + flooded_fraction * (1 - std::abs(2 * progress - 1));
  std::vector wet_tiles(tiles_by_elevation_.begin(), tiles_by_elevation_.begin() + count_tiles(wet_fraction));
  const auto hot_end = wet_tiles.begin() + count_tiles(hot_fraction);
  std::ranges::nth_element(wet_tiles, hot_end, {}, [&](std::uint32_t tile) {
    const double x = grid_.get_center(tile).x - sea_fraction / 2;
    const double y = grid_.get_center(tile).y - progress;
    return std::pair(x * x + y * y, tile);
  });
  for (auto tile = wet_tiles.begin(); tile != wet_tiles.end(); ++tile) {
    states[*tile] = tile < hot_end ? TileState::hot : TileState::wet;
  }
  return states;
}

std::vector<double> Storm::compute_tile_work_us(std::uint64_t first_step, double iteration_count) const {
  std::vector<double> wet_shares(options_.tile_count, options_.has_storm ? 0 : 1);
  std::vector<double> hot_shares(options_.tile_count);
  for (std::uint64_t step = first_step; options_.has_storm && step < options_.step_count; ++step) {
    const TileStates states = get_states(step);
    const double step_share = 1 / static_cast<double>(options_.step_count - first_step);
    for (std::uint32_t tile = 0; tile < options_.tile_count; ++tile) {
      if (states[tile] >= TileState::wet) wet_shares[tile] += step_share;
      if (states[tile] == TileState::hot) hot_shares[tile] += step_share;
    }
  }
  std::vector<double> work_us(options_.tile_count);
  for (std::uint32_t tile = 0; tile < options_.tile_count; ++tile) {
    for (std::uint32_t phase = 0; phase < phases::forcing; ++phase) {
      double weight = phase < phases::solver ? 1 : wet_shares[tile];
      if (phase >= phases::solver && phase < phases::timestep) {
        weight += hot_shares[tile] * (options_.storm_subcycle_count - 1);
        if (options_.is_implicit()) weight *= phase < phases::solver + 3 ? iteration_count : 0;
      }
      work_us[tile] += weight * get_task_us(phase, tile);
    }
  }
  return work_us;
}

}  // namespace bench::dunmere
