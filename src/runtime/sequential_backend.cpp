// Runs each task inside its launch call, on whole fields. It uses nothing from analysis/ or tracing/, so tests can
// use it as their oracle.
#include <cstring>

#include "data/bytes.hpp"
#include "data/reduction.hpp"
#include "execution/invocation.hpp"
#include "files/server_link.hpp"
#include "runtime/backend.hpp"
#include "stream/combination.hpp"
#include "stream/resumer.hpp"

namespace reprise {
namespace {

constexpr Duration poll_interval = std::chrono::milliseconds(1);

class SequentialBackend final : public Backend {
 public:
  explicit SequentialBackend(Stream& stream)
      : stream_(stream), resumer_(stream, [this](std::uint32_t key, std::uint32_t tile) {
          const std::vector<std::size_t>& offsets = stream_.registry.get_field(key).offsets;
          return get_memory(key, {offsets[tile], offsets[tile + 1]});
        }) {
    stream_.state.record_cursor = &record_;
    stream_.report_progress();
  }

  void grow_arena(std::size_t size) override {
    arena_.resize(size);
    reset_arena();
  }

  std::uint64_t append_launch(LaunchView launch, CallSite site) override {
    resumer_.record_launch(launch, site, 0);
    words_.assign(launch.get_words().begin(), launch.get_words().end());
    return detail::action_is_local | detail::action_is_last;
  }

  void end_fragment() override {
    const LaunchView launch(words_.data());
    LaunchTotals totals;
    totals.add_launch(stream_.registry, launch);
    if (!is_fast_forwarding()) {
      if (record_->result != nullptr) get_state(record_->result).pending_point_count = launch.get_point_count();
      for (std::uint64_t point = 0; point < launch.get_point_count(); ++point) run_task(launch, point);
      stream_.report.tasks_analyzed += totals.task_count;
      if (launch.has_output()) stream_.confirm_outputs(stream_.position + totals.position_count);
    }
    stream_.add_launches(totals);
    if (launch.has_output() && stream_.context.options.are_outputs_synchronous && !is_fast_forwarding()) {
      wait_for_outputs(Duration::zero(), false);
      files::report_published_outputs();
    }
    stream_.state.closures.clear();
    stream_.state.record_cursor = &record_;
    reset_arena();
    pass_candidate();
  }

  void route_future(FutureState& future, Action /*consumer*/, std::size_t /*ordinal*/) override {
    wait_if_acknowledgement(future);
  }
  void hold_futures(const detail::LaunchRecord& /*record*/) override {}
  void abort_run(const std::string& /*message*/) override {}

  void replicate_future(FutureState& future) override {
    stream_.add_call(Call::replicate, future.position);
    future.is_replicated = true;
  }

  void wait_for_future(FutureState& future, CallSite site) override {
    stream_.add_call(Call::wait, future.position);
    wait_if_acknowledgement(future);
    future.is_replicated = future.is_logged = true;
    if (is_fast_forwarding()) {
      future.value = resumer_.read_wait_result(site);
    } else {
      resumer_.append_wait_result(future.value);
    }
    pass_candidate();
  }

  void wait_for_outputs(Duration min_duration, bool /*should_drain*/) override {
    stream_.context.clock->sleep_for(min_duration);
    OutputService& outputs = *stream_.context.outputs;
    while (!is_fast_forwarding() && !outputs.is_published(outputs.count_staged_tasks(stream_.position)))
      stream_.context.clock->sleep_for(poll_interval);
  }

  bool exchange_loop_state(detail::LoopState& state) override {
    if (!resumer_.accept_loop_state(state)) return false;
    stream_.add_call(Call::loop_state, 0);
    const bool has_jumped = resumer_.exchange_loop_state(state);
    restore_if_reached();
    return has_jumped;
  }

  void restore_if_reached() override {
    if (is_fast_forwarding() && resumer_.is_target_reached()) resumer_.restore_checkpoint();
  }

  void collect_retired_keys() override {
    for (const std::uint32_t key : stream_.registry.collect_retired_keys().fields) {
      if (key < fields_.size()) fields_[key] = std::vector<std::byte>();
    }
  }

  DynamicFuture combine_futures(std::optional<Reduction> reduction, ElementType result_type,
                                std::span<detail::FutureHeader* const> futures) override {
    std::string entries;
    for (std::size_t ordinal = 0; ordinal < futures.size(); ++ordinal)
      get_state(futures[ordinal]).append_entries(entries, ordinal);
    for (detail::FutureHeader* future : futures) wait_if_acknowledgement(get_state(future));
    stream_.add_call(Call::combine, hash_combination(reduction, futures));
    DynamicFuture result = create_ready_result(
        result_type, is_fast_forwarding() ? "" : combine_entries(reduction, result_type, std::move(entries)));
    pass_candidate();
    return result;
  }

  DynamicFuture request_checkpoint(std::string_view name, bool is_after_load) override {
    const auto released_futures = stream_.hold_released_futures();
    const std::uint64_t previous_digest = stream_.state.argument_digest;
    stream_.add_call(Call::checkpoint, 0);
    resumer_.record_request(previous_digest);
    DynamicFuture result =
        create_ready_result(element_type_of<std::uint64_t>, view_bytes(stream_.report.task_position));
    if (is_fast_forwarding()) {
      restore_if_reached();
    } else if (stream_.context.checkpoints) {
      save_checkpoint(CheckpointKind::requested, name, is_after_load);
    }
    return result;
  }

  void wait_for_checkpoint() override {
    stream_.pause_program_timer();
    while (checkpoint_position_ != 0 && stream_.context.checkpoints->get_acknowledged_position() < checkpoint_position_)
      stream_.context.clock->sleep_for(poll_interval);
    stream_.resume_program_timer();
  }

  void flush_outputs() override {
    stream_.add_call(Call::flush_outputs, 0);
    if (!is_fast_forwarding() && stream_.context.outputs) {
      stream_.context.outputs->start_flush();
      while (!stream_.context.outputs->is_flushed()) stream_.context.clock->sleep_for(poll_interval);
    }
    pass_candidate();
  }

  void mark_time() override {
    stream_.add_call(Call::mark_time, 0);
    if (!is_fast_forwarding()) stream_.time_marks.add_mark();
    pass_candidate();
  }

  std::vector<double> collect_times() override {
    stream_.add_call(Call::collect_times, 0);
    TimeMarks& marks = stream_.time_marks;
    auto times = resumer_.collect_times([&] { return marks.take_marks(marks.take_offsets({}), {}); });
    pass_candidate();
    return times;
  }

  Statistics collect_statistics() override {
    stream_.add_call(Call::statistics, 0);
    const Statistics total =
        resumer_.collect_statistics([this] { return std::string(view_bytes(stream_.get_statistics())); });
    pass_candidate();
    return total;
  }

  void finish() override {
    const auto released_futures = stream_.hold_released_futures();
    if (is_fast_forwarding()) {
      resumer_.check_final_target();
      resumer_.restore_checkpoint();
    }
    stream_.report.is_finishing = true;
    stream_.report_progress();
    wait_for_checkpoint();
    CheckpointService* service = stream_.context.checkpoints.get();
    if (service != nullptr && service->prepare_final_checkpoint() && stream_.needs_final_checkpoint(stream_.position)) {
      const bool is_position_used = service->get_acknowledged_position() >= stream_.position;
      save_checkpoint(is_position_used ? CheckpointKind::after_finish : CheckpointKind::final);
      while (service->is_checkpoint_pending()) stream_.context.clock->sleep_for(poll_interval);
    }
    stream_.add_call(Call::finish, 0);
    stream_.finish();
  }

 private:
  [[nodiscard]] bool is_fast_forwarding() const { return stream_.is_following(); }

  void reset_arena() {
    stream_.state.arena_cursor = arena_.data();
    stream_.state.arena_end = arena_.data() + arena_.size();
  }

  DynamicFuture create_ready_result(ElementType type, std::string_view value) {
    DynamicFuture result = stream_.create_call_result(type);
    get_state(result.get_header()).add_result(0, value);
    return result;
  }

  std::span<std::byte> get_memory(std::uint32_t key, IndexRange elements) {
    const FieldEntry& entry = stream_.registry.get_field(key);
    if (key >= fields_.size()) fields_.resize(key + 1);
    fields_[key].resize(entry.offsets.back() * entry.type.size);
    return std::span(fields_[key]).subspan(elements.begin * entry.type.size, elements.get_size() * entry.type.size);
  }

  /// A point at which an automatic checkpoint may be taken or resumed.
  void pass_candidate() {
    const bool was_fast_forwarding = is_fast_forwarding();
    restore_if_reached();
    if (--candidates_until_clock_read_ != 0) return;
    const Duration now = stream_.context.clock->get_time();
    candidates_until_clock_read_ = now - std::exchange(last_clock_time_, now) < poll_interval ? 16 : 1;
    stream_.report_periodically(now, stream_.position);
    if (was_fast_forwarding || !stream_.context.checkpoints || now < next_poll_time_) return;
    next_poll_time_ = now + poll_interval;
    const CheckpointService::Request request = stream_.context.checkpoints->poll_request();
    if (request != CheckpointService::Request::none) {
      save_checkpoint(CheckpointKind::automatic);
      wait_for_checkpoint();
    }
    if (request == CheckpointService::Request::checkpoint_and_stop) stream_.context.supervisor->stop_run();
  }

  void save_checkpoint(CheckpointKind kind, std::string_view name = {}, bool is_after_load = false) {
    wait_for_checkpoint();
    stream_.pause_program_timer();
    CheckpointService& service = *stream_.context.checkpoints;
    const std::uint64_t position = stream_.position + (kind == CheckpointKind::after_finish ? 1 : 0);
    service.begin_checkpoint({position, stream_.report.task_position, kind, std::string(name), 0, is_after_load});
    resumer_.for_each_local_tile(
        [&](TileKey key, std::span<std::byte> memory) { service.save_tile(key, view_elements(memory)); });
    CheckpointMetadata metadata = resumer_.create_metadata();
    for (const FutureState& future : stream_.live_futures)
      future.append_entries(metadata.future_values, future.position);
    stream_.confirm_outputs(position);
    files::merge_input_records(files::take_new_input_records());
    metadata.input_records = files::get_input_records(metadata.stream.position);
    service.finish_checkpoint(encode_metadata(std::move(metadata)));
    checkpoint_position_ = position;
    if (!is_final(kind)) stream_.resume_program_timer();
  }

  /// Blocks if `future` is the acknowledgement of the checkpoint in progress.
  void wait_if_acknowledgement(const FutureState& future) {
    if (future.position + 1 == checkpoint_position_) wait_for_checkpoint();
  }

  /// One access of the running task.
  struct Binding {
    std::byte* field = nullptr;
    ElementType type;
    const IndexSet* indices = nullptr;
    std::vector<std::byte> buffer;   ///< Empty if the task works on the field directly.
    std::optional<ViewShape> shape;  ///< Set if `buffer` is a padded tile.

    /// Calls `visit(elements in the field, their counterpart in the buffer)` for each run.
    template <class Visitor>
    void for_each_run(const Visitor& visit) {
      if (shape) {
        std::byte* elements = field + indices->get_bounds().begin * type.size;
        for_each_padded_run(*shape, {0, indices->get_size()}, [&](IndexRange row) {
          visit(std::span(elements, row.get_size() * type.size), buffer.data() + row.begin * type.size);
          elements += row.get_size() * type.size;
        });
        return;
      }
      std::byte* counterpart = buffer.data();
      for (const IndexRange run : indices->get_runs()) {
        visit(std::span(field + run.begin * type.size, run.get_size() * type.size), counterpart);
        counterpart += run.get_size() * type.size;
      }
    }
  };

  static void copy_ghost_cells(const TileView& view, Binding& binding) {
    const GhostCells cells = view.layout->list_ghost_cells(view.tile);
    const std::size_t element_size = binding.type.size;
    auto next_offsets = cells.offsets.begin();
    IndexRange offsets;
    for (IndexRange run : cells.sources.get_runs()) {
      while (run.begin < run.end) {
        if (offsets.get_size() == 0) offsets = *next_offsets++;
        const std::size_t count = std::min(run.get_size(), offsets.get_size());
        std::memcpy(&binding.buffer[offsets.begin * element_size], binding.field + run.begin * element_size,
                    count * element_size);
        run.begin += count;
        offsets.begin += count;
      }
    }
  }

  DynamicView bind_access(AccessWord access, std::uint64_t point, Binding& binding) {
    const Registry& registry = stream_.registry;
    const FieldEntry& entry = registry.get_field(access.get_field_key());
    binding.field = get_memory(access.get_field_key(), {}).data();
    binding.type = entry.type;
    const SubsetEntry& subset = registry.get_subset(registry.resolve_point(access.get_subset_key(), point));
    binding.indices = &subset.indices;
    binding.shape.reset();
    std::size_t size = binding.indices->get_size();
    if (const TileView& view = subset.view; view.layout) {
      ViewShape& shape = binding.shape.emplace(view.layout->get_shape(view.tile));
      shape.has_ghost_cells = view.kind == TileView::Kind::padded;
      size = shape.get_stride(max_axis_count);
      binding.buffer.assign(size * entry.type.size, std::byte{0});
      if (shape.has_ghost_cells && access.get_privilege() != Privilege::write) copy_ghost_cells(view, binding);
    } else if (binding.indices->get_runs().size() == 1 && !is_reduction(access.get_privilege())) {
      binding.buffer.clear();
      return {binding.field + binding.indices->get_bounds().begin * entry.type.size, size};
    }
    binding.buffer.resize(size * entry.type.size);
    if (is_reduction(access.get_privilege())) {
      fill_identity(get_reduction(access.get_privilege()), entry.type.scalar, binding.buffer);
    } else {
      binding.for_each_run(
          [](std::span<std::byte> elements, std::byte* copy) { std::memcpy(copy, elements.data(), elements.size()); });
    }
    return {binding.buffer.data(), size};
  }

  std::optional<FiniteTaskCheck> start_finite_check(LaunchView launch, const TaskContext& context) const {
    if (!stream_.finite_check) return std::nullopt;
    const auto find_origin = [this, launch](std::size_t index) {
      return ViewOrigin{stream_.registry.get_field(launch.get_access(index).get_field_key()).slot,
                        bindings_[index].indices->get_runs()};
    };
    return FiniteTaskCheck(*stream_.finite_check, launch.get_task(), context, find_origin, stream_.position);
  }

  void run_task(LaunchView launch, std::uint64_t point) {
    if (bindings_.size() < launch.get_access_count()) bindings_.resize(launch.get_access_count());
    views_.clear();
    access_types_.clear();
    for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
      views_.push_back(bind_access(launch.get_access(index), point, bindings_[index]));
      const std::optional<ViewShape>& shape = bindings_[index].shape;
      access_types_.push_back(
          {bindings_[index].type, launch.get_access(index).get_privilege(), shape ? &*shape : nullptr});
    }
    TaskContext context{
        .views = views_, .access_types = access_types_.data(), .record = record_, .point = point, .result = &result_};
    const std::optional<FiniteTaskCheck> finite_check = start_finite_check(launch, context);
    bool is_skipped = false;
    if (const FloatEnvironmentScope scope; skip_task(launch.get_task(), context)) {
      is_skipped = true;
    } else if (launch.has_output()) {
      invoke_output_task(launch.get_task(), context, launch.is_index(), stream_.context.outputs.get(),
                         stream_.position + point, stream_.context.options.is_checked);
    } else {
      invoke_task(launch.get_task(), context, launch.is_index(), stream_.context.options.is_checked);
    }
    try {
      if (finite_check) finite_check->check_written_views();
    } catch (const Error&) {
      throw_task_error(launch.get_task(), context, launch.is_index());
    }
    if (record_->result != nullptr) get_state(record_->result).add_result(stream_.position + point, result_);
    for (std::size_t index = 0; !is_skipped && index < launch.get_access_count(); ++index) {
      const Privilege privilege = launch.get_access(index).get_privilege();
      Binding& binding = bindings_[index];
      if (privilege == Privilege::read || binding.buffer.empty()) continue;
      binding.for_each_run([&](std::span<std::byte> elements, const std::byte* copy) {
        if (is_reduction(privilege)) {
          fold_values(get_reduction(privilege), binding.type.scalar, elements, copy);
        } else {
          std::memcpy(elements.data(), copy, elements.size());
        }
      });
    }
  }

  Stream& stream_;
  Resumer resumer_;
  std::vector<std::vector<std::byte>> fields_;  ///< By key.
  std::vector<std::uint64_t> words_;
  std::vector<std::byte> arena_;
  detail::LaunchRecord* record_ = nullptr;
  std::vector<Binding> bindings_;
  std::vector<DynamicView> views_;
  std::vector<AccessType> access_types_;
  std::string result_;
  std::uint32_t candidates_until_clock_read_ = 1;
  Duration last_clock_time_{};
  std::uint64_t checkpoint_position_ = 0;  ///< Of the last checkpoint that this process began.
  Duration next_poll_time_{};
};

}  // namespace

std::unique_ptr<Backend> create_sequential_backend(Stream& stream) {
  return std::make_unique<SequentialBackend>(stream);
}

}  // namespace reprise
