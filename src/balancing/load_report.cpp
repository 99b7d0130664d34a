#include "balancing/load_report.hpp"

namespace reprise {

void remove_tile_counts(LoadWindow& window, const std::function<bool(std::uint32_t)>& is_removed) {
  const auto is_tile_removed = [&](TileId tile) { return is_removed(get_tile_count(tile)); };
  for (NodeLoad& node : window.nodes) {
    for (const TileLoad& load : node.tiles) node.overhead_seconds += is_tile_removed(load.tile) ? load.seconds : 0;
    std::erase_if(node.tiles, [&](const TileLoad& load) { return is_tile_removed(load.tile); });
    std::erase_if(node.traffic, [&](const TileTraffic& traffic) {
      return is_tile_removed(traffic.tile) || is_tile_removed(traffic.other_tile);
    });
  }
}

}  // namespace reprise
