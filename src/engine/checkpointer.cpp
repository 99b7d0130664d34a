#include "engine/checkpointer.hpp"

#include <cstdio>

#include "files/server_link.hpp"

namespace reprise {

Checkpointer::Checkpointer(Stream& stream, Engine& engine, const Resumer& resumer, IdentityExchange& identity_exchange)
    : stream_(stream),
      engine_(engine),
      resumer_(resumer),
      identity_exchange_(identity_exchange),
      service_(stream.context.checkpoints.get()),
      barrier_(engine, {Control::checkpoint_proposal, Control::checkpoint_candidate, Control::checkpoint_decision}),
      stop_barrier_(engine, {Control::stop_proposal, Control::stop_candidate, Control::stop_decision}) {
  if (stream.context.is_resume_point_provisional) unacknowledged_position_ = stream.position;
}

void Checkpointer::on_tick() {
  if (service_ == nullptr) return;
  if (unacknowledged_position_ && service_->get_acknowledged_position() >= *unacknowledged_position_) {
    unacknowledged_position_.reset();
    if (Profiler* profiler = stream_.diagnostics.get_profiler()) profiler->record_checkpoint_acknowledgement();
    if (should_stop_ && stream_.context.supervisor) {
      engine_.get_executor().stop();
      stream_.diagnostics.save_final_state(RunState::stopped);
      stream_.context.supervisor->stop_run();
    }
    if (acknowledgement_) (*acknowledgement_)->set_ready();
    acknowledgement_.reset();
  }
  if (stream_.layout.node_index == 0 && !is_end_proposed_) propose_checkpoint();
}

void Checkpointer::acknowledge_request() {
  if (!acknowledgement_ || service_->get_acknowledged_position() < *unacknowledged_position_) return;
  (*acknowledgement_)->set_ready();
  acknowledgement_.reset();
}

void Checkpointer::propose_checkpoint() {
  using Request = CheckpointService::Request;
  const bool is_in_progress = barrier_.is_pending() || unacknowledged_position_;
  if (is_in_progress && !service_->is_stop_requested()) return;
  const Request request = is_in_progress ? Request::checkpoint_and_stop : service_->poll_request();
  if (request == Request::none) return;
  is_end_proposed_ = request != Request::checkpoint;
  (is_in_progress ? stop_barrier_ : barrier_).propose(std::string(view_bytes(request)));
}

bool Checkpointer::start_proposed_checkpoint(StreamBarrier& barrier) {
  engine_.get_executor().run_until([this] { return !unacknowledged_position_; });
  using Request = CheckpointService::Request;
  const auto request = parse_payload<Request>(barrier.take_proposal());
  should_stop_ = request == Request::checkpoint_and_stop;
  const bool is_provisional = request == Request::provisional_checkpoint_and_stand_by;
  CheckpointMetadata metadata = resumer_.create_metadata();
  if (is_provisional) metadata.tile_map = stream_.tile_map;  // See Resumer::choose_first_tile_map().
  start_checkpoint(std::move(metadata), {.is_provisional = is_provisional});
  if (request == Request::checkpoint) return false;
  engine_.get_executor().run_until([this] { return !unacknowledged_position_; });
  stream_.report_progress();
  return !should_stop_;
}

void Checkpointer::request_checkpoint(FutureState& acknowledgement, std::string_view name, bool is_after_load) {
  if (service_ == nullptr) return acknowledgement.set_ready();
  engine_.get_executor().run_until([this] { return !unacknowledged_position_; });
  acknowledgement_.emplace(acknowledgement);
  start_checkpoint(resumer_.create_metadata(),
                   {.kind = CheckpointKind::requested, .name = std::string(name), .is_after_load = is_after_load});
}

void Checkpointer::wait_until_idle() {
  engine_.get_executor().run_until([this] {
    return !engine_.has_open_collectives() && identity_exchange_.is_verified() &&
           (service_ == nullptr || !service_->is_checkpoint_pending());
  });
}

void Checkpointer::finish_run(CheckpointMetadata metadata) {
  // If one node stopped while the others finished, they would wait for it forever.
  engine_.get_executor().run_until([this] { return !acknowledgement_ && !(should_stop_ && unacknowledged_position_); });
  const bool is_enabled = service_ != nullptr && service_->prepare_final_checkpoint();
  // Every other collective finishes first, so that no node exits while another still needs it.
  wait_until_idle();

  // Only node 0 knows whether the previous checkpoint was abandoned.
  const std::uint64_t position = metadata.stream.position;
  std::string entries = identity_exchange_.take_new_entries();
  const bool is_due = stream_.layout.node_index == 0 && is_enabled && stream_.needs_final_checkpoint(position);
  if (is_due && service_->get_acknowledged_position() >= unacknowledged_position_.value_or(0))
    append_entry(entries, position, {});
  bool should_save = false;
  engine_.start_collective(
      {.is_fence = true,
       .contribute = [&] { return entries; },
       .finish = [this](const std::string& total) { return identity_exchange_.merge_entries(total); },
       .on_result = [&](const std::string& result) { should_save = !result.empty(); }});
  wait_until_idle();
  if (should_save) {
    const bool is_position_used = unacknowledged_position_.value_or(service_->get_acknowledged_position()) >= position;
    start_checkpoint(std::move(metadata),
                     {.kind = is_position_used ? CheckpointKind::after_finish : CheckpointKind::final});
    wait_until_idle();
    // Node 0 would take the exit of another node for a failure while it waits for the acknowledgement.
    engine_.start_collective({.purpose = Collectives::Purpose::output});
    wait_until_idle();
  }
  if (is_due && service_->get_acknowledged_position() < unacknowledged_position_.value_or(0))
    std::fputs("reprise: the run has no final checkpoint, because too few disks could store it\n", stderr);
}

void Checkpointer::start_checkpoint(CheckpointMetadata initial_metadata, CheckpointId id) {
  engine_.get_executor().run_until([this] { return identity_exchange_.is_verified(); });
  const std::uint64_t position = initial_metadata.stream.position + (id.kind == CheckpointKind::after_finish ? 1 : 0);
  unacknowledged_position_ = position;
  if (Profiler* profiler = stream_.diagnostics.get_profiler()) profiler->record_checkpoint_start(position);
  files::record_checkpoint_start(position);
  id.position = position;
  id.task_count = stream_.report.task_position;
  service_->begin_checkpoint(std::move(id));
  engine_.release_snapshots();

  Collectives::Request request{.purpose = Collectives::Purpose::checkpoint, .is_fence = true};
  auto metadata = std::make_shared<CheckpointMetadata>(std::move(initial_metadata));
  for (FutureState& future : stream_.live_futures) {
    if (acknowledgement_ && &future == &**acknowledgement_) {
      append_entry(metadata->future_values, future.position, future.value);
    } else if (future.is_list || future.owner == stream_.layout.node_index) {
      request.futures.emplace_back(future.position, future);
    }
  }
  // A mark is recorded only once the tasks before it have finished.
  if (stream_.layout.node_index == 0)
    engine_.get_executor().call_when_retired(
        [this, metadata] { stream_.time_marks.save_marks(metadata->measurements); });
  request.contribute = [this, entry = create_statistics_entry(stream_.layout.node_index, stream_.get_statistics())] {
    return entry + identity_exchange_.take_new_entries();
  };
  request.finish = [this, metadata](std::string entries) {
    // The values may be large, so each step takes over the same buffer.
    entries = identity_exchange_.merge_entries(std::move(entries));
    entries = merge_statistics_entries(std::move(entries), metadata->measurements.statistics);
    metadata->future_values = std::move(entries += metadata->future_values);
    if (stream_.context.identity) metadata->components = stream_.context.identity->get_known_components();
    metadata->input_records = files::get_input_records(metadata->stream.position);
    return std::string();
  };
  // Node 0 would otherwise hold the values of all nodes.
  auto prefix = std::make_shared<std::string>();
  request.withhold_entries = [prefix](std::string entries) { *prefix = encode_metadata_prefix(std::move(entries)); };
  request.on_result = [this, position, metadata, prefix](const std::string&) {
    stream_.confirm_outputs(position);
    service_->finish_checkpoint(stream_.layout.node_index == 0 ? encode_metadata(std::move(*metadata))
                                                               : std::move(*prefix));
  };
  engine_.start_collective(std::move(request));
}

}  // namespace reprise
