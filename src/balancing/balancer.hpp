#pragma once

#include <set>

#include "balancing/load_model.hpp"
#include "balancing/migration_trigger.hpp"

namespace reprise {

/// The last two exist for comparisons only: each is slower than the first on some workload (journal/balancer.md).
enum class BalancingMethod : std::uint8_t { combined, diffusion, partition };

/// Decides from the measured windows which tiles move, and when. It runs on node 0, and reads no clock.
class Balancer {
 public:
  explicit Balancer(BalancingMethod method = BalancingMethod::combined) : method_(method) {}

  /// Returns the moves to make now. `tile_map` is in effect at the end of the window, and the live fields have
  /// `field_bytes` in total.
  std::vector<TileMove> add_window(const LoadWindow& window, const TileMap& tile_map, double field_bytes);
  /// Returns `tile_map` with a new partition of the measured tiles among `nodes`, which are ascending and need not be
  /// those of the windows. Returns nothing until the set-up has ended.
  [[nodiscard]] std::optional<TileMap> partition_tiles(TileMap tile_map, std::span<const std::uint32_t> nodes) const;
  /// The last moves have delayed the run by `seconds`.
  void record_migration(double seconds);

  /// Whether the set-up has ended.
  [[nodiscard]] bool has_model() const { return window_count_ > 1; }
  /// Whether the next window should measure the traffic between tiles.
  [[nodiscard]] bool needs_traffic() const { return window_count_ < 4 || window_count_ % 16 == 0; }
  /// The least duration of the next window that is of use.
  [[nodiscard]] double get_min_window_seconds() const;

 private:
  /// Adds `window` to merged_window_, and returns whether that has enough tasks for each tile.
  bool merge_window(const LoadWindow& window);
  /// Returns false for the windows of the set-up, whose tasks say nothing about the loop. They count as one.
  bool has_set_up_ended(const LoadWindow& window);
  [[nodiscard]] double get_noise_seconds(double wait_share) const;
  Assignment plan_assignment(const Assignment& current, double wait_share, bool is_initial_map);
  /// Whether the nodes wait for a network of high latency, and the run is in its first windows.
  [[nodiscard]] bool is_latency_bound_start(double wait_share) const;

  BalancingMethod method_;
  LoadModel model_;
  LoadWindow merged_window_;
  std::set<std::uint32_t> merged_tile_counts_;
  std::set<std::uint32_t> modelled_tile_counts_;
  std::uint64_t window_count_ = 0;
  int set_up_window_count_ = 0;
  double set_up_task_seconds_ = 0;
  std::size_t set_up_traffic_count_ = 0;  ///< The most pairs of tiles with traffic in one window.
  std::uint64_t next_partition_window_ = 0;
  std::uint64_t partition_interval_ = 16;
  FilteredValue utilization_;
  double phase_utilization_ = 0;
  MigrationTrigger trigger_;
};

}  // namespace reprise
