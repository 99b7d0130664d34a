#pragma once

#include <optional>

#include "placement/tile_map.hpp"

namespace reprise {

/// Divides the moves to a tile map into several migrations, in each of which no node sends or receives many tiles.
class StepwiseMigration {
 public:
  /// `step_count` is at least 1. The moves take about so many steps, or fewer if no node has that many.
  StepwiseMigration(const TileMap& source, const TileMap& target, std::size_t step_count);

  /// Returns the map after the next step from `current`, or nothing if that has the homes of `target`.
  [[nodiscard]] std::optional<TileMap> plan_step(TileMap current, const TileMap& target) const;

 private:
  std::size_t max_tile_count_ = 0;  ///< That a node sends, and that it receives, in one step.
};

}  // namespace reprise
