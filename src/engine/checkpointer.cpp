#include "engine/checkpointer.hpp"

namespace reprise {
namespace {

/// A node that has run no operation for this long is waiting, probably for the checkpoint.
constexpr Duration max_busy_idle_duration = std::chrono::milliseconds(50);

}  // namespace

Checkpointer::Checkpointer(Engine& engine, const Resumer& resumer)
    : engine_(engine), resumer_(resumer), service_(engine.stream.context.checkpoints.get()) {
  Messenger& messenger = engine_.messenger;
  messenger.set_control_handler(Control::checkpoint_proposal, [this](std::uint32_t, std::string_view payload) {
    propose(parse_payload<Choice>(payload));
  });
  messenger.set_control_handler(Control::checkpoint_bid, [this](std::uint32_t, std::string_view payload) {
    add_bid(parse_payload<std::uint64_t>(payload));
  });
  messenger.set_control_handler(Control::checkpoint_decision, [this](std::uint32_t, std::string_view payload) {
    decide(parse_payload<Choice>(payload));
  });
}

void Checkpointer::on_tick(Duration idle_duration) {
  if (service_ == nullptr) return;
  const bool is_busy = unacknowledged_position_ && !should_stop_ && idle_duration < max_busy_idle_duration;
  service_->set_busy_worker_count(is_busy ? engine_.stream.context.options.worker_count : 0);
  if (unacknowledged_position_ && service_->get_acknowledged_position() >= *unacknowledged_position_) {
    unacknowledged_position_.reset();
    if (Profiler* profiler = engine_.stream.diagnostics.get_profiler()) profiler->record_checkpoint_acknowledgement();
    if (should_stop_ && engine_.stream.context.supervisor) {
      engine_.executor.stop();
      engine_.stream.diagnostics.save_final_state(RunState::stopped);
      engine_.stream.context.supervisor->stop_run();
    }
    if (acknowledgement_) (*acknowledgement_)->set_ready();
    acknowledgement_.reset();
  }
  if (engine_.layout.node_index != 0 || choice_ || unacknowledged_position_) return;
  if (const auto request = service_->poll_request(); request != CheckpointService::Request::none) {
    propose({.should_stop = request == CheckpointService::Request::checkpoint_and_stop ? 1U : 0U});
  }
}

void Checkpointer::propose(Choice choice) {
  const NodeTree& tree = engine_.collectives.get_control_tree();
  for (const NodeTree::Child child : tree.children)
    engine_.messenger.send_control(child.node, Control::checkpoint_proposal, view_bytes(choice));
  choice_ = choice;
  is_decided_ = false;
  missing_bid_count_ = tree.children.size() + 1;
  add_bid(0);
}

void Checkpointer::add_bid(std::uint64_t candidate) {
  Choice& choice = choice_.value();
  choice.candidate = std::max({choice.candidate, candidate, candidate_count_});
  if (--missing_bid_count_ != 0) return;
  pending_candidate_ = choice.candidate;
  if (const auto parent = engine_.collectives.get_control_tree().parent) {
    engine_.messenger.send_control(*parent, Control::checkpoint_bid, view_bytes(choice.candidate));
  } else {
    decide(choice);
  }
}

void Checkpointer::decide(Choice choice) {
  for (const NodeTree::Child child : engine_.collectives.get_control_tree().children) {
    engine_.messenger.send_control(child.node, Control::checkpoint_decision, view_bytes(choice));
  }
  pending_candidate_ = choice.candidate;
  is_decided_ = true;
}

void Checkpointer::stop_at_candidate() {
  engine_.executor.run_until([this] { return is_decided_; });
  if (candidate_count_++ != pending_candidate_) return;
  pending_candidate_ = no_candidate;
  engine_.executor.run_until([this] { return !unacknowledged_position_; });
  should_stop_ = std::exchange(choice_, std::nullopt).value().should_stop != 0;
  start_checkpoint(nullptr);
}

void Checkpointer::request_checkpoint(FutureState& acknowledgement) {
  if (service_ == nullptr) {
    acknowledgement.set_ready();
    return;
  }
  engine_.executor.run_until([this] { return !unacknowledged_position_; });
  acknowledgement_.emplace(acknowledgement);
  start_checkpoint(&acknowledgement);
}

void Checkpointer::wait_for_request() {
  // If one node stopped while the others finished, they would wait for it forever.
  engine_.executor.run_until([this] { return !acknowledgement_ && !(should_stop_ && unacknowledged_position_); });
}

void Checkpointer::start_checkpoint(const FutureState* acknowledgement) {
  const std::uint64_t position = engine_.stream.position;
  unacknowledged_position_ = position;
  if (Profiler* profiler = engine_.stream.diagnostics.get_profiler()) profiler->record_checkpoint_start(position);
  service_->begin_checkpoint({position, engine_.stream.report.task_position});
  engine_.replayer.leave_trace();
  const Registry& registry = engine_.stream.registry;
  for (const Handle handle : registry.list_live_fields()) {
    release_snapshot(engine_.local_data.get_field(registry.find_field_key(handle)));
  }

  Collectives::Request request{.purpose = Collectives::Purpose::checkpoint, .is_fence = true};
  auto metadata = std::make_shared<CheckpointMetadata>(resumer_.create_metadata());
  for (FutureState& future : engine_.stream.live_futures) {
    if (&future == acknowledgement) {
      append_entry(metadata->future_values, future.position, future.value);
    } else if (future.is_list || future.owner == engine_.layout.node_index) {
      request.futures.emplace_back(future.position, future);
    }
  }
  request.finish = [metadata](const std::string& future_values) {
    metadata->future_values += future_values;
    return std::string();
  };
  request.on_result = [this, position, metadata](const std::string&) {
    engine_.stream.confirm_outputs(position);
    service_->finish_checkpoint(engine_.layout.node_index == 0 ? encode_metadata(*metadata) : std::string());
  };
  engine_.collectives.start(engine_.mark, std::move(request));
}

void Checkpointer::release_snapshot(LocalField& field) {
  struct Snapshot {
    std::deque<TileSlice> groups;
    std::shared_ptr<Recording> recording;
  };
  auto snapshot = std::make_shared<Snapshot>();
  std::vector<IndexRange> runs;
  append_run(runs, field.local_elements);
  snapshot->recording = engine_.analyzer.plan_snapshot(
      *engine_.local_data.create_plan(field, IndexSet(std::move(runs))), snapshot->groups);
  // The operations do not depend on each other, so they keep no pointer into the links.
  const DependenceGraph links = std::move(snapshot->recording->links);
  Executor& executor = engine_.executor;
  const std::uint64_t first_operation = executor.get_issued_count();
  executor.begin_release(engine_.stream.position - 1);
  executor.release({snapshot->recording.get(), &links}, engine_.stream.position - 1);
  links.apply_exit(first_operation, executor.get_first_pending());
  executor.retain(std::move(snapshot));
}

}  // namespace reprise
