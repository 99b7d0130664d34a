#pragma once

#include "balancing/balancer.hpp"
#include "balancing/node_selector.hpp"
#include "balancing/steal_policy.hpp"

namespace reprise {

/// Turns load windows into tile maps. The StealPolicy or a trial of the NodeSelector chooses the nodes, and the
/// Balancer divides the tiles among those. It runs on node 0, and reads no clock.
class PlacementPlanner {
 public:
  explicit PlacementPlanner(std::uint32_t node_count) : selector_(node_count) {}

  /// Returns the tile map that should replace `tile_map` now, if any.
  std::optional<TileMap> add_window(LoadWindow window, const TileMap& tile_map, const NodeSelector::Fields& fields);
  /// The last tile map has delayed the run by `seconds`.
  void record_migration(double seconds);

  [[nodiscard]] const Balancer& get_balancer() const { return *balancer_; }

 private:
  /// A restored tile map may have the selection of an earlier epoch.
  void adopt_selection(const TileMap& tile_map, const NodeSelector::Fields& fields);
  /// A tile count without an assignment has blocks on all nodes. This gives it the homes of the largest one that has.
  static std::optional<TileMap> place_new_tile_counts(const LoadWindow& window, const TileMap& tile_map);
  std::optional<TileMap> avoid_steal_time(const TileMap& tile_map, const NodeSelector::Fields& fields);

  NodeSelector selector_;
  StealPolicy steal_policy_;
  std::optional<Balancer> balancer_{std::in_place};  ///< Never empty. It knows only the selected nodes.
  bool has_planned_ = false;
  bool is_selection_migrating_ = false;  ///< The last tile map is not the balancer's.
  bool should_skip_window_ = false;      ///< It has a migration, and tasks of the replaced nodes.
};

}  // namespace reprise
