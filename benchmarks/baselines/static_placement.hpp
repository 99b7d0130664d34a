#pragma once

#include <cstdint>
#include <vector>

#include "dunmere/storm.hpp"

namespace bench::dunmere {

/// The node of each tile.
using Homes = std::vector<std::uint32_t>;

/// Consecutive blocks of equal tile counts.
Homes place_in_blocks(std::size_t tile_count, std::uint32_t node_count);
/// The homes of the grid's tiles under `options.static_placement`.
Homes place_grid(const Options& options, const Storm& storm, std::uint32_t node_count);
/// Ascending.
std::vector<std::uint32_t> list_tiles(const Homes& homes, std::uint32_t node);

}  // namespace bench::dunmere
