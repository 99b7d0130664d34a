#include "balancing/migration_trigger.hpp"

#include <algorithm>
#include <utility>

namespace reprise {
namespace {

/// Smaller gains, as a share of the elapsed time, are within the error of the cost model.
constexpr double min_gain_share = 0.015;
/// The filtered speeds of the nodes follow a change within this many windows.
constexpr std::uint32_t evaluation_window_count = 3;
constexpr double unrealized_share_decay = 0.98;
/// The next checkpoint saves a moved tile again, its constant fields too. A migration's duration leaves that out.
constexpr double saved_bytes_per_second = 50e6;

}  // namespace

double get_exposed_share(double busiest_seconds, double elapsed_seconds) {
  const double utilization = std::min(busiest_seconds / elapsed_seconds / 0.85, 1.0);
  return utilization * utilization;
}

bool MigrationTrigger::should_migrate(const Plan& plan) {
  evaluate_last_migration(plan);
  const double exposed_share = get_exposed_share(plan.current_seconds, plan.elapsed_seconds);
  const double gain = (1 - unrealized_share_) * plan.current_seconds - plan.planned_seconds - plan.noise_seconds;
  const double excess_gain = gain * exposed_share - min_gain_share * plan.elapsed_seconds;
  if (excess_gain <= 0) {
    lost_seconds_ = total_excess_gain_ = 0;
    return false;
  }
  lost_seconds_ += (gain + plan.noise_seconds) * exposed_share * plan.position_count;
  total_excess_gain_ += excess_gain;
  // Task counts are not subject to the noise of the timings.
  const bool is_certain = plan.has_stream_changed || total_excess_gain_ >= 2 * plan.noise_seconds;
  if (lost_seconds_ < plan.migration_size * (unit_migration_seconds_ + plan.tile_bytes / saved_bytes_per_second) ||
      !is_certain)
    return false;
  lost_seconds_ = total_excess_gain_ = 0;
  last_plan_ = plan;
  remaining_evaluation_windows_ = evaluation_window_count;
  return true;
}

void MigrationTrigger::evaluate_last_migration(const Plan& plan) {
  unrealized_share_ *= plan.has_stream_changed ? 0.5 : unrealized_share_decay;
  if (plan.has_stream_changed) remaining_evaluation_windows_ = 0;
  if (remaining_evaluation_windows_ == 0 || --remaining_evaluation_windows_ != 0) return;
  const double promised_gain = last_plan_.current_seconds - last_plan_.planned_seconds;
  const bool is_realized = last_plan_.current_seconds - plan.current_seconds > promised_gain / 3;
  unrealized_share_ = is_realized ? unrealized_share_ / 2 : std::min(promised_gain / last_plan_.current_seconds, 0.25);
}

void MigrationTrigger::record_migration(double seconds) {
  const double unit_seconds = std::max(seconds / last_plan_.migration_size, 1e-6);
  if (!std::exchange(has_measured_migration_, true)) unit_migration_seconds_ = unit_seconds;
  // A node that stalls during a migration makes it look longer than it was.
  unit_migration_seconds_ += (std::min(unit_seconds, 3 * unit_migration_seconds_) - unit_migration_seconds_) / 2;
}

}  // namespace reprise
