#pragma once

#include "balancing/placement_history.hpp"
#include "balancing/placement_planner.hpp"
#include "engine/load_monitor.hpp"
#include "engine/migrator.hpp"

namespace reprise {

/// Node 0's cycle of automatic placement: it requests a window, passes it to the PlacementPlanner and proposes the
/// moves.
class PlacementController {
 public:
  PlacementController(Stream& stream, LoadMonitor& monitor, Migrator& migrator);

  void on_tick(Duration now);
  /// Saves the history. No other call follows.
  void close();

 private:
  void save_history();
  void begin_window(Duration now);
  void end_window(Duration now);
  void handle_window(LoadWindow& window, Duration now);
  void record_migration(const MigrationRecord& record);

  Stream& stream_;
  LoadMonitor& monitor_;
  Migrator& migrator_;
  PlacementPlanner planner_{stream_.layout.node_count};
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
