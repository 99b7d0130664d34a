// Runs the stream on one node of a cluster. While the process only follows the stream, it has no engine.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "data/reduction.hpp"
#include "engine/checkpointer.hpp"
#include "engine/direct_read.hpp"
#include "engine/placement_controller.hpp"
#include "output/setup_guard.hpp"
#include "runtime/backend.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr Duration drain_timeout = 30s;
constexpr Duration abort_drain_timeout = 1s;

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
  return {options.is_tracing, options.is_hash_constant, options.mean_fragment_length, options.trace_cache_bytes};
}

auto create_fold(Reduction reduction, ScalarType scalar) {
  return [=](std::string& total, std::string_view part) {
    fold_values(reduction, scalar, std::as_writable_bytes(std::span(total).first(std::min(total.size(), part.size()))),
                part.data());
  };
}

/// A node that has joined at a handover lacks the earliest marks.
void merge_times(std::string& total, std::string_view part) {
  if (total.size() < part.size()) total.insert(0, part.substr(0, part.size() - total.size()));
  fold_values(Reduction::max, ScalarType::float64, std::as_writable_bytes(std::span(total).last(part.size())),
              part.data());
}

/// Sets the members of `request` from which Collectives chooses a pattern.
void describe_reduction(Collectives::Request& request, Reduction reduction, ElementType type,
                        const std::vector<detail::FutureHeader*>& futures) {
  if (reduction == Reduction::sum) {
    for (detail::FutureHeader* future : futures) request.reduction_bytes += get_state(future).point_count * type.size;
  } else if (type.size != 0) {
    request.reduction_bytes = type.size;
    request.is_finished_locally = true;
    request.merge = create_fold(reduction, type.scalar);
  }
}

class ParallelBackend final : public Backend {
 public:
  explicit ParallelBackend(Stream& stream)
      : stream_(stream),
        tracer_(stream.registry, stream.tile_map, stream.layout,
                get_tracer_options(validate_options(stream.context.options)), stream.state.cursor,
                create_tracer_listener()),
        resumer_(stream, [this](std::uint32_t key, std::uint32_t tile) {
          return engine_->get_local_data().get_field(key).storage.get_memory(tile);
        }) {
    if (!is_fast_forwarding()) start_engine();
    stream_.report_progress();
  }
  ~ParallelBackend() override {
    if (engine_) engine_->get_executor().stop();
  }

  void grow_arena(std::size_t size) override { engine_->get_executor().grow_arena(size); }
  void hold_futures(const detail::LaunchRecord& record) override { engine_->get_executor().hold_futures(record); }

  std::uint64_t append_launch(LaunchView launch, CallSite site) override {
    const std::uint64_t offset = tracer_.count_unreleased_positions();
    resumer_.record_launch(launch, site, offset);
    const std::uint64_t position_count = offset + launch.get_position_count();
    const Action action = tracer_.append_launch(launch, position_count >= resumer_.get_remaining_positions());
    stream_.diagnostics.get_recorder().record_launch(launch, site);
    return action.word;
  }

  void end_fragment() override {
    release_fragment();
    pass_candidate();
  }

  void collect_retired_keys() override {
    release_launches();
    free_retired_keys();
    predict();
  }

  void route_future(FutureState& future, Action consumer, std::size_t ordinal) override {
    const std::uint32_t node = stream_.layout.node_index;
    const std::uint32_t destination = consumer.get_owner();
    const MessageKey key{stream_.position + consumer.get_position_offset(), make_tag(MessageKind::future, ordinal)};
    future.record_use(key.position);
    if (future.is_replicated || future.owner == destination || future.is_restored || is_fast_forwarding()) return;
    if (destination == node && !std::exchange(future.is_expected, true)) {
      engine_->get_messenger().expect(
          future.owner, key, [set_value = create_setter(future)](Payload value) { set_value(value.take_string()); });
    } else if (future.owner == node &&
               std::count(future.destinations.begin(), future.destinations.end(), destination) == 0) {
      future.destinations.push_back(destination);
      future.call_when_ready(
          [this, &future, destination, key] { engine_->get_messenger().send(destination, key, future.value); });
    }
  }

  void replicate_future(FutureState& future) override {
    begin_call(Call::replicate, future.position);
    start_replication(future);
    end_call_without_candidate();
  }

  void wait_for_future(FutureState& future, CallSite site) override {
    begin_call(Call::wait, future.position);
    future.record_use(stream_.position - 1);
    start_replication(future);
    if (is_fast_forwarding()) {
      future.value = resumer_.read_wait_result(site);
    } else {
      if (load_monitor_) load_monitor_->record_wait(future.position);
      engine_->get_executor().set_awaited_future(future.position);
      block_until([&] { return future.is_ready && replicating_count_ == 0 && identity_exchange_->is_verified(); });
      engine_->get_executor().set_awaited_future(std::nullopt);
      resumer_.append_wait_result(future.value);
      engine_->tune_collectives();
    }
    pass_candidate();
  }

  bool read_directly(LaunchView read, std::span<std::byte> destination, CallSite site) override {
    release_launches();
    predict();
    if (resumer_.get_remaining_positions() == 1) return false;  // The checkpoint holds the launch's future.
    resumer_.record_launch(read, site, 0);
    LaunchTotals totals;
    totals.add_launch(read, compute_token(stream_.registry, read));
    stream_.add_launches(totals);
    begin_call(Call::wait, stream_.position - 1);
    if (is_fast_forwarding()) {
      resumer_.read_wait_result(site).copy(reinterpret_cast<char*>(destination.data()), destination.size());
    } else {
      read_elements_in_pieces(stream_, *engine_, read.get_access(0), destination);
      block_until([this] { return identity_exchange_->is_verified(); });
      resumer_.append_wait_result(view_elements(destination));
    }
    pass_candidate();
    return true;
  }

  void wait_for_local_tasks() override {
    release_launches();
    predict();
    if (!is_fast_forwarding()) block_until([this] { return engine_->get_executor().is_drained(); });
  }

  DynamicFuture combine_futures(std::optional<Reduction> reduction, ElementType result_type,
                                const std::vector<detail::FutureHeader*>& futures) override {
    Collectives::Request request;

    for (std::size_t ordinal = 0; ordinal < futures.size(); ++ordinal) {
      FutureState& future = get_state(futures[ordinal]);

      if (future.is_list || future.owner == stream_.layout.node_index) request.futures.emplace_back(ordinal, future);
    }
    begin_call(Call::combine, hash_combination(reduction, futures));
    DynamicFuture result = stream_.create_call_result(result_type);
    if (!is_fast_forwarding()) {
      for (const auto& [ordinal, future] : request.futures) future->combined_position = result.get_header()->position;
      request.result = &get_state(result.get_header());
      request.finish = [=, environment = get_float_environment()](const std::string& entries) {
        const FloatEnvironmentScope scope(environment);
        return combine_entries(reduction, result_type, entries);
      };
      request.on_result = create_setter(get_state(result.get_header()));
      if (reduction) {
        describe_reduction(request, *reduction, result_type, futures);
      } else {
        limit_open_gathers(request);
      }
      engine_->start_collective(std::move(request));
    }
    pass_candidate();
    return result;
  }

  DynamicFuture request_checkpoint(std::string_view name) override {
    const std::uint64_t previous_digest = stream_.state.argument_digest;
    begin_call(Call::checkpoint);
    resumer_.record_request(previous_digest);
    DynamicFuture result = stream_.create_call_result(element_type_of<std::uint64_t>);
    get_state(result.get_header()).value = view_bytes(stream_.report.task_position);
    if (!is_fast_forwarding()) take_role(checkpointer_->request_checkpoint(get_state(result.get_header()), name));
    end_call_without_candidate();
    return result;
  }

  void wait_for_checkpoint() override {
    release_launches();
    if (!is_fast_forwarding()) block_until([this] { return checkpointer_->is_acknowledged(); });
    predict();
  }

  void flush_outputs() override {
    begin_call(Call::flush_outputs);
    if (!is_fast_forwarding() && stream_.context.outputs) {
      bool is_confirmed = false;
      engine_->start_collective({.is_fence = true, .on_result = [&](const std::string&) { is_confirmed = true; }});
      block_until([&] { return is_confirmed; });
      stream_.confirm_outputs(stream_.position);
      stream_.context.outputs->start_flush();
      block_until([this] { return stream_.context.outputs->is_flushed(); });
    }
    pass_candidate();
  }

  bool exchange_loop_state(detail::LoopState& state) override {
    begin_call(Call::loop_state);
    if (!resumer_.has_loop()) keep_standby_at_loop_start();
    const bool has_jumped = resumer_.exchange_loop_state(state);
    end_call_without_candidate();
    return has_jumped;
  }

  void flush_launches() override {
    release_launches();
    predict();
    if (!is_fast_forwarding()) engine_->get_executor().send_ready_messages();
  }

  void mark_time() override {
    begin_call(Call::mark_time);
    if (!is_fast_forwarding()) {
      engine_->get_executor().call_when_retired(
          [this] { times_.push_back(std::chrono::duration<double>(stream_.context.clock->get_time()).count()); },
          sizeof(std::function<void()>));
    }
    pass_candidate();
  }

  std::vector<double> collect_times() override {
    const auto contribute = [this] { return std::string(view_elements(std::exchange(times_, {}))); };
    return detail::decode_result<std::vector<double>>(
        call_collective(Call::collect_times, {.is_fence = true, .contribute = contribute, .merge = merge_times}));
  }

  Statistics collect_statistics() override {
    const auto contribute = [this] {
      const NodeReport& report = stream_.report;
      return std::string(view_bytes(Statistics{report.tasks_analyzed + report.tasks_replayed, report.tasks_analyzed,
                                               report.tasks_replayed, report.mismatch_count}));
    };
    const std::string total = call_collective(
        Call::statistics, {.contribute = contribute, .merge = create_fold(Reduction::sum, ScalarType::uint64)});
    // The counters restart with each engine, but the program must not see them fall.
    std::string sum(view_bytes(earlier_statistics_));
    create_fold(Reduction::sum, ScalarType::uint64)(sum, total);
    return last_statistics_ = parse_payload<Statistics>(sum);
  }

  void finish() override {
    release_launches();
    predict();
    if (is_fast_forwarding()) {
      resumer_.check_final_target();
      restore_checkpoint();
    }
    CheckpointMetadata final_metadata = resumer_.create_metadata();
    begin_call(Call::finish);
    stream_.report.is_finishing = true;
    stream_.report_progress();
    migrator_->close();
    if (load_monitor_) load_monitor_->close();
    if (const auto controller = std::move(placement_controller_)) controller->close();
    checkpointer_->finish_run(std::move(final_metadata));
    // The last result may still wait for a child's credit, and the child waits for that result.
    const Duration deadline = stream_.context.clock->get_time() + drain_timeout;
    block_until([&] {
      return !engine_->get_messenger().has_deferred_messages() || stream_.context.clock->get_time() >= deadline;
    });
    drain_messages(drain_timeout);
    engine_->get_executor().stop();
    stream_.finish();
  }

  void abort_run(const std::string& message) override {
    if (!engine_ && !stream_.context.transport) return;
    if (!engine_) start_engine();
    if (const auto parent = engine_->get_control_tree().parent) {
      engine_->get_messenger().send_control(*parent, Control::abort, message);
    }
    engine_->send_to_children(Control::abort, message);
    drain_messages(abort_drain_timeout);
    engine_->get_executor().stop();
  }

 private:
  [[nodiscard]] bool is_fast_forwarding() const { return stream_.is_following(); }
  void predict() { tracer_.predict(resumer_.get_remaining_positions()); }

  Tracer::Listener create_tracer_listener() {
    return {[this](Fragment& fragment) {
              stream_.diagnostics.get_recorder().record_eviction(fragment);
              if (engine_) engine_->discard_recordings(fragment);
            },
            [this](Trace& trace) {
              if (engine_) engine_->discard_links(trace);
            },
            std::bind_front(&StreamRecorder::record_abandoned_prediction, &stream_.diagnostics.get_recorder())};
  }

  void start_engine() {
    stream_.tile_map = resumer_.choose_tile_map();
    engine_ = std::make_unique<Engine>(stream_, tracer_, std::bind_front(&ParallelBackend::on_tick, this));
    identity_exchange_ = std::make_unique<IdentityExchange>(stream_, *engine_);
    checkpointer_ = std::make_unique<Checkpointer>(stream_, *engine_, resumer_, *identity_exchange_);
    migrator_ = std::make_unique<Migrator>(stream_, *engine_);
    if (stream_.layout.node_count > 1 && !stream_.context.options.is_placement_static) {
      load_monitor_ = std::make_unique<LoadMonitor>(stream_, *engine_);
      if (stream_.layout.node_index == 0) {
        placement_controller_ = std::make_unique<PlacementController>(stream_, *load_monitor_, *migrator_);
      }
    }
    engine_->get_messenger().set_control_handler(
        Control::abort, [](std::uint32_t, std::string_view message) { throw Error(std::string(message)); });
    engine_->publish_mark();
  }

  [[gnu::noinline]] void restore_checkpoint() {
    close_setup_guard();
    // The processes of an epoch have come here in different ways, and must find the same boundaries from now on.
    const TracerOptions options = tracer_.get_options();
    tracer_.clear();
    stream_.registry.forget_destroyed_entries();
    std::destroy_at(&tracer_);
    std::construct_at(&tracer_, stream_.registry, stream_.tile_map, stream_.layout, options, stream_.state.cursor,
                      create_tracer_listener());
    start_engine();
    resumer_.restore_checkpoint();
  }

  void take_role(ProcessRole role) {
    if (role != ProcessRole::worker) [[unlikely]] {
      leave_epoch(role);
    }
  }

  [[gnu::noinline]] void leave_epoch(ProcessRole role) {
    if (role == ProcessRole::copy) {
      stream_.abandon_services();
      times_.clear();
    }
    // In the reverse order of start_engine().
    placement_controller_.reset();
    load_monitor_.reset();
    migrator_.reset();
    checkpointer_.reset();
    identity_exchange_.reset();
    engine_.reset();
    replicating_count_ = 0;
    earlier_statistics_ = last_statistics_;
    stand_by();
  }

  void close_setup_guard() {
    if (!setup_guard_) return;
    setup_guard_->close();
    setup_guard_->process_name.clear();
  }

  [[gnu::noinline]] void stand_by() {
    close_setup_guard();
    stream_.replace_context(!resumer_.has_loop());
    // The set-up code ends at the loop or at the first output.
    if (setup_guard_ && !resumer_.has_loop() && !setup_guard_->has_output_before(stream_.position)) {
      setup_guard_ = setup_guard_->get_standby_guard(getpid());
      setup_guard_->open();
    }
    resumer_.start_fast_forward();
    stream_.report_progress();
  }

  /// From the first register_loop_state(), a standby can jump to any later checkpoint.
  void keep_standby_at_loop_start() {
    close_setup_guard();
    if (stream_.context.should_fork && engine_) {
      take_role(checkpointer_->fork_standby());
    } else if (stream_.context.should_fork && stream_.context.supervisor->fork_standby(stream_.position)) {
      leave_epoch(ProcessRole::copy);
    }
    while (stream_.context.is_follower) stand_by();
  }

  /// Ends the current fragment, which must have a launch.
  void release_fragment() {
    const Tracer::Occurrence occurrence = tracer_.end_fragment();
    stream_.add_launches(*occurrence.fragment);
    stream_.report.boundary_digest = tracer_.get_boundary_digest();
    if (is_fast_forwarding()) {
      stream_.diagnostics.get_recorder().record_skipped_fragment(*occurrence.fragment);
    } else {
      if (load_monitor_) load_monitor_->record_fragment(*occurrence.fragment);
      engine_->release_fragment(occurrence);
    }
    if (stream_.registry.should_collect()) free_retired_keys();
  }

  /// No launch may be unreleased.
  [[gnu::noinline]] void free_retired_keys() {
    const RetiredKeys keys = stream_.registry.collect_retired_keys();
    if (engine_) engine_->remove_keys(keys);
    if (keys.are_keys_recycled) tracer_.remove_obsolete_fragments();
  }

  void release_launches() {
    if (tracer_.has_unreleased_launches()) release_fragment();
  }

  void begin_call(Call call, std::uint64_t argument = 0) {
    release_launches();
    if (call == Call::wait || call == Call::combine) tracer_.record_call();
    stream_.add_call(call, argument);
    if (!is_fast_forwarding()) engine_->publish_mark();
  }

  /// Ends a call or a fragment at which an automatic checkpoint may be taken, or tiles may move.
  void pass_candidate() {
    if (!is_fast_forwarding()) {
      take_role(checkpointer_->pass_candidate());
    }
    if (!is_fast_forwarding()) {
      migrator_->pass_candidate();
    }
    end_call_without_candidate();
  }

  void end_call_without_candidate() {
    if (is_fast_forwarding()) {
      while (stream_.context.is_follower && resumer_.is_target_reached()) stand_by();
      if (resumer_.is_target_reached()) restore_checkpoint();
      if (++skipped_count_ % 1024 == 0) stream_.report_periodically(stream_.context.clock->get_time());
    } else {
      engine_->get_executor().make_progress();
    }
    predict();
  }

  template <class Predicate>
  void block_until(const Predicate& is_done) {
    engine_->get_executor().run_until(is_done);
    engine_->get_executor().flush_before_return();
  }

  /// Blocks for the result, which is empty while fast-forwarding.
  std::string call_collective(Call call, Collectives::Request request) {
    begin_call(call);
    std::optional<std::string> result;
    if (!is_fast_forwarding()) {
      request.on_result = [&result](std::string total) { result = std::move(total); };
      engine_->start_collective(std::move(request));
      block_until([&] { return result.has_value(); });
    }
    pass_candidate();
    return std::move(result).value_or("");
  }

  /// A value may arrive twice, as a task's argument and by replication, and a task may already be reading it.
  static std::function<void(std::string)> create_setter(FutureState& state) {
    return [future = FutureReference(state)](std::string value) {
      if (future->is_ready) return;
      future->value = std::move(value);
      future->set_ready();
    };
  }

  /// Blocks until `request` fits into the window of bytes beside the open gathers.
  void limit_open_gathers(Collectives::Request& request) {
    engine_->get_executor().run_until([this] {
      return static_cast<std::size_t>(gather_size_.use_count() - 1) * gather_size_->get_bytes() <=
             stream_.context.options.window_bytes;
    });
    request.on_result = [size = gather_size_, set_value = std::move(request.on_result)](std::string value) {
      size->add_sample(value.size());
      set_value(std::move(value));
    };
  }

  void start_replication(FutureState& future) {
    if (std::exchange(future.is_replicated, true) || future.is_restored || is_fast_forwarding()) return;
    Collectives::Request request;
    if (future.owner == stream_.layout.node_index) request.futures.emplace_back(0, future);
    request.finish = [](const std::string& entries) { return combine_entries(std::nullopt, {}, entries); };
    // The owner has the value early, but the program sees it only after the nodes have compared their digests.
    ++replicating_count_;
    request.on_result = [this, set_value = create_setter(future)](std::string value) {
      --replicating_count_;
      set_value(std::move(value));
    };
    engine_->start_collective(std::move(request));
  }

  void drain_messages(Duration timeout) {
    engine_->get_messenger().flush();
    engine_->get_messenger().get_outbox().send_large_payloads(true);
    Transport& transport = *stream_.context.transport;
    const Duration deadline = stream_.context.clock->get_time() + timeout;
    while (transport.get_queued_bytes() != 0 && stream_.context.clock->get_time() < deadline) {
      transport.poll(10ms, [](std::uint32_t, std::string_view) {});
    }
  }

  void on_tick(Duration now, Duration idle_duration) {
    checkpointer_->on_tick(idle_duration);
    engine_->on_tick(now, idle_duration);
    if (load_monitor_) load_monitor_->make_progress();
    if (placement_controller_) placement_controller_->on_tick(now);
    if (stream_.is_report_due(now)) count_field_bytes();
    stream_.report_periodically(now);
  }

  void count_field_bytes() {
    NodeReport& report = stream_.report;
    report.field_bytes = 0;
    for (const Handle handle : stream_.registry.list_live_fields()) {
      const FieldEntry& field = stream_.registry.get_field(stream_.registry.find_field_key(handle));
      report.field_bytes += field.offsets.back() * field.type.size;
    }
  }

  Stream& stream_;
  Tracer tracer_;
  Resumer resumer_;
  std::optional<output::SetupGuard> setup_guard_ = output::SetupGuard::read_environment();
  // Null while the process follows the stream.
  std::unique_ptr<Engine> engine_;
  std::unique_ptr<IdentityExchange> identity_exchange_;
  std::unique_ptr<Checkpointer> checkpointer_;
  std::unique_ptr<Migrator> migrator_;
  std::unique_ptr<LoadMonitor> load_monitor_;                  ///< Null with one node or static placement.
  std::unique_ptr<PlacementController> placement_controller_;  ///< Also null on other nodes than node 0.
  std::shared_ptr<SizeEstimate> gather_size_ = std::make_shared<SizeEstimate>();  ///< Each open gather shares it.
  std::vector<double> times_;
  Statistics last_statistics_;
  Statistics earlier_statistics_;  ///< The last result of a previous engine.
  std::uint64_t replicating_count_ = 0;
  std::uint64_t skipped_count_ = 0;
};

}  // namespace

std::unique_ptr<Backend> create_parallel_backend(Stream& stream) { return std::make_unique<ParallelBackend>(stream); }

}  // namespace reprise
