#pragma once

#include <optional>
#include <set>

#include "balancing/load_report.hpp"
#include "placement/tile_map.hpp"

namespace reprise {

/// Keeps the tiles on fewer nodes while the run mostly waits for reductions on a network of high latency. Each takes as
/// long as the slowest of its nodes, so it selects those with the shortest round trips and tasks. Each such change is a
/// trial, which is undone unless the run has become faster, or once it has lost half of that gain. It runs on node 0,
/// and reads no clock.
///
/// The Balancer sees only the selected nodes, numbered from 0.
class NodeSelector {
 public:
  /// The live fields.
  struct Fields {
    double bytes = 0;
    std::set<std::uint32_t> tile_counts;
  };

  static constexpr double min_kept_node_share = 0.375;
  /// Bounds the memory that a node needs for the tiles of others, and the time of the migration.
  static constexpr double max_field_bytes_per_worker = 128e6;

  explicit NodeSelector(std::uint32_t node_count);

  /// Returns a new tile map if the selection has changed, or if tiles with work are on other nodes. The Balancer must
  /// then start again.
  std::optional<TileMap> add_window(const LoadWindow& window, const TileMap& tile_map, const Fields& fields);

  [[nodiscard]] bool has_trial() const { return !trials_.empty(); }
  /// For another policy, while no trial is in effect.
  void set_selected_nodes(std::vector<std::uint32_t> nodes);
  [[nodiscard]] const std::vector<std::uint32_t>& get_selected_nodes() const { return selected_nodes_; }
  [[nodiscard]] LoadWindow restrict_window(LoadWindow window) const;
  [[nodiscard]] TileMap restrict_tile_map(const TileMap& tile_map) const;
  /// Applies `moves` of the restricted map to `tile_map`.
  [[nodiscard]] TileMap apply_moves(TileMap tile_map, std::vector<TileMove> moves) const;

 private:
  struct NodeTimes {
    double round_trip_seconds = 0;  ///< The sum over `round_trip_count` windows.
    double round_trip_count = 0;
    double task_seconds = 0;
    double task_count = 0;
  };
  /// Totals of consecutive windows.
  struct Period {
    double seconds = 0;
    double position_count = 0;
    double reduction_count = 0;
    double task_seconds = 0;
    double busy_seconds = 0;
    double worker_seconds = 0;  ///< Of the nodes with tasks.
    double node_seconds = 0;    ///< The same for one worker of each.
    std::map<std::uint32_t, double> task_seconds_by_tile_count{};
    std::vector<NodeTimes> nodes{};

    void add_window(const LoadWindow& window);
    /// The nodes that have measured round trips, the fastest first.
    [[nodiscard]] std::vector<std::uint32_t> rank_nodes() const;
    /// Those with a noticeable share of the work.
    [[nodiscard]] std::set<std::uint32_t> list_major_tile_counts() const;
  };
  /// What a trial has replaced.
  struct Trial {
    std::vector<std::uint32_t> selected_nodes;
    TileMap tile_map;
    double position_rate;
    double gain = 0;  ///< The first rate of the trial over `position_rate`. 0 until it has been measured.
  };

  std::optional<TileMap> end_period(const Period& period, const TileMap& tile_map, const Fields& fields);
  /// Returns the tile map from before the latest trial.
  TileMap undo_trial(bool should_delay_next_trial);
  [[nodiscard]] double get_period_seconds() const;
  /// Returns no nodes unless a trial is promising.
  [[nodiscard]] std::vector<std::uint32_t> choose_fewer_nodes(const Period& period, double field_bytes) const;
  /// Gives each selected node one block of consecutive tiles of each of `tile_counts` other than 1.
  [[nodiscard]] TileMap distribute_tiles(TileMap tile_map, const std::set<std::uint32_t>& tile_counts) const;
  [[nodiscard]] bool is_selected(std::uint32_t node) const;

  std::uint32_t node_count_;
  std::vector<std::uint32_t> selected_nodes_;
  Period period_;
  int skipped_window_count_;   ///< So many further windows belong to the set-up or to a migration.
  std::vector<Trial> trials_;  ///< Those in effect, the latest last.
  double seconds_ = 0;         ///< Of all windows.
  double next_trial_seconds_ = 0;
  double retry_delay_seconds_;
};

}  // namespace reprise
