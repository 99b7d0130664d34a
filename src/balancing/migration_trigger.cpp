#include "balancing/migration_trigger.hpp"

#include <algorithm>

namespace reprise {
namespace {

/// Smaller gains, as a share of the elapsed time, are within the error of the cost model.
constexpr double min_gain_share = 0.015;
// The assumed cost of moving a tile, until a migration has been timed.
constexpr double initial_unit_seconds = 0.002;
constexpr double initial_bytes_per_second = 200e6;

}  // namespace

bool MigrationTrigger::should_migrate(const Plan& plan) {
  const double excess_gain = plan.predicted_gain - plan.noise_seconds - min_gain_share * plan.elapsed_seconds;
  if (excess_gain <= 0) {
    lost_seconds_ = total_excess_gain_ = 0;
    return false;
  }
  lost_seconds_ += plan.predicted_gain * plan.position_count;
  total_excess_gain_ += excess_gain;
  // Task counts are not subject to the noise of the timings.
  const bool is_certain = plan.has_stream_changed || total_excess_gain_ >= 2 * plan.noise_seconds;
  const double unit_seconds = unit_migration_seconds_ > 0
                                  ? unit_migration_seconds_
                                  : initial_unit_seconds + plan.tile_bytes / initial_bytes_per_second;
  if (lost_seconds_ < plan.migration_size * unit_seconds || !is_certain) return false;
  lost_seconds_ = total_excess_gain_ = 0;
  last_migration_size_ = plan.migration_size;
  return true;
}

void MigrationTrigger::record_migration(double seconds) {
  const double unit_seconds = std::max(seconds / last_migration_size_, 1e-6);
  if (unit_migration_seconds_ == 0) unit_migration_seconds_ = unit_seconds;
  // A node that stalls during a migration makes it look longer than it was.
  unit_migration_seconds_ += (std::min(unit_seconds, 3 * unit_migration_seconds_) - unit_migration_seconds_) / 2;
}

}  // namespace reprise
