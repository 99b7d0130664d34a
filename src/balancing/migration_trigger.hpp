#pragma once

namespace reprise {

/// Decides when a planned assignment is worth its migration: once the time that it would have saved equals the cost.
class MigrationTrigger {
 public:
  /// Times are seconds for each stream position.
  struct Plan {
    double elapsed_seconds = 0;
    double predicted_gain = 0;
    double noise_seconds = 0;        ///< The typical error of a node's load in one window.
    double model_error_seconds = 0;  ///< The error that no number of windows removes.
    double position_count = 0;       ///< Of the window.
    double migration_size = 1;       ///< Proportional to the cost.
    double tile_bytes = 0;           ///< The mean over the tiles, for all their fields.
    bool has_stream_changed = false;
    double payback_seconds = 0;  ///< For so long, the gain is known to last. It counts as lost already.
  };

  /// Call it once for each window.
  bool should_migrate(const Plan& plan);
  /// The last migration has delayed the run by `seconds`.
  void record_migration(double seconds);

 private:
  double lost_seconds_ = 0;       ///< What the plans would have saved since they became worthwhile.
  double total_excess_gain_ = 0;  ///< By how much their gains have exceeded the threshold, summed over those windows.
  double unit_migration_seconds_ = 0;  ///< 0 until it has been measured.
  double quiet_window_count_ = 1e9;    ///< Since the load last changed beyond doubt.
  double worthwhile_seconds_ = 0;      ///< For how long the plans have been worthwhile.
  bool is_first_plan_ = true;
  double last_migration_size_ = 1;
};

}  // namespace reprise
