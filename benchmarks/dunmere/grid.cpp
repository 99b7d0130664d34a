#include "dunmere/grid.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>
#include <utility>

#include "common/task_model.hpp"

namespace bench::dunmere {
namespace {

constexpr std::uint32_t halo_cell_count = 32;
constexpr std::uint32_t transect_cell_count = 8;
constexpr std::uint64_t curve_side = 1 << 16;

/// Distance along the Hilbert curve that fills a square of `curve_side`.
std::uint64_t get_hilbert_distance(std::uint64_t x, std::uint64_t y) {
  std::uint64_t distance = 0;
  for (std::uint64_t half = curve_side / 2; half > 0; half /= 2) {
    const bool is_right = (x & half) != 0;
    const bool is_upper = (y & half) != 0;
    distance = 4 * distance + ((is_right ? 3 : 0) ^ (is_upper ? 1 : 0));
    if (!is_upper) std::tie(x, y) = is_right ? std::pair(~y, ~x) : std::pair(y, x);
  }
  return distance;
}

/// The tile number at each row-major grid position.
std::vector<std::uint32_t> number_tiles(std::uint32_t tile_count, std::uint32_t column_count,
                                        std::optional<std::uint64_t> seed) {
  const std::uint32_t row_count = (tile_count + column_count - 1) / column_count;
  std::vector<std::pair<std::uint64_t, std::uint32_t>> order;
  for (std::uint32_t position = 0; position < tile_count; ++position) {
    const std::uint64_t x = (2 * (position % column_count) + 1) * curve_side / (2 * column_count);
    const std::uint64_t y = (2 * (position / column_count) + 1) * curve_side / (2 * row_count);
    order.emplace_back(seed ? mix_bits(*seed, position) : get_hilbert_distance(x, y), position);
  }
  std::sort(order.begin(), order.end());
  std::vector<std::uint32_t> tiles(tile_count);
  for (std::uint32_t tile = 0; tile < tile_count; ++tile) tiles[order[tile].second] = tile;
  return tiles;
}

/// Up to `maximum_count` evenly spaced cells. Different values of `side` select different cells of a large tile.
Segment sample_tile(std::uint32_t tile, std::uint32_t cell_count, std::uint32_t maximum_count, std::uint32_t side) {
  const std::uint32_t count = std::min(cell_count, maximum_count);
  const std::uint32_t stride = cell_count / count;
  return {tile, side % stride, count, stride};
}

}  // namespace

Grid::Grid(std::uint32_t tile_count, std::uint32_t cell_count, std::optional<std::uint64_t> numbering_seed)
    : cell_count_(cell_count), halos_(tile_count), centers_(tile_count) {
  const auto column_count = static_cast<int>(std::ceil(std::sqrt(tile_count)));
  const std::vector<std::uint32_t> tiles = number_tiles(tile_count, column_count, numbering_seed);
  const auto position_count = static_cast<int>(tile_count);
  const int row_count = (position_count + column_count - 1) / column_count;
  for (int position = 0; position < position_count; ++position) {
    const int row = position / column_count;
    const int shift = row % 2;  // Odd rows lie half a tile to the right.
    centers_[tiles[position]] = {(position % column_count + 0.25 + 0.5 * shift) / column_count,
                                 (row + 0.5) / row_count};
    const std::array<std::pair<int, int>, 6> offsets{
        {{0, -1}, {0, 1}, {-1, shift - 1}, {-1, shift}, {1, shift - 1}, {1, shift}}};
    for (std::uint32_t side = 0; side < offsets.size(); ++side) {
      const int column = position % column_count + offsets[side].second;
      const int neighbor = (row + offsets[side].first) * column_count + column;
      if (column < 0 || column >= column_count || neighbor < 0 || neighbor >= position_count) continue;
      halos_[tiles[position]].push_back(sample_tile(tiles[neighbor], cell_count, halo_cell_count, side));
    }
    if (row == position_count / column_count / 2) {
      transect_.push_back(sample_tile(tiles[position], cell_count, transect_cell_count, offsets.size()));
    }
  }
}

Segments Grid::get_stripe(std::uint32_t stripe, std::uint32_t stripe_count) const {
  const std::uint64_t total_count = std::uint64_t{get_tile_count()} * cell_count_;
  const std::uint64_t end = total_count * (stripe + 1) / stripe_count;
  Segments segments;
  for (std::uint64_t index = total_count * stripe / stripe_count; index < end; index += segments.back().count) {
    const auto first = static_cast<std::uint32_t>(index % cell_count_);
    const auto count = static_cast<std::uint32_t>(std::min<std::uint64_t>(cell_count_ - first, end - index));
    segments.push_back({static_cast<std::uint32_t>(index / cell_count_), first, count, 1});
  }
  return segments;
}

std::vector<std::size_t> Grid::get_indices(const Segments& segments) const {
  std::vector<std::size_t> indices;
  for (const auto& [tile, first, count, stride] : segments) {
    for (std::size_t index = 0; index < count; ++index) {
      indices.push_back(std::size_t{tile} * cell_count_ + first + index * stride);
    }
  }
  return indices;
}

}  // namespace bench::dunmere
