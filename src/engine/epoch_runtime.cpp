#include "engine/epoch_runtime.hpp"

#include "files/server_link.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr Duration drain_timeout = 30s;
constexpr Duration abort_drain_timeout = 1s;
constexpr Duration max_starvation_duration = 5s;

}  // namespace

EpochRuntime::EpochRuntime(Stream& stream, Tracer& tracer, const Resumer& resumer)
    : stream_(stream),
      engine_(stream, tracer, std::bind_front(&EpochRuntime::on_tick, this)),
      checkpointer_(stream, engine_, resumer, identity_exchange_) {
  if (stream_.layout.node_count > 1 && !stream_.context.options.is_placement_static) {
    load_monitor_ = std::make_unique<LoadMonitor>(stream_, engine_);
    if (stream_.layout.node_index == 0) {
      placement_controller_ =
          std::make_unique<PlacementController>(stream_, *load_monitor_, migrator_, resumer.choose_tile_map());
    }
  }
  engine_.get_messenger().set_control_handler(
      Control::abort, [](std::uint32_t, std::string_view message) { throw Error(std::string(message)); });
  engine_.publish_mark();
  // The nodes of a simulation share one thread, and their programs never leave the runtime.
  if (stream_.layout.node_count > 1 && stream_.context.clock == &get_system_clock())
    service_thread_.emplace(stream_, std::bind_front(&EpochRuntime::serve_peers, this));
}

void EpochRuntime::serve_peers(Duration absence_duration) {
  checkpointer_.acknowledge_request();
  get_executor().serve_peers();
  // With one worker, tasks run only on the program's thread, and rank 0 may need them to get to that file call.
  const std::uint64_t count = files::count_long_waits();
  if (std::exchange(long_wait_count_, count) != count && absence_duration >= max_starvation_duration &&
      stream_.context.options.worker_count == 1 && get_executor().has_ready_task()) {
    stream_.context.supervisor->restart_in_order(
        "a thread or a command waits for a file call of rank 0, while the program keeps its node's only worker from "
        "running tasks",
        false);
  }
}

void EpochRuntime::stop_threads() {
  service_thread_.reset();
  get_executor().stop();
}

void EpochRuntime::run_forcing_comparison() {
  if (auto request = forcing_comparison_.take_request())
    forcing_comparison_.add_result(run_collective(*std::move(request)));
}

void EpochRuntime::wait_for_value(FutureState& future) {
  compare_forcing();
  if (std::exchange(future.is_unverified, false)) future_router_.start_verification();
  if (load_monitor_) load_monitor_->record_wait(future.position);
  // The program may next change a file that the task has read, which restarts the run unless the task has finished.
  block_until([&] {
    return future.is_ready && !future_router_.has_open_replications() && identity_exchange_.is_verified() &&
           !get_executor().is_oldest_task_finishing();
  });
}

void EpochRuntime::wait_for_identity() {
  block_until([this] { return identity_exchange_.is_verified(); });
}

std::string EpochRuntime::run_collective(Collectives::Request request) {
  std::optional<std::string> result;
  request.on_result = [&result](std::string total) { result = std::move(total); };
  engine_.start_collective(std::move(request));
  block_until([&] { return result.has_value(); });
  return std::move(result).value_or("");
}

void EpochRuntime::finish_run(CheckpointMetadata metadata) {
  migrator_.close();
  engine_.close_schedule_coordinator();
  if (load_monitor_) load_monitor_->close();
  if (const auto controller = std::move(placement_controller_)) controller->close();
  checkpointer_.finish_run(std::move(metadata));
  // The last result may still wait for a child's credit, and the child waits for that result.
  const Duration deadline = stream_.context.clock->get_time() + drain_timeout;
  block_until([&] {
    return !engine_.get_messenger().has_deferred_messages() || stream_.context.clock->get_time() >= deadline;
  });
  drain_messages(drain_timeout);
  stop_threads();
}

void EpochRuntime::abort_run(const std::string& message) {
  if (const auto parent = engine_.get_control_tree().parent) {
    engine_.get_messenger().send_control(*parent, Control::abort, message);
  }
  engine_.send_to_children(Control::abort, message);
  drain_messages(abort_drain_timeout);
  stop_threads();
}

void EpochRuntime::drain_messages(Duration timeout) {
  engine_.get_messenger().flush();
  engine_.get_messenger().get_outbox().send_large_payloads(true);
  Transport& transport = *stream_.context.transport;
  const Duration deadline = stream_.context.clock->get_time() + timeout;
  while (transport.get_queued_bytes() != 0 && stream_.context.clock->get_time() < deadline) {
    transport.poll(10ms, [](std::uint32_t, std::string_view) {});
  }
}

void EpochRuntime::on_tick(Duration now, Duration idle_duration) {
  stream_.report.is_stalled = idle_duration >= stream_.context.options.stall_report_interval / 2;
  if (is_interruptible_ && stream_.context.supervisor && stream_.context.supervisor->is_demoted())
    throw EpochInterruption{};
  checkpointer_.on_tick();
  engine_.on_tick(now, idle_duration);
  if (load_monitor_) load_monitor_->make_progress();
  if (load_monitor_) load_monitor_->check_speed(now);
  if (placement_controller_) placement_controller_->on_tick(now);
  const bool is_report_due = stream_.is_report_due(now);
  if (is_report_due) count_field_bytes();
  stream_.report_periodically(now,
                              is_report_due ? std::min(stream_.position, get_executor().get_oldest_position()) : 0);
}

void EpochRuntime::count_field_bytes() {
  NodeReport& report = stream_.report;
  report.field_bytes = 0;
  for (const Handle handle : stream_.registry.list_live_fields()) {
    const FieldEntry& field = stream_.registry.get_field(stream_.registry.find_field_key(handle));
    report.field_bytes += field.offsets.back() * field.type.size;
  }
}

}  // namespace reprise
