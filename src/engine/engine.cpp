#include "engine/engine.hpp"

#include <fmt/format.h>

#include <bit>

namespace reprise {
namespace {

constexpr std::uint32_t max_node_count = 1 << 20;
constexpr std::uint32_t max_worker_count = 4096;

NodeLayout validate_context(const NodeContext& context) {
  const RuntimeOptions& options = context.options;
  const auto require = [](bool condition, std::string_view name, std::uint64_t value, std::string_view expected) {
    if (!condition) throw Error(fmt::format("the runtime option {} is {}, but must be {}", name, value, expected));
  };
  require(options.node_count >= 1 && options.node_count <= max_node_count, "node_count", options.node_count,
          "1 to 2^20");
  require(options.node_index < options.node_count, "node_index", options.node_index, "below node_count");
  require(options.worker_count >= 1 && options.worker_count <= max_worker_count, "worker_count", options.worker_count,
          "1 to 4096");
  require(std::has_single_bit(options.window_size) && options.window_size <= 1U << 24, "window_size",
          options.window_size, "a power of two up to 2^24");
  require(options.mean_fragment_length >= 1 && options.mean_fragment_length <= 1U << 16, "mean_fragment_length",
          options.mean_fragment_length, "1 to 65536");
  if (!context.transport) throw Error("a parallel runtime needs a transport");
  return {options.node_index, options.node_count};
}

/// Issuing ahead hides waits for other nodes and workers. With neither, a small window keeps operations in the cache.
std::uint32_t get_window_size(const RuntimeOptions& options) {
  return options.node_count == 1 && options.worker_count == 1 ? std::min(options.window_size, 1024U)
                                                              : options.window_size;
}

TracerOptions get_tracer_options(const RuntimeOptions& options) {
  return {options.is_tracing, options.is_hash_constant, options.mean_fragment_length, options.trace_cache_bytes};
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
          .is_checked = options.is_checked};
}

}  // namespace

Engine::Engine(Stream& stream, Executor::TickHandler on_tick)
    : stream(stream),
      layout(validate_context(stream.context)),
      local_data(stream.registry, layout),
      analyzer(stream.registry, local_data, layout, stream.context.options.worker_count,
               get_window_size(stream.context.options)),
      replayer(analyzer, local_data,
               {.is_enabled = !stream.context.options.is_replay_disabled,
                // A launch that runs here takes about four times more memory recorded than as words.
                .cache_bytes = 4 * stream.context.options.trace_cache_bytes,
                .retain = [this](std::shared_ptr<void> memory) { executor.retain(std::move(memory)); },
                .get_first_pending = [this] { return executor.get_first_pending(); }}),
      tracer(stream.registry, layout, get_tracer_options(stream.context.options), stream.state.cursor,
             {[this](Fragment& fragment) {
                this->stream.diagnostics.get_recorder().record_eviction(fragment);
                replayer.discard_recordings(fragment);
              },
              [this](Trace& trace) { replayer.discard_links(trace); },
              std::bind_front(&StreamRecorder::record_abandoned_prediction, &stream.diagnostics.get_recorder())}),
      messenger(*stream.context.transport, layout, stream.context.options.peer_credit_bytes,
                stream.diagnostics.get_profiler()),
      executor(get_execution_options(stream), stream.state,
               Tracer::get_max_fragment_length(get_tracer_options(stream.context.options)) + 1, *stream.context.clock,
               *stream.context.transport, messenger, std::move(on_tick)),
      collectives(layout, messenger, executor),
      divergence_detector(layout, stream.context.options.stall_report_interval, messenger, executor, collectives) {}

void Engine::release_fragment() {
  const Tracer::Occurrence occurrence = tracer.end_fragment();
  Fragment& fragment = *occurrence.fragment;
  NodeReport& report = stream.report;
  stream.add_launches(fragment);
  report.boundary_digest = tracer.get_boundary_digest();
  if (report.is_fast_forwarding) {
    stream.diagnostics.get_recorder().record_skipped_fragment(fragment);
  } else if (replayer.has_no_effect(occurrence)) {
    stream.diagnostics.get_recorder().record_fragment(fragment, true, report.task_position);
    publish_mark();
  } else {
    release_operations(occurrence);
  }
  const bool ends_with_output = fragment.ends_with_output;
  executor.retire_records();
  if (stream.registry.should_collect()) collect_retired_keys();
  if (ends_with_output && !report.is_fast_forwarding) start_output_confirmation();
}

void Engine::release_operations(const Tracer::Occurrence& occurrence) {
  const std::uint64_t position = stream.position - occurrence.fragment->position_count;
  NodeReport& report = stream.report;
  const Release release = replayer.begin_fragment(occurrence, executor.get_issued_count());
  const Recording& recording = *release.recording;
  stream.diagnostics.get_recorder().record_fragment(*occurrence.fragment, release.is_replayed, report.task_position);
  if (release.is_replayed) {
    report.tasks_replayed += recording.task_count;
  } else {
    report.tasks_analyzed += recording.task_count;
    if (occurrence.is_mispredicted) ++report.mismatch_count;
    if (const Duration delay = stream.context.options.analysis_delay; delay.count() != 0) {
      stream.context.clock->sleep_for(delay * recording.task_count);
    }
  }
  if (recording.operations.empty()) {
    publish_mark();
  } else {
    executor.begin_release(position);
    // The mark comes first: futures for this fragment may fill a peer's window until it has the mark's credit.
    publish_mark();
    executor.wait_for_memory();
    executor.release(release, position);
  }
  replayer.end_fragment(occurrence, tracer);
}

void Engine::start_output_confirmation() {
  collectives.start(mark,
                    {.purpose = Collectives::Purpose::output,
                     .is_fence = true,
                     .on_result = [this, end = mark.position](const std::string&) { stream.confirm_outputs(end); }});
}

void Engine::publish_mark() {
  mark = {stream.position, detail::mix_hash(stream.get_logical_digest(), tracer.get_boundary_digest())};
  divergence_detector.add_mark(mark);
}

void Engine::collect_retired_keys() {
  replayer.leave_trace();
  const RetiredKeys keys = stream.registry.collect_retired_keys();
  executor.call_when_retired([memory = local_data.remove_keys(keys)] {}, keys.bytes / layout.node_count);
  if (keys.are_keys_recycled) tracer.clear();
}

}  // namespace reprise
