#include "engine/engine.hpp"

#include "stream/combination.hpp"

namespace reprise {
namespace {

/// Larger tiles move as several messages.
constexpr std::size_t max_transfer_bytes = std::size_t{256} << 10;
/// Transfers are released in batches of about this size, between which the window can block.
constexpr std::size_t transfer_batch_bytes = std::size_t{1} << 20;
constexpr std::size_t max_transfer_batch_size = 1024;

Transport& get_transport(const NodeContext& context) {
  if (!context.transport) throw Error("a parallel runtime needs a transport");
  return *context.transport;
}

/// Issuing ahead hides waits for other nodes and workers. With neither, a small window keeps operations in the cache.
std::uint32_t get_window_size(const RuntimeOptions& options) {
  return options.node_count == 1 && options.worker_count == 1 ? std::min(options.window_size, 1024U)
                                                              : options.window_size;
}

ExecutionOptions get_execution_options(Stream& stream) {
  const NodeContext& context = stream.context;
  const RuntimeOptions& options = context.options;
  return {.layout = {options.node_index, options.node_count},
          .worker_count = options.worker_count,
          .window_size = get_window_size(options),
          .window_bytes = options.window_bytes,
          .may_spin = options.may_spin,
          .initial_position = options.initial_position,
          .outputs = context.outputs.get(),
          .checkpoints = context.checkpoints.get(),
          .profiler = stream.diagnostics.get_profiler(),
          .is_checked = options.is_checked,
          .finite_check = stream.finite_check.get(),
          .strip_bytes = options.strip_bytes};
}

}  // namespace

Engine::Engine(Stream& stream, Tracer& tracer, Executor::TickHandler on_tick)
    : stream_(stream),
      tracer_(tracer),
      local_data_(stream.registry, stream.tile_map, stream.layout),
      analyzer_(stream.registry, local_data_, stream.layout, stream.context.options.worker_count,
                get_window_size(stream.context.options), stream.context.options.strip_bytes,
                stream.context.options.is_checked, stream.finite_check != nullptr),
      replayer_(analyzer_, local_data_,
                {.is_enabled = !stream.context.options.is_replay_disabled,
                 // A launch that runs here takes about four times more memory recorded than as words.
                 .cache_bytes = 4 * stream.context.options.trace_cache_bytes,
                 .window_size = get_window_size(stream.context.options),
                 .retain = [this](std::shared_ptr<void> memory) { executor_.retain(std::move(memory)); },
                 .get_first_pending = [this] { return executor_.get_first_pending(); },
                 .worker_count = stream.context.options.worker_count,
                 .should_compile = ScheduleCoordinator::is_enabled(stream.context.options)
                                       ? std::bind_front(&ScheduleCoordinator::should_compile, &schedule_coordinator_)
                                       : std::function<bool(const Recording&)>()}),
      messenger_(get_transport(stream.context), stream.layout, stream.context.options.peer_credit_bytes,
                 stream.diagnostics.get_profiler()),
      executor_(get_execution_options(stream), stream.state, Tracer::get_max_fragment_length(tracer.get_options()) + 1,
                *stream.context.clock, *stream.context.transport, messenger_, std::move(on_tick)),
      collectives_(stream.layout, messenger_, executor_),
      divergence_detector_(stream.layout, stream.context.options.stall_report_interval, messenger_, executor_,
                           collectives_) {
  check_latency(stream.context.clock->get_time());
  tracer_.invalidate_owners();
  stream_.diagnostics.get_recorder().record_share_change();
  stream_.block_until = [this](const std::function<bool()>& is_done) {
    executor_.run_until(is_done);
    executor_.flush_before_return();
  };
  stream_.gather_entries = [this](std::string entries, std::function<void(std::string_view)> consume) {
    start_collective({.purpose = Collectives::Purpose::restoration,
                      .contribute = [entries = std::move(entries)] { return entries; },
                      .finish =
                          [consume = std::move(consume)](const std::string& total) {
                            consume(total);
                            return std::string();
                          }});
  };
}

Engine::~Engine() {
  stream_.block_until = nullptr;
  stream_.gather_entries = nullptr;
  executor_.stop();
  replayer_.discard_all_recordings(tracer_);
  stream_.state.arena_cursor = stream_.state.arena_end = nullptr;
}

// Connections open on first use, and recordings keep the setting with which they were analyzed. So the first checks are
// frequent.
void Engine::check_latency(Duration now) {
  const bool is_high = messenger_.measure_high_round_trip_time().has_value();
  if (is_high) analyzer_.enable_halo_buffers();
  next_latency_check_time_ = is_high ? Duration::max() : now + latency_check_interval_;
  latency_check_interval_ = std::min<Duration>(latency_check_interval_ * 5 / 4, std::chrono::milliseconds(250));
}

void Engine::release_fragment(const Tracer::Occurrence& occurrence) {
  if (replayer_.has_no_effect(occurrence)) {
    stream_.diagnostics.get_recorder().record_fragment(*occurrence.fragment, true, stream_.report.task_position);
    publish_mark();
  } else {
    release_operations(occurrence);
  }
  executor_.retire_records();
  if (occurrence.fragment->ends_with_output) start_output_confirmation();
}

void Engine::release_operations(const Tracer::Occurrence& occurrence) {
  const std::uint64_t position = stream_.position - occurrence.fragment->position_count;
  NodeReport& report = stream_.report;
  const Release release = replayer_.begin_fragment(occurrence, executor_.get_issued_count());
  const Recording& recording = *release.recording;
  stream_.diagnostics.get_recorder().record_fragment(*occurrence.fragment, release.is_replayed, report.task_position,
                                                     recording.operations);
  if (release.is_replayed) {
    report.tasks_replayed += recording.task_count;
    if (release.worker_schedule != nullptr) report.tasks_compiled += recording.task_count;
  } else {
    report.tasks_analyzed += recording.task_count;
    if (occurrence.is_mispredicted) ++report.mismatch_count;
    if (const Duration delay = stream_.context.options.analysis_delay; delay.count() != 0) {
      stream_.context.clock->sleep_for(delay * recording.task_count);
    }
  }
  if (recording.operations.empty()) {
    publish_mark();
  } else {
    executor_.begin_release(position);
    // The mark comes first: futures for this fragment may fill a peer's window until it has the mark's credit.
    publish_mark();
    executor_.wait_for_memory();
    if (executor_.release(release, position)) report.tasks_with_stored_rounds += recording.task_count;
  }
  replayer_.end_fragment(occurrence, tracer_);
}

void Engine::start_output_confirmation() {
  const auto count_tasks = [this, end = mark_.position] {
    OutputService* outputs = stream_.context.outputs.get();
    return std::string(view_bytes(outputs != nullptr ? outputs->count_staged_tasks(end) : 0));
  };
  ++open_confirmation_count_;
  collectives_.start(mark_, {.purpose = Collectives::Purpose::output,
                             .is_fence = true,
                             .contribute = count_tasks,
                             .merge = create_fold(Reduction::sum, ScalarType::uint64),
                             .on_result = [this, end = mark_.position](const std::string& total) {
                               output_task_count_ = std::max(output_task_count_, parse_payload<std::uint64_t>(total));
                               --open_confirmation_count_;
                               stream_.confirm_outputs(end);
                             }});
  const auto can_continue = [this] {
    return !stream_.context.outputs || open_confirmation_count_ < stream_.context.outputs->get_max_confirmation_count();
  };
  if (!can_continue()) stream_.block_until(can_continue);
}

bool Engine::are_outputs_published() {
  return open_confirmation_count_ == 0 && stream_.context.outputs->is_published(output_task_count_);
}

void Engine::publish_mark() {
  mark_ = {stream_.position, detail::mix_hash(stream_.get_logical_digest(), tracer_.get_boundary_digest())};
  divergence_detector_.add_mark(mark_);
}

void Engine::send_to_children(Control type, std::string_view payload) {
  for (const NodeTree::Child child : get_control_tree().children) messenger_.send_control(child.node, type, payload);
}

void Engine::remove_keys(const RetiredKeys& keys) {
  replayer_.leave_trace();
  executor_.call_when_retired([memory = local_data_.remove_keys(keys)] {}, keys.bytes / stream_.layout.node_count);
}

void Engine::release_tile_operations(std::shared_ptr<TileOperations> operations) {
  const Recording& recording = *operations->recording;
  const std::uint64_t first_operation = executor_.get_issued_count();
  executor_.begin_release(stream_.position - 1);
  executor_.release({&recording, &recording.links}, stream_.position - 1);
  recording.links.apply_exit(first_operation, executor_.get_first_pending());
  executor_.retain(std::move(operations));
}

void Engine::release_snapshots() {
  replayer_.prepare_snapshots();
  for (const Handle handle : stream_.registry.list_live_fields()) {
    LocalField& field = local_data_.get_field(stream_.registry.find_field_key(handle));
    const auto reuse_tile = [&](std::uint32_t tile) {
      return stream_.context.checkpoints->reuse_tile({field.slot, tile});
    };
    if (auto snapshots = analyzer_.plan_snapshot(field, reuse_tile); !snapshots->slices.empty())
      release_tile_operations(std::move(snapshots));
  }
}

ShareChange Engine::apply_moves(std::span<const TileMove> moves) {
  for (const Handle handle : stream_.registry.list_live_fields())
    local_data_.get_field(stream_.registry.find_field_key(handle));
  stream_.tile_map.apply_moves(moves);
  tracer_.invalidate_owners();
  ShareChange change = local_data_.apply_moves(moves);
  if (change.removed_memory) {
    replayer_.leave_trace();
    replayer_.discard_all_recordings(tracer_);
    stream_.diagnostics.get_recorder().record_share_change();
  }
  return change;
}

// All nodes release their transfers in one order, so a node that the window blocks waits only for earlier ones.
void Engine::release_transfers(ShareChange change) {
  absl::flat_hash_map<std::uint32_t, std::uint64_t> message_counts;
  std::vector<TileTransfer> batch;
  std::size_t batch_bytes = 0;
  const auto release_batch = [&] {
    executor_.wait_for_memory();
    release_tile_operations(analyzer_.plan_transfers(std::exchange(batch, {}), message_counts));
    batch_bytes = 0;
  };
  for (const TileTransfer& transfer : change.transfers) {
    for (std::size_t offset = 0; offset < transfer.memory.size(); offset += max_transfer_bytes) {
      const std::size_t size = std::min(max_transfer_bytes, transfer.memory.size() - offset);
      batch.emplace_back(transfer).memory = transfer.memory.subspan(offset, size);
      batch_bytes += size;
      if (batch_bytes >= transfer_batch_bytes || batch.size() == max_transfer_batch_size) release_batch();
    }
  }
  if (!batch.empty()) release_batch();
  executor_.retain(std::move(change.removed_memory));
}

}  // namespace reprise
