#include "engine/checkpointer.hpp"

namespace reprise {
namespace {

/// A node that has run no operation for this long is waiting, probably for the checkpoint.
constexpr Duration max_busy_idle_duration = std::chrono::milliseconds(50);

}  // namespace

Checkpointer::Checkpointer(Stream& stream, Engine& engine, const Resumer& resumer)
    : stream_(stream),
      engine_(engine),
      resumer_(resumer),
      service_(stream.context.checkpoints.get()),
      barrier_(engine, {Control::checkpoint_proposal, Control::checkpoint_candidate, Control::checkpoint_decision}) {}

void Checkpointer::on_tick(Duration idle_duration) {
  if (service_ == nullptr) return;
  const bool is_busy = unacknowledged_position_ && !should_stop_ && idle_duration < max_busy_idle_duration;
  service_->set_busy_worker_count(is_busy ? stream_.context.options.worker_count : 0);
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
  if (stream_.layout.node_index != 0 || barrier_.is_pending() || unacknowledged_position_) return;
  if (const auto request = service_->poll_request(); request != CheckpointService::Request::none) {
    barrier_.propose(std::string(view_bytes(request)));
  }
}

void Checkpointer::start_proposed_checkpoint() {
  engine_.get_executor().run_until([this] { return !unacknowledged_position_; });
  using Request = CheckpointService::Request;
  should_stop_ = parse_payload<Request>(barrier_.take_proposal()) == Request::checkpoint_and_stop;
  start_checkpoint(nullptr);
}

void Checkpointer::request_checkpoint(FutureState& acknowledgement) {
  if (service_ == nullptr) {
    acknowledgement.set_ready();
    return;
  }
  engine_.get_executor().run_until([this] { return !unacknowledged_position_; });
  acknowledgement_.emplace(acknowledgement);
  start_checkpoint(&acknowledgement);
}

void Checkpointer::wait_for_request() {
  // If one node stopped while the others finished, they would wait for it forever.
  engine_.get_executor().run_until([this] { return !acknowledgement_ && !(should_stop_ && unacknowledged_position_); });
}

void Checkpointer::start_checkpoint(const FutureState* acknowledgement) {
  const std::uint64_t position = stream_.position;
  unacknowledged_position_ = position;
  if (Profiler* profiler = stream_.diagnostics.get_profiler()) profiler->record_checkpoint_start(position);
  service_->begin_checkpoint({position, stream_.report.task_position});
  engine_.release_snapshots();

  Collectives::Request request{.purpose = Collectives::Purpose::checkpoint, .is_fence = true};
  auto metadata = std::make_shared<CheckpointMetadata>(resumer_.create_metadata());
  for (FutureState& future : stream_.live_futures) {
    if (&future == acknowledgement) {
      append_entry(metadata->future_values, future.position, future.value);
    } else if (future.is_list || future.owner == stream_.layout.node_index) {
      request.futures.emplace_back(future.position, future);
    }
  }
  request.finish = [metadata](const std::string& future_values) {
    metadata->future_values += future_values;
    return std::string();
  };
  request.on_result = [this, position, metadata](const std::string&) {
    stream_.confirm_outputs(position);
    service_->finish_checkpoint(stream_.layout.node_index == 0 ? encode_metadata(*metadata) : std::string());
  };
  engine_.start_collective(std::move(request));
}

}  // namespace reprise
