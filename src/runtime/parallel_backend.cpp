// Runs the stream on one node of a cluster.
#include <algorithm>

#include "data/reduction.hpp"
#include "engine/checkpointer.hpp"
#include "runtime/backend.hpp"

namespace reprise {
namespace {

using namespace std::chrono_literals;

constexpr Duration drain_timeout = 30s;
constexpr Duration abort_drain_timeout = 1s;

auto create_fold(Reduction reduction, ScalarType scalar) {
  return [=](std::string& total, std::string_view part) {
    fold_values(reduction, scalar, std::as_writable_bytes(std::span(total).first(std::min(total.size(), part.size()))),
                part.data());
  };
}

class ParallelBackend final : public Backend {
 public:
  explicit ParallelBackend(Stream& stream)
      : stream_(stream),
        engine_(stream, [this](Duration now, Duration idle_duration) { on_tick(now, idle_duration); }),
        resumer_(stream,
                 [this](std::uint32_t key, IndexRange elements) {
                   return engine_.local_data.get_field(key).get_memory(elements);
                 }),
        checkpointer_(engine_, resumer_) {
    engine_.messenger.set_control_handler(
        Control::abort, [](std::uint32_t, std::string_view message) { throw Error(std::string(message)); });
    if (!is_fast_forwarding()) engine_.publish_mark();
    stream_.report_progress();
  }
  ~ParallelBackend() override { engine_.executor.stop(); }

  void grow_arena(std::size_t size) override { engine_.executor.grow_arena(size); }
  void hold_futures(const detail::LaunchRecord& record) override { engine_.executor.hold_futures(record); }

  std::uint64_t append_launch(LaunchView launch, CallSite site) override {
    const std::uint64_t position_count = engine_.tracer.count_unreleased_positions() + launch.get_position_count();
    const Action action = engine_.tracer.append_launch(launch, position_count >= resumer_.get_remaining_positions());
    stream_.diagnostics.get_recorder().record_launch(launch, site);
    return action.word;
  }

  void end_fragment() override {
    engine_.release_fragment();
    pass_candidate();
  }

  void collect_retired_keys() override {
    release_launches();
    engine_.collect_retired_keys();
    predict();
  }

  void route_future(FutureState& future, Action consumer, std::size_t ordinal) override {
    const std::uint32_t node = engine_.layout.node_index;
    const std::uint32_t destination = consumer.get_owner();
    const MessageKey key{stream_.position + consumer.get_position_offset(), make_tag(MessageKind::future, ordinal)};
    future.record_use(key.position);
    if (future.is_replicated || future.owner == destination || future.is_restored || is_fast_forwarding()) return;
    if (destination == node && !std::exchange(future.is_expected, true)) {
      engine_.messenger.expect(future.owner, key,
                               [set_value = create_setter(future)](Payload value) { set_value(value.take_string()); });
    } else if (future.owner == node &&
               std::count(future.destinations.begin(), future.destinations.end(), destination) == 0) {
      future.destinations.push_back(destination);
      future.call_when_ready(
          [this, &future, destination, key] { engine_.messenger.send(destination, key, future.value); });
    }
  }

  void replicate_future(FutureState& future) override {
    begin_call(Call::replicate, future.position);
    start_replication(future);
    end_call_without_candidate();
  }

  void wait_for_future(FutureState& future) override {
    begin_call(Call::wait, future.position);
    future.record_use(stream_.position - 1);
    start_replication(future);
    if (is_fast_forwarding()) {
      future.value = resumer_.read_wait_result();
    } else {
      engine_.executor.set_awaited_future(future.position);
      block_until([&] { return future.is_ready && replicating_count_ == 0; });
      engine_.executor.set_awaited_future(std::nullopt);
      resumer_.append_wait_result(future.value);
    }
    pass_candidate();
  }

  DynamicFuture combine_futures(std::optional<Reduction> reduction, ElementType result_type,
                                const std::vector<detail::FutureHeader*>& futures) override {
    Collectives::Request request;

    for (std::size_t ordinal = 0; ordinal < futures.size(); ++ordinal) {
      FutureState& future = get_state(futures[ordinal]);

      if (future.is_list || future.owner == engine_.layout.node_index) request.futures.emplace_back(ordinal, future);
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
      engine_.collectives.start(engine_.mark, std::move(request));
    }
    pass_candidate();
    return result;
  }

  DynamicFuture request_checkpoint() override {
    begin_call(Call::checkpoint);
    DynamicFuture result = stream_.create_call_result(element_type_of<std::uint64_t>);
    get_state(result.get_header()).value = view_bytes(stream_.report.task_position);
    if (!is_fast_forwarding()) checkpointer_.request_checkpoint(get_state(result.get_header()));
    end_call_without_candidate();
    return result;
  }

  bool exchange_loop_state(detail::LoopState& state) override {
    begin_call(Call::loop_state);
    const bool has_jumped = resumer_.exchange_loop_state(state);
    end_call_without_candidate();
    return has_jumped;
  }

  void mark_time() override {
    begin_call(Call::mark_time);
    if (!is_fast_forwarding()) {
      engine_.executor.call_when_retired(
          [this] { times_.push_back(std::chrono::duration<double>(stream_.context.clock->get_time()).count()); },
          sizeof(std::function<void()>));
    }
    pass_candidate();
  }

  std::vector<double> collect_times() override {
    const auto contribute = [this] { return std::string(view_elements(std::exchange(times_, {}))); };
    return detail::decode_result<std::vector<double>>(call_collective(
        Call::collect_times,
        {.is_fence = true, .contribute = contribute, .merge = create_fold(Reduction::max, ScalarType::float64)}));
  }

  Statistics collect_statistics() override {
    const auto contribute = [this] {
      const NodeReport& report = stream_.report;
      return std::string(view_bytes(Statistics{report.tasks_analyzed + report.tasks_replayed, report.tasks_analyzed,
                                               report.tasks_replayed, report.mismatch_count}));
    };
    const std::string total = call_collective(
        Call::statistics, {.contribute = contribute, .merge = create_fold(Reduction::sum, ScalarType::uint64)});
    return total.empty() ? Statistics{} : parse_payload<Statistics>(total);
  }

  void finish() override {
    begin_call(Call::finish);
    if (is_fast_forwarding()) resumer_.refuse_changed_program("it ends before that position");
    checkpointer_.wait_for_request();
    // Every other collective finishes first, so that no node exits while another still needs it.
    block_until([this] { return engine_.collectives.is_idle(); });
    engine_.collectives.start(engine_.mark, {.is_fence = true});
    block_until([this] { return engine_.collectives.is_idle(); });
    drain_messages(drain_timeout);
    engine_.executor.stop();
    stream_.finish();
  }

  void abort_run(const std::string& message) override {
    const NodeTree& tree = engine_.collectives.get_control_tree();
    if (tree.parent) engine_.messenger.send_control(*tree.parent, Control::abort, message);
    for (const NodeTree::Child child : tree.children)
      engine_.messenger.send_control(child.node, Control::abort, message);
    drain_messages(abort_drain_timeout);
    engine_.executor.stop();
  }

 private:
  [[nodiscard]] bool is_fast_forwarding() const { return stream_.report.is_fast_forwarding; }
  void predict() { engine_.tracer.predict(resumer_.get_remaining_positions()); }

  void release_launches() {
    if (engine_.tracer.has_unreleased_launches()) engine_.release_fragment();
  }

  void begin_call(Call call, std::uint64_t argument = 0) {
    release_launches();
    stream_.add_call(call, argument);
    if (!is_fast_forwarding()) engine_.publish_mark();
  }

  /// Ends a call or a fragment at which an automatic checkpoint may be taken.
  void pass_candidate() {
    if (!is_fast_forwarding()) checkpointer_.pass_candidate();
    end_call_without_candidate();
  }

  void end_call_without_candidate() {
    if (is_fast_forwarding()) {
      if (resumer_.restore_if_reached()) engine_.publish_mark();
      if (++skipped_count_ % 1024 == 0) stream_.report_periodically(stream_.context.clock->get_time());
    } else {
      engine_.executor.make_progress();
    }
    predict();
  }

  template <class Predicate>
  void block_until(const Predicate& is_done) {
    engine_.executor.run_until(is_done);
    engine_.executor.flush_before_return();
  }

  /// Blocks for the result, which is empty while fast-forwarding.
  std::string call_collective(Call call, Collectives::Request request) {
    begin_call(call);
    std::optional<std::string> result;
    if (!is_fast_forwarding()) {
      request.on_result = [&result](std::string total) { result = std::move(total); };
      engine_.collectives.start(engine_.mark, std::move(request));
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

  void start_replication(FutureState& future) {
    if (std::exchange(future.is_replicated, true) || future.is_restored || is_fast_forwarding()) return;
    Collectives::Request request;
    if (future.owner == engine_.layout.node_index) request.futures.emplace_back(0, future);
    request.finish = [](const std::string& entries) { return combine_entries(std::nullopt, {}, entries); };
    // The owner has the value early, but the program sees it only after the nodes have compared their digests.
    ++replicating_count_;
    request.on_result = [this, set_value = create_setter(future)](std::string value) {
      --replicating_count_;
      set_value(std::move(value));
    };
    engine_.collectives.start(engine_.mark, std::move(request));
  }

  void drain_messages(Duration timeout) {
    engine_.messenger.flush();
    Transport& transport = *stream_.context.transport;
    const Duration deadline = stream_.context.clock->get_time() + timeout;
    while (transport.get_queued_bytes() != 0 && stream_.context.clock->get_time() < deadline) {
      transport.poll(10ms, [](std::uint32_t, std::string_view) {});
    }
  }

  void on_tick(Duration now, Duration idle_duration) {
    checkpointer_.on_tick(idle_duration);
    engine_.divergence_detector.on_tick(now, idle_duration);
    if (stream_.is_report_due(now)) update_report_times(now);
    stream_.report_periodically(now);
  }

  void update_report_times(Duration now) {
    NodeReport& report = stream_.report;
    report.elapsed_time = now - start_time_;
    report.idle_time = engine_.executor.get_idle_time();
    report.issue_time = report.elapsed_time - engine_.executor.get_loop_time();
    report.loop_task_count = resumer_.get_loop_task_count();
  }

  Stream& stream_;
  Duration start_time_ = stream_.context.clock->get_time();
  Engine engine_;
  Resumer resumer_;
  Checkpointer checkpointer_;
  std::vector<double> times_;
  std::uint64_t replicating_count_ = 0;
  std::uint64_t skipped_count_ = 0;
};

}  // namespace

std::unique_ptr<Backend> create_parallel_backend(Stream& stream) { return std::make_unique<ParallelBackend>(stream); }

}  // namespace reprise
