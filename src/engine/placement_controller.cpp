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
/// The copies of a provisional checkpoint send each tile twice, so a step towards the start map stalls for about half
/// of this.
constexpr Duration copy_time_per_step = 1s;
/// Each migration also costs a new analysis of the stream.
constexpr std::size_t max_step_count = 16;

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

PlacementController::PlacementController(Stream& stream, LoadMonitor& monitor, Migrator& migrator, TileMap start_map)
    : stream_(stream), monitor_(monitor), migrator_(migrator), start_map_(std::move(start_map)) {
  if (stream.tile_map == start_map_) start_version_ = stream.tile_map.get_version();
  migrator.set_completion_handler(std::bind_front(&PlacementController::record_migration, this));
  begin_window(start_time_);
}

// The copies of a checkpoint come first, since they need the same links.
void PlacementController::move_to_start_map(Duration now) {
  if (!migrator_.can_propose() || now < step_time_ || stream_.context.checkpoints->is_checkpoint_pending()) return;
  if (!start_migration_) {
    start_migration_.emplace(stream_.tile_map, start_map_,
                             std::min<std::size_t>(1 + (now - start_time_) / copy_time_per_step, max_step_count));
  }
  if (const std::optional<TileMap> step = start_migration_->plan_step(stream_.tile_map, start_map_)) {
    step_time_ = now;
    migrator_.propose_tile_map(*step);
    return;
  }
  start_version_ = stream_.tile_map.get_version();
  begin_window(now);
}

void PlacementController::on_tick(Duration now) {
  if (!start_version_) return move_to_start_map(now);
  if (std::optional<LoadWindow> window = monitor_.take_window()) handle_window(*window, now);
  if (const auto notice = migrator_.can_propose() ? monitor_.take_slow_node() : std::nullopt) empty_slow_node(*notice);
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

void PlacementController::empty_slow_node(const SlowdownNotice& notice) {
  const FloatExceptionMask mask;
  std::set<std::uint32_t> tile_counts = describe_fields(stream_.registry).tile_counts;
  tile_counts.insert(notice.tile_count);
  if (const std::optional<TileMap> target = planner_.remove_slow_node(notice.node, stream_.tile_map, tile_counts))
    migrator_.propose_tile_map(*target);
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
  // The planner partitions the initial blocks, which it knows by their version.
  const TileMap& tile_map = stream_.tile_map.get_version() == start_version_ ? start_map_ : stream_.tile_map;
  if (const auto target = planner_.add_window(std::move(window), tile_map, describe_fields(stream_.registry)))
    migrator_.propose_tile_map(*target);
  useful_window_duration_ = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(planner_.get_balancer().get_min_window_seconds()));
  planning_duration_ += (stream_.context.clock->get_time() - now - planning_duration_) / 8;
}

void PlacementController::record_migration(const MigrationRecord& record) {
  const FloatExceptionMask mask;
  const Duration now = stream_.context.clock->get_time();
  if (start_version_) {
    planner_.record_migration(to_seconds(record.duration));
  } else if (start_migration_) {
    step_time_ = now + (now - step_time_);
  }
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
