// The tiles of coastal's lagoon, and the share of one node.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace reprise::tile_exchange {

struct Tile {
  bool is_wet = false;
  std::map<std::uint32_t, std::size_t> halo_bytes;  ///< Of one step, by the neighbouring tile.
};

std::vector<Tile> create_lagoon_tiles(std::uint32_t refinement_level, std::size_t tile_count);

struct NodeShare {
  struct LocalTile {
    bool is_wet = false;
    std::vector<std::uint32_t> neighbors;  ///< Indices into `tiles`.
    std::vector<std::uint32_t> peers;      ///< The homes of its other neighbours.
  };
  struct Peer {
    std::vector<std::uint32_t> border_tiles;
    std::size_t frame_bytes = 0;
  };

  std::vector<LocalTile> tiles;
  std::map<std::uint32_t, Peer> peers;
};

/// Returns the part of each tile, which is the same on every node.
std::vector<std::uint32_t> partition_tiles(const std::vector<Tile>& tiles, std::uint32_t count);
/// `homes` has the node of each tile.
NodeShare create_node_share(const std::vector<Tile>& tiles, const std::vector<std::uint32_t>& homes,
                            std::uint32_t node_index);

}  // namespace reprise::tile_exchange
