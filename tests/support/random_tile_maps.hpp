#pragma once

#include <random>

#include "stream/node_context.hpp"

namespace reprise::testing {

/// A value for NodeContext::choose_tile_map. At one in `mean_interval` calls, it changes the homes for some of
/// `tile_counts`: it moves one tile, empties a node, puts all tiles on one node, restores the blocks or shuffles them.
inline auto create_random_placement(std::uint64_t seed, std::vector<std::uint32_t> tile_counts,
                                    std::uint64_t mean_interval) {
  return [=, random = std::mt19937_64(seed)](TileMap map) mutable -> std::optional<TileMap> {
    if (random() % mean_interval != 0) return std::nullopt;
    const auto draw_node = [&] { return static_cast<std::uint32_t>(random() % map.get_node_count()); };
    do {
      const std::uint32_t tile_count = tile_counts[random() % tile_counts.size()];
      std::vector<std::uint32_t> homes = map.get_homes(tile_count);
      const std::uint32_t node = draw_node();
      const std::uint64_t choice = random() % 8;
      if (choice == 0) std::ranges::replace(homes, node, draw_node());
      if (choice == 1) std::ranges::fill(homes, node);
      if (choice == 2) homes = TileMap(map.get_node_count()).get_homes(tile_count);
      if (choice == 3) std::ranges::generate(homes, draw_node);
      if (choice > 3) homes[random() % tile_count] = node;
      map.set_homes(tile_count, std::move(homes));
    } while (random() % 3 == 0);
    return map;
  };
}

}  // namespace reprise::testing
