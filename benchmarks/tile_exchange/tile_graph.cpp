#include "tile_exchange/tile_graph.hpp"

#include <metis.h>

#include <algorithm>
#include <set>
#include <stdexcept>

#include "mesh/mesh_plan.hpp"

namespace reprise::tile_exchange {
namespace {

/// The flow of four layers of cells and the tracers of one, for each side of a cell on the border of two tiles.
constexpr std::size_t halo_bytes_per_side = 130;
constexpr idx_t wet_tile_weight = 4, dry_tile_weight = 1;

}  // namespace

std::vector<std::uint32_t> partition_tiles(const std::vector<Tile>& tiles, std::uint32_t count) {
  std::vector<idx_t> offsets{0};
  std::vector<idx_t> neighbors;
  std::vector<idx_t> weights;
  for (const Tile& tile : tiles) {
    for (const auto& [neighbor, bytes] : tile.halo_bytes) neighbors.push_back(static_cast<idx_t>(neighbor));
    offsets.push_back(static_cast<idx_t>(neighbors.size()));
    weights.push_back(tile.is_wet ? wet_tile_weight : dry_tile_weight);
  }
  std::vector<idx_t> homes(tiles.size());
  auto vertex_count = static_cast<idx_t>(tiles.size());
  auto part_count = static_cast<idx_t>(count);
  idx_t constraint_count = 1;
  idx_t cut = 0;
  if (count > 1 &&
      METIS_PartGraphKway(&vertex_count, &constraint_count, offsets.data(), neighbors.data(), weights.data(), nullptr,
                          nullptr, &part_count, nullptr, nullptr, nullptr, &cut, homes.data()) != METIS_OK)
    throw std::runtime_error("METIS_PartGraphKway failed");
  return {homes.begin(), homes.end()};
}

std::vector<Tile> create_lagoon_tiles(std::uint32_t refinement_level, std::size_t tile_count) {
  using namespace coastal::mesh;
  const MeshPlan plan(generate_lagoon(), {.refinement_level = refinement_level, .tile_count = tile_count});
  std::vector<Tile> tiles(tile_count);
  for (std::uint32_t index = 0; index < tile_count; ++index) {
    std::set<std::uint32_t> own_patches;
    // The tile's own patches come first.
    for (const auto& [patch, corners] : plan.list_geometry(index)) {
      if (patch.tile == index) {
        own_patches.insert(patch.index);
        tiles[index].is_wet |= std::ranges::any_of(corners, [](const auto& corner) { return corner.depth > 0; });
        continue;
      }
      const std::size_t side_count = std::ranges::count_if(
          patch.neighbors, [&](Neighbor neighbor) { return own_patches.contains(neighbor.triangle); });
      tiles[index].halo_bytes[patch.tile] += (side_count << plan.get_header().level) * halo_bytes_per_side;
      tiles[patch.tile].halo_bytes.try_emplace(index);
    }
  }
  return tiles;
}

NodeShare create_node_share(const std::vector<Tile>& tiles, const std::vector<std::uint32_t>& homes,
                            std::uint32_t node_index) {
  std::map<std::uint32_t, std::uint32_t> local_indices;
  for (std::uint32_t index = 0; index < tiles.size(); ++index) {
    if (homes[index] == node_index) local_indices.emplace(index, local_indices.size());
  }
  NodeShare share;
  for (const auto& [index, local_index] : local_indices) {
    NodeShare::LocalTile& tile = share.tiles.emplace_back(NodeShare::LocalTile{tiles[index].is_wet, {}, {}});
    for (const auto& [neighbor, bytes] : tiles[index].halo_bytes) {
      const std::uint32_t home = homes[neighbor];
      if (home == node_index) {
        tile.neighbors.push_back(local_indices.at(neighbor));
        continue;
      }
      share.peers[home].frame_bytes += bytes;
      if (std::ranges::count(tile.peers, home) != 0) continue;
      tile.peers.push_back(home);
      share.peers[home].border_tiles.push_back(local_index);
    }
  }
  return share;
}

}  // namespace reprise::tile_exchange
