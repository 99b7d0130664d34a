#pragma once

#include "placement/tile_map.hpp"

namespace reprise {

/// Adapts `tile_map` to `node_count`. Only the tiles of the removed nodes move, or an even share for each added node.
/// Returns consecutive blocks if more than a quarter of the nodes are removed or added.
TileMap resize_tile_map(const TileMap& tile_map, std::uint32_t node_count);

}  // namespace reprise
