#include "balancing/migration_trigger.hpp"

#include <algorithm>
#include <utility>

namespace reprise {
namespace {

/// Smaller gains, as a share of the elapsed time, are within the error of the cost model. Half of it applies after a
/// change of the load.
constexpr double min_gain_share = 0.015;
/// The gain that noise alone suggests, over the typical error of a load.
constexpr double noise_factor = 2;
/// One change of the load makes others likely, so the allowance for noise returns over this many windows.
constexpr double settling_window_count = 32;
/// After a quiet period, a gain must last this long. A checkpoint or another process slows a node for less.
constexpr double confirmation_seconds = 0.4;
// The assumed cost of moving a tile, until a migration has been timed.
constexpr double initial_unit_seconds = 0.002;
constexpr double initial_bytes_per_second = 200e6;
/// Transfers that overlap earlier tasks seem free, although they take processor time.
constexpr double max_bytes_per_second = 1e9;

}  // namespace

bool MigrationTrigger::should_migrate(const Plan& plan) {
  worthwhile_seconds_ += plan.elapsed_seconds * plan.position_count;
  const bool is_lasting =
      quiet_window_count_ < settling_window_count || (lost_seconds_ > 0 && worthwhile_seconds_ >= confirmation_seconds);
  const bool is_significant =
      plan.predicted_gain > 3 * noise_factor * plan.noise_seconds + min_gain_share * plan.elapsed_seconds;
  // Task counts are not subject to the noise of the timings, and only they can make the first gain significant.
  if (((std::exchange(is_first_plan_, false) || is_lasting) && is_significant) || plan.has_stream_changed)
    quiet_window_count_ = 0;
  const double settled_share = std::min(quiet_window_count_++ / settling_window_count, 1.0);
  const double noise_seconds = settled_share * noise_factor * plan.noise_seconds;
  const double min_gain = (1 + settled_share) / 2 * min_gain_share * plan.elapsed_seconds;
  const double excess_gain = plan.predicted_gain - std::max(plan.model_error_seconds, min_gain) - noise_seconds;
  if (excess_gain <= 0) {
    lost_seconds_ = worthwhile_seconds_ = total_excess_gain_ = 0;
    return false;
  }
  lost_seconds_ += plan.predicted_gain * plan.position_count;
  total_excess_gain_ += excess_gain;
  const bool is_certain = (settled_share < 1 || is_lasting) && total_excess_gain_ >= 2 * noise_seconds;
  const double unit_seconds = unit_migration_seconds_ > 0
                                  ? std::max(unit_migration_seconds_, plan.tile_bytes / max_bytes_per_second)
                                  : initial_unit_seconds + plan.tile_bytes / initial_bytes_per_second;
  const double future_gain_seconds = plan.payback_seconds * plan.predicted_gain / plan.elapsed_seconds;
  if (lost_seconds_ + future_gain_seconds < plan.migration_size * unit_seconds || !is_certain) return false;
  lost_seconds_ = worthwhile_seconds_ = total_excess_gain_ = 0;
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
