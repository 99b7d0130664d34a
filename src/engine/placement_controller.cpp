#include "engine/placement_controller.hpp"

#include "balancing/float_exception_mask.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr Duration max_window_duration = 3s;
/// A window lasts this many times as long as planning, so that node 0's share of time does not grow with the run's
/// size.
constexpr int planning_factor = 20;
/// The network stack and the write-back cost as much as the threads that deliver output files.
constexpr double delivery_cost_factor = 2;

NodeSelector::Fields describe_fields(const Registry& registry) {
  NodeSelector::Fields fields;
  for (const Handle handle : registry.list_live_fields()) {
    const FieldEntry& field = registry.get_field(registry.find_field_key(handle));
    fields.bytes += static_cast<double>(field.offsets.back() * field.type.size);
    fields.tile_counts.insert(field.get_tile_count());
  }
  return fields;
}

}  // namespace

PlacementController::PlacementController(Stream& stream, LoadMonitor& monitor, Migrator& migrator)
    : stream_(stream), monitor_(monitor), migrator_(migrator) {
  migrator.set_completion_handler(std::bind_front(&PlacementController::record_migration, this));
  begin_window(start_time_);
}

void PlacementController::on_tick(Duration now) {
  if (std::optional<LoadWindow> window = monitor_.take_window()) handle_window(*window, now);
  const Duration window_duration = std::clamp(std::max(planning_factor * planning_duration_, useful_window_duration_),
                                              monitor_.get_min_window_duration(), max_window_duration);
  if (!requested_window_ && now >= window_start_time_ + window_duration && migrator_.can_propose() &&
      monitor_.get_issued_position() > window_position_) {
    end_window(now);
  }
  if (now >= next_save_time_) {
    next_save_time_ = now + std::min<Duration>(now - start_time_, 30s);
    save_history();
  }
}

void PlacementController::begin_window(Duration now) {
  window_start_time_ = now;
  window_position_ = monitor_.get_issued_position();
}

void PlacementController::end_window(Duration now) {
  const FloatExceptionMask mask;
  const std::uint64_t begin_position = window_position_;
  const Duration elapsed = now - window_start_time_;
  begin_window(now);
  requested_window_ = {window_position_ - begin_position, to_seconds(elapsed)};
  monitor_.request_window({begin_position, window_position_, planner_.get_balancer().needs_traffic() ? 1U : 0U});
}

void PlacementController::handle_window(LoadWindow& window, Duration now) {
  const FloatExceptionMask mask;
  window.position_count = requested_window_.value().position_count;
  window.elapsed_seconds = std::exchange(requested_window_, std::nullopt).value().elapsed_seconds;
  history_.add_window(to_seconds(now - start_time_), window);
  if (const auto& outputs = stream_.context.outputs)
    window.nodes[0].overhead_seconds +=
        static_cast<float>(delivery_cost_factor * to_seconds(outputs->take_delivery_cpu_time()));
  if (const auto target = planner_.add_window(std::move(window), stream_.tile_map, describe_fields(stream_.registry)))
    migrator_.propose_tile_map(*target);
  useful_window_duration_ = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(planner_.get_balancer().get_min_window_seconds()));
  planning_duration_ += (stream_.context.clock->get_time() - now - planning_duration_) / 8;
}

void PlacementController::record_migration(const MigrationRecord& record) {
  const FloatExceptionMask mask;
  const Duration now = stream_.context.clock->get_time();
  planner_.record_migration(to_seconds(record.duration));
  history_.add_migration({to_seconds(now - start_time_), record.task_position, record.tile_count, record.bytes,
                          to_seconds(record.duration)});
}

void PlacementController::close() {
  migrator_.set_completion_handler(nullptr);
  save_history();
}

void PlacementController::save_history() {
  const FloatExceptionMask mask;
  if (const auto& supervisor = stream_.context.supervisor) {
    supervisor->save_diagnostics(placement_document_name, history_.format_json());
  }
}

}  // namespace reprise
