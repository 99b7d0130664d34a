// Runs the stream on one node of a cluster. While the process only follows the stream, it has no engine.
#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "engine/direct_read.hpp"
#include "files/server_link.hpp"
#include "runtime/backend.hpp"
#include "runtime/process_lifecycle.hpp"
#include "runtime/stall_detector.hpp"
#include "stream/combination.hpp"

namespace reprise {
namespace {

constexpr std::uint32_t max_node_count = 1 << 20;
constexpr std::uint32_t max_worker_count = 4096;

const RuntimeOptions& validate_options(const RuntimeOptions& options) {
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
  return options;
}

TracerOptions get_tracer_options(const RuntimeOptions& options) {
  return {options.is_tracing, options.is_hash_constant, options.mean_fragment_length, options.trace_cache_bytes,
          options.mean_trace_weight};
}

class ParallelBackend final : public Backend {
 public:
  explicit ParallelBackend(Stream& stream)
      : stream_(stream), lifecycle_(stream, get_tracer_options(validate_options(stream.context.options))) {}

  void grow_arena(std::size_t size) override { get_epoch().get_executor().grow_arena(size); }
  void hold_futures(const detail::LaunchRecord& record) override { get_epoch().get_executor().hold_futures(record); }

  std::uint64_t append_launch(LaunchView launch, CallSite site) override {
    const std::uint64_t offset = tracer_.count_unreleased_positions();
    resumer_.record_launch(launch, site, offset);
    const std::uint64_t position_count = offset + launch.get_position_count();
    const bool is_last =
        position_count >= resumer_.get_remaining_positions() || stream_.context.options.are_launches_synchronous;
    const Action action = tracer_.append_launch(launch, is_last);
    stream_.diagnostics.get_recorder().record_launch(launch, site);
    if (!is_fast_forwarding()) get_epoch().record_task_type(launch.get_task());
    return action.word;
  }

  void end_fragment() override {
    release_fragment();
    lifecycle_.pass_candidate();
  }

  void restore_if_reached() override {
    if (resumer_.get_remaining_positions() == 0 && !tracer_.has_unreleased_launches()) lifecycle_.pass_boundary();
  }

  void collect_retired_keys() override {
    release_launches();
    free_retired_keys();
    lifecycle_.return_to_program();
  }

  void route_future(FutureState& future, Action consumer, std::size_t ordinal) override {
    const std::uint32_t destination = consumer.get_owner();
    const MessageKey key{stream_.position + consumer.get_position_offset(), make_tag(MessageKind::future, ordinal)};
    future.record_use(key.position);
    if (future.is_replicated || future.owner == destination || future.is_restored || is_fast_forwarding()) return;
    get_epoch().get_future_router().route_future(future, destination, key);
  }

  void replicate_future(FutureState& future) override {
    begin_call(Call::replicate, future.position);
    start_replication(future);
    lifecycle_.pass_boundary();
  }

  void wait_for_future(FutureState& future, CallSite site) override {
    begin_call(Call::wait, future.position);
    future.record_use(stream_.position - 1);
    future.is_logged = true;
    start_replication(future);
    if (!lifecycle_.call_interruptibly([&](EpochRuntime& epoch) { epoch.wait_for_value(future); })) {
      future.value = resumer_.read_wait_result(site);
    } else {
      resumer_.append_wait_result(future.value);
      lifecycle_.call_interruptibly([&](EpochRuntime& epoch) { epoch.get_engine().tune_collectives(); });
    }
    lifecycle_.pass_candidate();
  }

  bool read_directly(LaunchView read, std::span<std::byte> destination, CallSite site) override {
    release_launches();
    lifecycle_.return_to_program();
    if (resumer_.get_remaining_positions() == 1) return false;  // The checkpoint holds the launch's future.
    resumer_.record_launch(read, site, 0);
    LaunchTotals totals;
    totals.add_launch(stream_.registry, read);
    stream_.add_launches(totals);
    begin_call(Call::wait, stream_.position - 1);
    const bool is_read = lifecycle_.call_interruptibly([&](EpochRuntime& epoch) {
      read_elements_in_pieces(stream_, epoch.get_engine(), read.get_access(0), destination);
      epoch.wait_for_identity();
      epoch.compare_forcing();
    });
    if (!is_read) {
      copy_read_result(resumer_.read_wait_result(site), destination);
    } else {
      resumer_.append_wait_result(view_elements(destination));
    }
    lifecycle_.pass_candidate();
    return true;
  }

  void wait_for_local_tasks() override {
    release_launches();
    lifecycle_.call_interruptibly(
        [&](EpochRuntime& epoch) { epoch.block_until([&] { return epoch.get_executor().is_drained(); }); });
    lifecycle_.return_to_program();
  }

  DynamicFuture combine_futures(std::optional<Reduction> reduction, ElementType result_type,
                                std::span<detail::FutureHeader* const> futures) override {
    begin_call(Call::combine, hash_combination(reduction, futures));
    DynamicFuture result = stream_.create_call_result(result_type);
    lifecycle_.call_interruptibly([&](EpochRuntime& epoch) {
      epoch.get_future_router().start_combination(reduction, futures, get_state(result.get_header()));
    });
    lifecycle_.pass_candidate();
    return result;
  }

  DynamicFuture request_checkpoint(std::string_view name, bool is_after_load) override {
    const auto released_futures = stream_.hold_released_futures();
    const std::uint64_t previous_digest = stream_.state.argument_digest;
    begin_call(Call::checkpoint);
    resumer_.record_request(previous_digest);
    DynamicFuture result = stream_.create_call_result(element_type_of<std::uint64_t>);
    get_state(result.get_header()).value = view_bytes(stream_.report.task_position);
    lifecycle_.call_interruptibly([&](EpochRuntime& epoch) {
      epoch.get_checkpointer().request_checkpoint(get_state(result.get_header()), name, is_after_load);
    });
    lifecycle_.pass_boundary();
    return result;
  }

  void wait_for_checkpoint() override {
    release_launches();
    lifecycle_.call_interruptibly(
        [&](EpochRuntime& epoch) { epoch.block_until([&] { return epoch.get_checkpointer().is_acknowledged(); }); });
    lifecycle_.return_to_program();
  }

  void flush_outputs() override {
    begin_call(Call::flush_outputs);
    lifecycle_.call_interruptibly([&](EpochRuntime& epoch) {
      if (!stream_.context.outputs) return;
      epoch.run_collective({.is_fence = true});
      stream_.confirm_outputs(stream_.position);
      stream_.context.outputs->start_flush();
      epoch.block_until([this] { return stream_.context.outputs->is_flushed(); });
    });
    lifecycle_.pass_candidate();
  }

  [[nodiscard]] std::uint64_t count_unreleased_positions() const override {
    return tracer_.peek_unreleased_positions();
  }

  std::uint64_t get_oldest_task_position() override {
    return is_fast_forwarding() ? Backend::get_oldest_task_position()
                                : get_epoch().get_executor().get_oldest_position();
  }

  void wait_for_outputs(Duration min_duration, bool should_drain) override {
    stream_.context.clock->sleep_for(min_duration);
    if (is_fast_forwarding()) return;
    // A node that waits for node 0 calls this repeatedly, and must serve the other nodes meanwhile.
    stream_.context.transport->wake();
    EpochRuntime& epoch = get_epoch();
    const Duration idle_time = epoch.get_executor().get_idle_time();
    epoch.block_until([&] {
      const bool has_served = min_duration == Duration::zero() || epoch.get_executor().get_idle_time() != idle_time;
      return has_served && (!should_drain || epoch.get_executor().is_drained()) &&
             epoch.get_engine().are_outputs_published();
    });
    epoch.get_executor().send_ready_messages();  // The ServiceThread would take longer.
  }

  bool exchange_loop_state(detail::LoopState& state) override {
    if (!resumer_.accept_loop_state(state)) return false;
    begin_call(Call::loop_state);
    if (!resumer_.has_loop()) lifecycle_.enter_loop();
    const bool has_jumped = resumer_.exchange_loop_state(state);
    lifecycle_.pass_boundary();
    return has_jumped;
  }

  void flush_launches() override {
    release_launches();
    if (!is_fast_forwarding()) get_epoch().get_executor().send_ready_messages();
    lifecycle_.return_to_program();
  }

  void mark_time() override {
    begin_call(Call::mark_time);
    if (!is_fast_forwarding()) {
      get_epoch().get_executor().call_when_retired([this] { stream_.time_marks.add_mark(); },
                                                   sizeof(std::function<void()>));
    }
    lifecycle_.pass_candidate();
  }

  std::vector<double> collect_times() override {
    begin_call(Call::collect_times);
    auto times = resumer_.collect_times([this] {
      // The nodes are idle after this fence, so they see its result within the latency of the tree.
      get_epoch().run_collective({.is_fence = true});
      TimeMarks& marks = stream_.time_marks;
      const Duration event_time = marks.get_run_time();
      return get_epoch().run_collective(
          {.contribute = [&] { return marks.take_offsets(event_time); },
           .merge = create_fold(Reduction::max, ScalarType::float64),
           .finish = [&](const std::string& offsets) { return marks.take_marks(offsets, event_time); },
           .ordinal = 1});
    });
    lifecycle_.pass_candidate();
    return times;
  }

  Statistics collect_statistics() override {
    begin_call(Call::statistics);
    const Statistics total = resumer_.collect_statistics([this] {
      return get_epoch().run_collective(
          {.contribute = [this] { return std::string(view_bytes(stream_.get_statistics())); },
           .merge = create_fold(Reduction::sum, ScalarType::uint64)});
    });
    lifecycle_.pass_candidate();
    return total;
  }

  void finish() override {
    const auto released_futures = stream_.hold_released_futures();
    release_launches();
    lifecycle_.return_to_program();
    lifecycle_.end_fast_forward();
    CheckpointMetadata final_metadata = resumer_.create_metadata();
    begin_call(Call::finish);
    stream_.report.is_finishing = true;
    stream_.report_progress();
    get_epoch().finish_run(std::move(final_metadata));
    stream_.finish();
  }

  void abort_run(const std::string& message) override { lifecycle_.abort_run(message); }

 private:
  [[nodiscard]] bool is_fast_forwarding() const { return stream_.is_following(); }
  /// The process must not be fast-forwarding.
  EpochRuntime& get_epoch() { return *lifecycle_.get_epoch(); }

  /// Ends the current fragment, which must have a launch.
  void release_fragment() {
    const Tracer::Occurrence occurrence = tracer_.end_fragment();
    stream_.add_launches(*occurrence.fragment);
    stream_.report.boundary_digest = tracer_.get_boundary_digest();
    if (is_fast_forwarding()) {
      stream_.diagnostics.get_recorder().record_skipped_fragment(*occurrence.fragment);
    } else {
      stream_.pause_program_timer();
      update_stall_detector();
      files::report_release(stream_.position);
      const bool is_awaited = stream_.context.options.are_outputs_synchronous && occurrence.fragment->ends_with_output;
      lifecycle_.call_interruptibly([&](EpochRuntime& epoch) {
        epoch.release_fragment(occurrence);
        if (stream_.context.options.are_launches_synchronous) wait_for_tasks(epoch);
        if (is_awaited) wait_for_publication(epoch);
      });
    }
    if (stream_.registry.should_collect()) free_retired_keys();
  }

  /// The program may wait under a recursive lock, as that of h5py, which only tasks on its thread can take.
  void update_stall_detector() {
    const RuntimeOptions& options = stream_.context.options;
    const auto extent =
        options.are_launches_synchronous ? StallDetector::Extent::all_tasks : StallDetector::Extent::process;
    if (options.worker_count == 1) {
      stall_detector_.reset();
    } else if ((!stall_detector_ || stall_extent_ != extent) && files::has_server()) {
      stall_detector_.emplace(files::report_stalled_launch, stall_extent_ = extent);
    }
  }

  [[gnu::noinline]] static void wait_for_tasks(EpochRuntime& epoch) {
    epoch.block_until([&] { return epoch.get_executor().is_drained(); });
    epoch.get_executor().send_ready_messages();
  }

  /// Blocks on every node until node 0 has published the output of the launch that was just released.
  [[gnu::noinline]] void wait_for_publication(EpochRuntime& epoch) const {
    std::optional<StallDetector> detector;  // See update_stall_detector().
    if (stream_.context.options.worker_count > 1 && files::has_server())
      detector.emplace(files::report_stalled_launch, StallDetector::Extent::all_tasks);
    epoch.block_until([&] { return epoch.get_engine().are_outputs_published(); });
    epoch.run_collective({.purpose = Collectives::Purpose::output, .ordinal = 1});
    files::report_published_outputs();
  }

  /// No launch may be unreleased.
  [[gnu::noinline]] void free_retired_keys() {
    const RetiredKeys keys = stream_.registry.collect_retired_keys();
    if (!is_fast_forwarding()) get_epoch().get_engine().remove_keys(keys);
    if (keys.are_keys_recycled) tracer_.remove_obsolete_fragments();
  }

  /// Starts a call of the backend, which must end with ProcessLifecycle::return_to_program.
  void release_launches() {
    if (tracer_.has_unreleased_launches()) release_fragment();
    if (!is_fast_forwarding()) stream_.pause_program_timer();
  }

  void begin_call(Call call, std::uint64_t argument = 0) {
    release_launches();
    if (call == Call::wait || call == Call::combine) tracer_.record_call();
    stream_.add_call(call, argument);
    lifecycle_.call_interruptibly([](EpochRuntime& epoch) { epoch.get_engine().publish_mark(); });
  }

  void start_replication(FutureState& future) {
    if (std::exchange(future.is_replicated, true) || future.is_restored) return;
    lifecycle_.call_interruptibly([&](EpochRuntime& epoch) { epoch.get_future_router().start_replication(future); });
  }

  Stream& stream_;
  ProcessLifecycle lifecycle_;
  Tracer& tracer_ = lifecycle_.get_tracer();
  Resumer& resumer_ = lifecycle_.get_resumer();
  std::optional<StallDetector> stall_detector_;
  StallDetector::Extent stall_extent_{};
};

}  // namespace

std::unique_ptr<Backend> create_parallel_backend(Stream& stream) { return std::make_unique<ParallelBackend>(stream); }

}  // namespace reprise
