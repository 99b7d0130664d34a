#include "runtime/process_lifecycle.hpp"

namespace reprise {

ProcessLifecycle::ProcessLifecycle(Stream& stream, const TracerOptions& tracer_options)
    : stream_(stream),
      tracer_(stream.registry, stream.tile_map, stream.layout, tracer_options, stream.state.cursor,
              create_tracer_listener()),
      resumer_(stream, [this](std::uint32_t key, std::uint32_t tile) {
        return epoch_->get_engine().get_local_data().get_field(key).storage.get_memory(tile);
      }) {
  if (!stream_.is_following()) start_epoch();
  stream_.report_progress();
}

void ProcessLifecycle::enter_loop() {
  while (stream_.context.followed_checkpoint && resumer_.is_target_near_loop_mark()) stand_by();
}

void ProcessLifecycle::end_fast_forward() {
  if (epoch_) return;
  resumer_.check_final_target();
  restore_checkpoint();
}

void ProcessLifecycle::abort_run(const std::string& message) {
  if (!stream_.context.transport) return;
  if (!epoch_) start_epoch();
  epoch_->abort_run(message);
}

Tracer::Listener ProcessLifecycle::create_tracer_listener() {
  return {[this](Fragment& fragment) {
            stream_.diagnostics.get_recorder().record_eviction(fragment);
            if (epoch_) epoch_->get_engine().discard_recordings(fragment);
          },
          [this](Trace& trace) {
            if (epoch_) epoch_->get_engine().discard_links(trace);
          },
          std::bind_front(&StreamRecorder::record_abandoned_prediction, &stream_.diagnostics.get_recorder())};
}

void ProcessLifecycle::start_epoch() {
  stream_.tile_map = resumer_.choose_first_tile_map();
  epoch_ = std::make_unique<EpochRuntime>(stream_, tracer_, resumer_);
}

void ProcessLifecycle::leave_epoch() {
  epoch_.reset();
  stand_by();
}

void ProcessLifecycle::demote_process() {
  epoch_->set_interruptible(false);
  epoch_->get_executor().stop();
  if (!resumer_.can_follow_later_epoch()) stream_.context.supervisor->stop_run();
  leave_epoch();
}

void ProcessLifecycle::continue_fast_forward() {
  while (stream_.context.followed_checkpoint && resumer_.is_target_reached()) stand_by();
  if (resumer_.is_target_reached()) restore_checkpoint();
  if (++skipped_boundary_count_ % 1024 == 0)
    stream_.report_periodically(stream_.context.clock->get_time(), stream_.position);
}

void ProcessLifecycle::restore_checkpoint() {
  // The processes of an epoch have come here in different ways, and must find the same boundaries from now on.
  const TracerOptions options = tracer_.get_options();
  tracer_.clear();
  stream_.registry.forget_destroyed_entries();
  std::destroy_at(&tracer_);
  std::construct_at(&tracer_, stream_.registry, stream_.tile_map, stream_.layout, options, stream_.state.cursor,
                    create_tracer_listener());
  start_epoch();
  resumer_.restore_checkpoint();
}

void ProcessLifecycle::stand_by() {
  stream_.replace_context();
  resumer_.start_fast_forward();
  stream_.report_progress();
}

}  // namespace reprise
