#include "balancing/placement_planner.hpp"

#include <algorithm>
#include <utility>

#include "data/registry.hpp"
#include "platform/experiment.hpp"

namespace reprise {
namespace {

/// A program may have a new point count in each launch, and each needs a migration.
constexpr std::size_t max_placed_tile_count_kinds = 16;

/// Replaces each home of the tiles of `tile_counts` and of all assignments, other than that of a one-tile partition.
template <class GetHome>
TileMap replace_homes(TileMap tile_map, std::set<std::uint32_t> tile_counts, const GetHome& get_home) {
  for (const auto& [tile_count, homes] : tile_map.get_assignments()) tile_counts.insert(tile_count);
  for (const std::uint32_t tile_count : tile_counts) {
    if (tile_count <= 1) continue;
    std::vector<std::uint32_t> homes = tile_map.get_homes(tile_count);
    std::ranges::transform(homes, homes.begin(), get_home);
    tile_map.set_homes(tile_count, std::move(homes));
  }
  return tile_map;
}

}  // namespace

std::optional<TileMap> PlacementPlanner::add_window(LoadWindow window, const TileMap& tile_map,
                                                    const NodeSelector::Fields& fields) {
  if (std::exchange(should_skip_window_, false)) return std::nullopt;
  steal_policy_.add_window(window, selector_.get_selected_nodes(), !has_planned_ && !balancer_->has_model());
  if (!has_planned_ && steal_policy_.has_uneven_steal()) adopt_selection(tile_map, fields);
  const bool uses_all_nodes = selector_.get_selected_nodes().size() == tile_map.get_node_count();
  if (selector_.has_trial() || (uses_all_nodes && !steal_policy_.has_uneven_steal())) {
    if (std::optional<TileMap> target = selector_.add_window(window, tile_map, fields)) {
      balancer_.emplace();
      has_planned_ = is_selection_migrating_ = true;
      return target;
    }
  }
  std::optional<TileMap> target =
      uses_all_nodes || selector_.has_trial() ? std::nullopt : place_new_tile_counts(window, tile_map);
  std::vector<TileMove> moves = balancer_->add_window(selector_.restrict_window(std::move(window)),
                                                      selector_.restrict_tile_map(tile_map), fields.bytes);
  if (!target && !selector_.has_trial()) target = avoid_steal_time(tile_map, fields);
  is_selection_migrating_ = should_skip_window_ = target.has_value();
  if (target) {
    steal_policy_.reset_losses();
  } else if (!moves.empty() && (steal_policy_.is_calibrated() || !steal_policy_.has_uneven_steal())) {
    target = selector_.apply_moves(tile_map, std::move(moves));
  }
  has_planned_ |= target.has_value();
  return target;
}

void PlacementPlanner::record_migration(double seconds) {
  if (!is_selection_migrating_) balancer_->record_migration(seconds);
}

void PlacementPlanner::adopt_selection(const TileMap& tile_map, const NodeSelector::Fields& fields) {
  if (tile_map.get_version() == 0) return;
  std::set<std::uint32_t> nodes;
  for (const std::uint32_t tile_count : fields.tile_counts) {
    if (tile_count <= 1) continue;
    const std::vector<std::uint32_t> homes = tile_map.get_homes(tile_count);
    nodes.insert(homes.begin(), homes.end());
  }
  if (nodes.empty() || nodes.size() == selector_.get_selected_nodes().size()) return;
  selector_.set_selected_nodes({nodes.begin(), nodes.end()});
  balancer_.emplace();
  has_planned_ = true;
}

std::optional<TileMap> PlacementPlanner::place_new_tile_counts(const LoadWindow& window, const TileMap& tile_map) {
  TileMap target = tile_map;
  const TileMap::Assignments& assignments = target.get_assignments();
  if (assignments.empty()) return std::nullopt;
  const std::vector<std::uint32_t> reference_homes = assignments.rbegin()->second;
  for (const NodeLoad& node : window.nodes) {
    for (const TileLoad& load : node.tiles) {
      const std::uint32_t tile_count = get_tile_count(load.tile);
      if (tile_count == 1 || tile_count > max_tile_count || assignments.contains(tile_count) ||
          assignments.size() >= max_placed_tile_count_kinds)
        continue;
      std::vector<std::uint32_t> homes(tile_count);
      for (std::size_t tile = 0; tile < tile_count; ++tile)
        homes[tile] = reference_homes[tile * reference_homes.size() / tile_count];
      target.set_homes(tile_count, std::move(homes));
    }
  }
  if (tile_map.list_moves(target).empty()) return std::nullopt;
  return target;
}

std::optional<TileMap> PlacementPlanner::avoid_steal_time(const TileMap& tile_map, const NodeSelector::Fields& fields) {
  const std::vector<std::uint32_t> old_nodes = selector_.get_selected_nodes();
  if (old_nodes.size() == tile_map.get_node_count() && !steal_policy_.has_uneven_steal()) return std::nullopt;
  auto nodes = steal_policy_.choose_other_count(old_nodes, fields.bytes, tile_map.get_version() == 0);
  if (std::optional<TileMap> target = nodes ? balancer_->partition_tiles(tile_map, *nodes) : std::nullopt) {
    experiment::note("select", nodes->size());
    selector_.set_selected_nodes(*nodes);
    balancer_.emplace();
    // The tiles of which the Balancer has seen no task.
    return replace_homes(*std::move(target), fields.tile_counts, [&](std::uint32_t home) {
      return std::ranges::binary_search(*nodes, home) ? home : (*nodes)[home % nodes->size()];
    });
  }
  nodes = steal_policy_.choose_replacements(old_nodes, fields.bytes);
  if (!nodes) return std::nullopt;
  experiment::note("swap",
                   std::ranges::count_if(*nodes, [&](auto n) { return std::ranges::count(old_nodes, n) == 0; }));
  selector_.set_selected_nodes(*nodes);
  return replace_homes(tile_map, fields.tile_counts, [&](std::uint32_t home) {
    const auto node = std::ranges::find(old_nodes, home);
    return node != old_nodes.end() ? (*nodes)[node - old_nodes.begin()] : home;
  });
}

}  // namespace reprise
