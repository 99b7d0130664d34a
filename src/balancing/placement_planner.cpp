#include "balancing/placement_planner.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "data/registry.hpp"

namespace reprise {
namespace {

/// A program may have a new point count in each launch, and each needs a migration.
constexpr std::size_t max_placed_tile_count_kinds = 16;
/// A tile map lists the homes of a larger tile count only if that has fields, or tasks on this share of its tiles.
constexpr std::uint32_t max_sparse_tile_count = 1 << 16;
constexpr double min_used_tile_share = 1.0 / 16;

/// A placement hint may name millions of tiles for one task.
void remove_sparse_tile_counts(LoadWindow& window, const std::set<std::uint32_t>& field_tile_counts) {
  std::map<std::uint32_t, double> load_counts;
  for (const NodeLoad& node : window.nodes) {
    for (const TileLoad& load : node.tiles) {
      if (get_tile_count(load.tile) > max_sparse_tile_count) ++load_counts[get_tile_count(load.tile)];
    }
  }
  std::erase_if(load_counts, [&](const auto& entry) {
    return field_tile_counts.contains(entry.first) || entry.second >= min_used_tile_share * entry.first;
  });
  if (!load_counts.empty())
    remove_tile_counts(window, [&](std::uint32_t tile_count) { return load_counts.contains(tile_count); });
}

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
  remove_sparse_tile_counts(window, fields.tile_counts);
  steal_policy_.add_window(window, selector_.get_selected_nodes(), !has_planned_ && !balancer_->has_model());
  prefers_trials_ |= window.nodes[0].worker_count == 1 && static_cast<double>(window.critical_reduction_count) >
                                                              NodeSelector::min_reduction_rate * window.elapsed_seconds;
  if (!has_planned_ && is_steal_policy_active()) adopt_selection(tile_map, fields);
  std::optional<TileMap> target = selector_.add_window(window, tile_map, fields, !is_steal_policy_active());
  if (target) {
    balancer_.emplace();
    has_planned_ = is_selection_migrating_ = true;
    return target;
  }
  if (is_avoiding_steal_) target = place_new_tile_counts(window, tile_map);
  std::vector<TileMove> moves = balancer_->add_window(selector_.restrict_window(std::move(window)),
                                                      selector_.restrict_tile_map(tile_map), fields.bytes);
  if (!target && !selector_.has_trial()) target = avoid_steal_time(tile_map, fields);
  is_selection_migrating_ = should_skip_window_ = target.has_value();
  if (target) {
    steal_policy_.reset_losses();
  } else if (!moves.empty() && (steal_policy_.is_calibrated() || !is_steal_policy_active())) {
    target = selector_.apply_moves(tile_map, std::move(moves));
  }
  has_planned_ |= target.has_value();
  return target;
}

std::optional<TileMap> PlacementPlanner::remove_slow_node(std::uint32_t node, const TileMap& tile_map,
                                                          const std::set<std::uint32_t>& tile_counts) {
  std::optional<TileMap> target = selector_.remove_slow_node(node, tile_map, tile_counts);
  if (!target) return std::nullopt;
  steal_policy_.distrust_node(node);
  balancer_.emplace();
  has_planned_ = is_selection_migrating_ = true;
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
  has_planned_ = is_avoiding_steal_ = true;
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
  if (!is_steal_policy_active()) return std::nullopt;
  auto nodes = steal_policy_.choose_other_count(old_nodes, fields.bytes, tile_map.get_version() == 0);
  if (std::optional<TileMap> target = nodes ? balancer_->partition_tiles(tile_map, *nodes) : std::nullopt) {
    selector_.set_selected_nodes(*nodes);
    balancer_.emplace();
    is_avoiding_steal_ = nodes->size() < tile_map.get_node_count();
    // The tiles of which the Balancer has seen no task.
    return replace_homes(*std::move(target), fields.tile_counts, [&](std::uint32_t home) {
      return std::ranges::binary_search(*nodes, home) ? home : (*nodes)[home % nodes->size()];
    });
  }
  nodes = steal_policy_.choose_replacements(old_nodes, fields.bytes);
  if (!nodes) return std::nullopt;
  is_avoiding_steal_ = true;
  selector_.set_selected_nodes(*nodes);
  return replace_homes(tile_map, fields.tile_counts, [&](std::uint32_t home) {
    const auto node = std::ranges::find(old_nodes, home);
    return node != old_nodes.end() ? (*nodes)[node - old_nodes.begin()] : home;
  });
}

}  // namespace reprise
