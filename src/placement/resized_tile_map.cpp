#include "placement/resized_tile_map.hpp"

#include <algorithm>
#include <numeric>

namespace reprise {
namespace {

/// Gives an equal run of the tiles with a home of `node_count` or more to each of the other nodes. Those with the
/// nearest tile indices come first, since they are the likeliest neighbours. Nodes without tiles may be slow, and come
/// last.
void empty_removed_nodes(std::vector<std::uint32_t>& homes, std::uint32_t node_count) {
  std::vector<std::size_t> moved_tiles;
  for (std::size_t tile = 0; tile < homes.size(); ++tile) {
    if (homes[tile] >= node_count) moved_tiles.push_back(tile);
  }
  if (moved_tiles.empty()) return;
  const std::size_t median_tile = moved_tiles[moved_tiles.size() / 2];
  std::vector<std::size_t> distances(node_count, homes.size());
  for (std::size_t tile = 0; tile < homes.size(); ++tile) {
    if (homes[tile] >= node_count) continue;
    distances[homes[tile]] =
        std::min(distances[homes[tile]], std::max(tile, median_tile) - std::min(tile, median_tile));
  }
  std::vector<std::uint32_t> nodes(node_count);
  std::iota(nodes.begin(), nodes.end(), 0);
  std::ranges::stable_sort(nodes, {}, [&](std::uint32_t node) { return distances[node]; });
  const auto destination_count = static_cast<std::uint32_t>(std::min(nodes.size(), moved_tiles.size()));
  for (std::size_t index = 0; index < moved_tiles.size(); ++index)
    homes[moved_tiles[index]] = nodes[get_block_home(index, moved_tiles.size(), destination_count)];
}

/// Each of the first `old_node_count` nodes gives its last tiles to the added nodes, in proportion to its tile count.
void fill_added_nodes(std::vector<std::uint32_t>& homes, std::uint32_t old_node_count, std::uint32_t node_count) {
  const std::uint32_t added_count = node_count - old_node_count;
  std::vector<std::size_t> quotas(old_node_count);
  for (const std::uint32_t home : homes) ++quotas[home];
  for (std::size_t& quota : quotas) quota = quota < 2 ? 0 : (quota * added_count + node_count - 1) / node_count;
  const std::size_t target_count = homes.size() * added_count / node_count;
  std::size_t moved_count = 0;
  for (auto home = homes.rbegin(); home != homes.rend() && moved_count < target_count; ++home) {
    if (quotas[*home] == 0) continue;
    --quotas[*home];
    *home = node_count - 1 - get_block_home(moved_count++, target_count, added_count);
  }
}

}  // namespace

TileMap resize_tile_map(const TileMap& tile_map, std::uint32_t node_count) {
  const std::uint32_t old_node_count = tile_map.get_node_count();
  if (4 * std::min(node_count, old_node_count) < 3 * std::max(node_count, old_node_count)) return TileMap(node_count);
  TileMap result(node_count, tile_map.get_version());
  for (auto [tile_count, homes] : tile_map.get_assignments()) {
    node_count > old_node_count ? fill_added_nodes(homes, old_node_count, node_count)
                                : empty_removed_nodes(homes, node_count);
    result.set_homes(tile_count, std::move(homes));
  }
  return result;
}

}  // namespace reprise
