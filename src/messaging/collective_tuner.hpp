#pragma once

#include <set>

#include "messaging/collectives.hpp"

namespace reprise {

/// Adapts the collectives to the program and to the machines, ever more rarely as the run goes on.
class CollectiveTuner {
 public:
  CollectiveTuner(NodeLayout layout, bool may_spin, const Registry& registry, const TileMap& tile_map,
                  Messenger& messenger, ExecutionState& execution, Collectives& collectives)
      : layout_(layout),
        may_spin_(may_spin),
        registry_(registry),
        tile_map_(tile_map),
        messenger_(messenger),
        execution_(execution),
        collectives_(collectives) {}

  /// Call it where the program waits anyway: it may block until every node has reached `mark`.
  void tune_if_due(StreamMark mark) {
    if (collectives_.get_call_count() >= next_call_count_) tune_collectives(mark);
  }
  /// Call it before each reduction of the AllReducer, which is at `position`. Adapts the patterns to the nodes that
  /// have tiles, and returns whether those have all values of `futures`.
  bool may_omit_empty_nodes(std::span<detail::FutureHeader* const> futures, std::uint64_t position);

 private:
  /// The adaptation happens at this count of collectives, and again whenever the count has grown by this factor.
  static constexpr std::uint64_t growth_factor = 16;

  /// Fits the tree to the nodes that have exchanged data since the last time, and chooses the ReductionPattern.
  void tune_collectives(StreamMark mark);
  void find_empty_nodes();

  NodeLayout layout_;
  bool may_spin_;
  const Registry& registry_;
  const TileMap& tile_map_;
  Messenger& messenger_;
  ExecutionState& execution_;
  Collectives& collectives_;
  std::uint64_t next_call_count_ = growth_factor;
  MachineTraits traits_;
  /// The version of the tile map and the count of created fields, which have not changed since `placement_position_`.
  std::optional<std::pair<std::uint64_t, std::uint64_t>> placement_version_;
  std::uint64_t placement_position_ = 0;
  std::set<std::uint64_t> tile_counts_;  ///< Of the fields that were live at `placement_position_`.
};

}  // namespace reprise
