// Runs each task inside its launch call, on whole fields. It uses nothing from analysis/ or tracing/, so tests can
// use it as their oracle.
#include <cstring>

#include "data/reduction.hpp"
#include "execution/invocation.hpp"
#include "runtime/backend.hpp"

namespace reprise {
namespace {

class SequentialBackend final : public Backend {
 public:
  explicit SequentialBackend(Stream& stream) : stream_(stream) {
    stream_.state.record_cursor = &record_;
    report_progress(false);
  }

  void grow_arena(std::size_t size) override {
    arena_.resize(size);
    reset_arena();
  }

  std::uint64_t append_launch(LaunchView launch, CallSite /*site*/) override {
    words_.assign(launch.get_words().begin(), launch.get_words().end());
    return detail::action_is_local | detail::action_is_last;
  }

  void end_fragment() override {
    const LaunchView launch(words_.data());
    if (record_->result != nullptr) get_state(record_->result).pending_point_count = launch.get_point_count();
    for (std::uint64_t point = 0; point < launch.get_point_count(); ++point) run_task(launch, point);
    stream_.position += launch.get_position_count();
    if (!launch.get_task().is_internal) task_count_ += launch.get_point_count();
    if (launch.has_output() && stream_.context.outputs) stream_.context.outputs->confirm_outputs(stream_.position);
    stream_.state.record_cursor = &record_;
    reset_arena();
    if (++launch_count_ % 64 == 0 && stream_.context.clock->get_time() >= next_report_time_) report_progress(false);
  }

  void route_future(FutureState& /*future*/, Action /*consumer*/, std::size_t /*ordinal*/) override {}
  void hold_futures(const detail::LaunchRecord& /*record*/) override {}
  void replicate_future(FutureState& future) override { future.is_replicated = true; }
  void wait_for_future(FutureState& /*future*/) override {}
  bool exchange_loop_state(detail::LoopState& /*state*/) override { return false; }
  void abort_run(const std::string& /*message*/) override {}

  void collect_retired_keys() override {
    for (const std::uint32_t key : stream_.registry.collect_retired_keys().fields) {
      if (key < fields_.size()) fields_[key] = std::vector<std::byte>();
    }
  }

  DynamicFuture combine_futures(std::optional<Reduction> reduction, ElementType result_type,
                                const std::vector<detail::FutureHeader*>& futures) override {
    std::string entries;
    for (std::size_t ordinal = 0; ordinal < futures.size(); ++ordinal) {
      const FutureState& future = get_state(futures[ordinal]);
      if (future.is_list) {
        entries = future.value;
      } else {
        append_entry(entries, ordinal, future.value);
      }
    }
    return create_ready_future(result_type, combine_entries(reduction, result_type, entries));
  }

  DynamicFuture request_checkpoint() override {
    return create_ready_future(element_type_of<std::uint64_t>,
                               std::string(reinterpret_cast<const char*>(&task_count_), sizeof(task_count_)));
  }

  void mark_time() override {
    times_.push_back(std::chrono::duration<double>(stream_.context.clock->get_time()).count());
  }
  std::vector<double> collect_times() override { return std::exchange(times_, {}); }
  Statistics collect_statistics() override { return {.tasks_issued = task_count_, .tasks_analyzed = task_count_}; }

  void finish() override {
    if (stream_.context.outputs) {
      stream_.context.outputs->confirm_outputs(stream_.position + 1);
      stream_.context.outputs->finish_outputs();
    }
    report_progress(true);
  }

 private:
  void reset_arena() {
    stream_.state.arena_cursor = arena_.data();
    stream_.state.arena_end = arena_.data() + arena_.size();
  }

  void report_progress(bool is_final) {
    next_report_time_ = stream_.context.clock->get_time() + std::chrono::milliseconds(250);
    if (!stream_.context.supervisor) return;
    stream_.context.supervisor->report_progress(
        {.task_position = task_count_, .tasks_analyzed = task_count_, .is_final = is_final});
  }

  DynamicFuture create_ready_future(ElementType type, std::string value) {
    FutureState& future = stream_.create_future(stream_.position++, type);
    future.value = std::move(value);
    future.is_replicated = future.is_ready = true;
    return DynamicFuture(&future);
  }

  /// One access of the running task.
  struct Binding {
    std::byte* field = nullptr;
    ElementType type;
    const IndexSet* indices = nullptr;
    std::vector<std::byte> buffer;  ///< Empty if the task works on the field directly.

    /// Calls `visit(elements in the field, their counterpart in the buffer)` for each run.
    template <class Visitor>
    void for_each_run(const Visitor& visit) {
      std::byte* counterpart = buffer.data();
      for (const Run run : indices->get_runs()) {
        visit(std::span(field + run.begin * type.size, run.get_size() * type.size), counterpart);
        counterpart += run.get_size() * type.size;
      }
    }
  };

  DynamicView bind_access(AccessWord access, std::uint64_t point, Binding& binding) {
    const Registry& registry = stream_.registry;
    const FieldEntry& entry = registry.get_field(access.get_field_key());
    if (access.get_field_key() >= fields_.size()) fields_.resize(access.get_field_key() + 1);
    fields_[access.get_field_key()].resize(entry.offsets.back() * entry.type.size);
    binding.field = fields_[access.get_field_key()].data();
    binding.type = entry.type;
    binding.indices = &registry.get_subset(registry.resolve_point(access.get_subset_key(), point)).indices;
    const std::size_t size = binding.indices->get_size();
    if (binding.indices->get_runs().size() == 1 && !is_reduction(access.get_privilege())) {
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

  void run_task(LaunchView launch, std::uint64_t point) {
    if (bindings_.size() < launch.get_access_count()) bindings_.resize(launch.get_access_count());
    views_.clear();
    access_types_.clear();
    for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
      views_.push_back(bind_access(launch.get_access(index), point, bindings_[index]));
      access_types_.push_back({bindings_[index].type, launch.get_access(index).get_privilege()});
    }
    TaskContext context{
        .views = views_, .access_types = access_types_.data(), .record = record_, .point = point, .result = &result_};
    if (launch.has_output()) {
      invoke_output_task(launch.get_task(), context, launch.is_index(), stream_.context.outputs.get(),
                         stream_.position + point);
    } else {
      invoke_task(launch.get_task(), context, launch.is_index());
    }
    if (record_->result != nullptr) get_state(record_->result).add_result(stream_.position + point, result_);
    for (std::size_t index = 0; index < launch.get_access_count(); ++index) {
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
  std::vector<std::vector<std::byte>> fields_;  ///< By key.
  std::vector<std::uint64_t> words_;
  std::vector<std::byte> arena_;
  detail::LaunchRecord* record_ = nullptr;
  std::vector<Binding> bindings_;
  std::vector<DynamicView> views_;
  std::vector<AccessType> access_types_;
  std::string result_;
  std::vector<double> times_;
  std::uint64_t task_count_ = 0;
  std::uint64_t launch_count_ = 0;
  Duration next_report_time_{};
};

}  // namespace

std::unique_ptr<Backend> create_sequential_backend(Stream& stream) {
  return std::make_unique<SequentialBackend>(stream);
}

}  // namespace reprise
