#pragma once

#include "balancing/placement_history.hpp"
#include "balancing/placement_planner.hpp"
#include "engine/load_monitor.hpp"
#include "engine/migrator.hpp"
#include "placement/stepwise_migration.hpp"

namespace reprise {

/// Node 0's cycle of automatic placement: it requests a window, passes it to the PlacementPlanner and proposes the
/// moves.
class PlacementController {
 public:
  /// The balancing begins once the tiles have moved to the homes of `start_map`.
  PlacementController(Stream& stream, LoadMonitor& monitor, Migrator& migrator, TileMap start_map);

  void on_tick(Duration now);
  /// Saves the history. No other call follows.
  void close();

 private:
  void save_history();
  void move_to_start_map(Duration now);
  void empty_slow_node(const SlowdownNotice& notice);
  void begin_window(Duration now);
  void end_window(Duration now);
  void handle_window(LoadWindow& window, Duration now);
  void record_migration(const MigrationRecord& record);

  Stream& stream_;
  LoadMonitor& monitor_;
  Migrator& migrator_;
  PlacementPlanner planner_{stream_.layout.node_count};
  TileMap start_map_;
  std::optional<StepwiseMigration> start_migration_;
  /// When the step in progress was proposed, or else when the next is due: after as long a pause as the last one took.
  Duration step_time_ = Duration::min();
  /// That of Stream::tile_map when it had the homes of the start map. Empty until then.
  std::optional<std::uint64_t> start_version_;
  PlacementHistory history_;
  Duration start_time_ = stream_.context.clock->get_time();
  Duration next_save_time_ = start_time_ + std::chrono::seconds(1);
  Duration planning_duration_{};       ///< A moving average.
  Duration useful_window_duration_{};  ///< The least that the balancer asks for.

  Duration window_start_time_{};
  std::uint64_t window_position_ = 0;
  /// The extent of the window that the nodes are reporting.
  std::optional<LoadWindow> requested_window_;
};

}  // namespace reprise
