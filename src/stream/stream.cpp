#include "stream/stream.hpp"

#include "identity/program_identity.hpp"

namespace reprise {

DiagnosticsCollector::Options get_diagnostics_options(const NodeContext& context) {
  const RuntimeOptions& options = context.options;
  DiagnosticsCollector::Options result{
      {options.node_index, options.node_count, options.worker_count, options.is_sequential, options.is_tracing,
       options.is_profiling && !options.is_sequential},
      options.window_size,
      options.profile_event_limit,
      nullptr};
  if (context.supervisor) result.save_document = std::bind_front(&Supervisor::save_diagnostics, context.supervisor);
  return result;
}

std::vector<DynamicFuture> Stream::hold_released_futures() {
  std::vector<DynamicFuture> handles;
  for (const FutureReference& future : std::exchange(released_futures, {})) {
    if (is_following()) break;
    live_futures.push_back(*future);
    future->has_handle = true;
    handles.emplace_back(&*future);
  }
  return handles;
}

void Stream::append_log(std::string_view bytes) const {
  CheckpointService& service = *context.checkpoints;
  while (!bytes.empty()) {
    if (block_until && service.is_log_full()) block_until([&service] { return !service.is_log_full(); });
    const std::string_view piece = bytes.substr(0, CheckpointService::max_nonblocking_log_bytes);
    service.append_log(piece);
    bytes.remove_prefix(piece.size());
  }
}

void Stream::replace_context() {
  pause_program_timer();
  context.followed_checkpoint.reset();
  context.checkpoints.reset();
  context.outputs.reset();
  context.transport.reset();
  for (FutureState& future : live_futures) {
    future.waiters.clear();
    future.destinations.clear();
    future.is_expected = future.is_unverified = false;
    future.pending_point_count = 0;
  }
  NodeContext next_context = context.supervisor->stand_by(position);
  next_context.identity = context.identity;
  next_context.program_timer = context.program_timer;
  context = std::move(next_context);
  if (context.identity) context.identity->add_loaded_code();  // It notices a library that was overwritten meanwhile.
  layout = {context.options.node_index, context.options.node_count};
  tile_map = TileMap(layout.node_count);
  report = {.task_position = report.task_position};
  time_marks = {*context.clock, context.run_time_origin};
  next_report_time_ = {};
  diagnostics.set_options(get_diagnostics_options(context));
  resume_program_timer();
}

}  // namespace reprise
