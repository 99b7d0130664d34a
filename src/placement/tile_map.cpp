#include "placement/tile_map.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "reprise/error.hpp"

namespace reprise {

std::vector<std::uint32_t> TileMap::get_homes(std::uint32_t tile_count) const {
  if (const auto homes = assignments_.find(tile_count); homes != assignments_.end()) return homes->second;
  std::vector<std::uint32_t> homes(tile_count);
  for (std::uint32_t tile = 0; tile < tile_count; ++tile) homes[tile] = get_block_home(tile, tile_count, node_count_);
  return homes;
}

std::vector<IndexRange> TileMap::list_tiles(std::uint32_t node, std::uint32_t tile_count) const {
  std::vector<IndexRange> tiles;
  if (const auto homes = assignments_.find(tile_count); homes == assignments_.end()) {
    append_run(tiles, get_block_tiles(node, tile_count, node_count_));
  } else {
    for (std::uint32_t tile = 0; tile < tile_count; ++tile) {
      if (homes->second[tile] == node) append_run(tiles, {tile, tile + 1});
    }
  }
  return tiles;
}

void TileMap::set_homes(std::uint32_t tile_count, std::vector<std::uint32_t> homes) {
  if (homes.size() != tile_count || tile_count == 0) {
    throw Error(fmt::format("a tile map has {} homes for {} tiles", homes.size(), tile_count));
  }
  if (const std::uint32_t last_home = std::ranges::max(homes); last_home >= node_count_) {
    throw Error(fmt::format("a tile map for {} nodes has the home {}", node_count_, last_home));
  }
  assignments_[tile_count] = std::move(homes);
}

std::vector<TileMove> TileMap::list_moves(const TileMap& target) const {
  if (target.node_count_ != node_count_) {
    throw Error(fmt::format("a tile map for {} nodes cannot replace one for {}", target.node_count_, node_count_));
  }
  Assignments destinations = target.assignments_;
  for (const auto& [tile_count, homes] : assignments_) {
    if (!destinations.contains(tile_count)) destinations[tile_count] = target.get_homes(tile_count);
  }
  std::vector<TileMove> moves;
  for (const auto& [tile_count, homes] : destinations) {
    const std::vector<std::uint32_t> sources = get_homes(tile_count);
    for (std::uint32_t tile = 0; tile < tile_count; ++tile) {
      if (sources[tile] != homes[tile]) moves.push_back({tile, tile_count, sources[tile], homes[tile]});
    }
  }
  return moves;
}

void TileMap::apply_moves(std::span<const TileMove> moves) {
  for (const TileMove move : moves) {
    if (move.tile >= move.tile_count || get_home(move.tile, move.tile_count) != move.source ||
        move.destination >= node_count_ || move.destination == move.source) {
      throw Error(fmt::format("tile {} of {} cannot move from node {} to node {} in version {} of the tile map",
                              move.tile, move.tile_count, move.source, move.destination, version_));
    }
    if (!assignments_.contains(move.tile_count)) set_homes(move.tile_count, get_homes(move.tile_count));
    assignments_[move.tile_count][move.tile] = move.destination;
  }
  ++version_;
}

}  // namespace reprise
