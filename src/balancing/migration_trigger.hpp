#pragma once

#include <cstdint>

namespace reprise {

/// The share of a relief of the busiest node that shortens the run. If even that node waits for messages most of the
/// time, those waits hide its load.
double get_exposed_share(double busiest_seconds, double elapsed_seconds);

/// Decides when a planned assignment is worth its migration: once the time that it would have saved equals the cost.
class MigrationTrigger {
 public:
  /// Times are seconds for each stream position.
  struct Plan {
    double elapsed_seconds = 0;
    double current_seconds = 0;  ///< The cost model's time for the current assignment.
    double planned_seconds = 0;
    double noise_seconds = 0;   ///< The gain that measurement errors alone would suggest.
    double position_count = 0;  ///< Of the window.
    double migration_size = 1;  ///< Proportional to the cost.
    double tile_bytes = 0;      ///< The mean over the tiles, for all their fields.
    bool has_stream_changed = false;
  };

  /// Call it once for each window.
  bool should_migrate(const Plan& plan);
  /// The last migration has delayed the run by `seconds`.
  void record_migration(double seconds);

 private:
  void evaluate_last_migration(const Plan& plan);

  double lost_seconds_ = 0;       ///< What the plans would have saved since they became worthwhile.
  double total_excess_gain_ = 0;  ///< By how much their gains have exceeded the threshold, summed over those windows.
  double unit_migration_seconds_ = 0.002;
  bool has_measured_migration_ = false;
  /// The gain that recent migrations promised and did not deliver, as a share of the current time.
  double unrealized_share_ = 0;
  Plan last_plan_;
  std::uint32_t remaining_evaluation_windows_ = 0;
};

}  // namespace reprise
