#include <algorithm>
#include <cstring>
#include <utility>

#include "runtime/script.hpp"

namespace reprise::testing {
namespace {

/// Has no padding, so it is equal on all nodes.
struct DynamicArguments {
  TaskId id = 0;
  std::array<Privilege, max_operand_count> privileges{};
  std::array<std::uint8_t, max_operand_count> fields{};
  std::uint32_t has_result = 0;
};
static_assert(std::has_unique_object_representations_v<DynamicArguments>);

/// A write assigns about three quarters of the elements.
template <class T>
void modify_elements(DynamicView view, Privilege privilege, Word digest) {
  for (T& element : std::span(static_cast<T*>(view.data), view.size)) {
    digest = mix_words(digest, 0);
    const T value = std::is_same_v<T, double> ? static_cast<T>(convert_to_double(digest))
                    : std::is_signed_v<T>     ? static_cast<T>(static_cast<std::int8_t>(digest >> 8))
                                              : static_cast<T>(digest);
    if (privilege == Privilege::sum) {
      element += value;
    } else if (privilege == Privilege::min) {
      element = std::min(element, value);
    } else if (privilege == Privilege::max) {
      element = std::max(element, value);
    } else if (privilege == Privilege::read_write || digest % 4 != 0) {
      element = value;
    }
  }
}

void run_dynamic_task(const TaskContext& context) {
  DynamicArguments arguments;
  std::memcpy(&arguments, context.get_arguments().data(), sizeof arguments);
  Word digest = context.point;
  for (std::size_t index = 0; index < context.get_future_count(); ++index) {
    digest = hash_value(digest, context.get_future_value(index));
  }
  for (std::size_t index = 0; index < context.views.size(); ++index) {
    const DynamicView view = context.views[index];
    const Privilege privilege = arguments.privileges[index];
    const bool is_read = privilege == Privilege::read || privilege == Privilege::read_write;
    const std::size_t byte_count = is_read ? view.size * field_types[arguments.fields[index]].size : 0;
    digest = hash_value(digest + view.size, std::span(static_cast<const std::byte*>(view.data), byte_count));
  }
  digest = record_inputs(arguments.id, digest);
  for (std::size_t index = 0; index < context.views.size(); ++index) {
    const DynamicView view = context.views[index];
    const Privilege privilege = arguments.privileges[index];
    if (privilege == Privilege::read) continue;
    const ElementType type = field_types[arguments.fields[index]];
    if (type.scalar == ScalarType::uint64) modify_elements<Word>(view, privilege, digest + index);
    if (type.scalar == ScalarType::float64) modify_elements<double>(view, privilege, digest + index);
    if (type.scalar == ScalarType::int32) modify_elements<std::int32_t>(view, privilege, digest + index);
    if (type.scalar == ScalarType::none) {
      modify_elements<std::uint8_t>({view.data, view.size * type.size}, privilege, digest + index);
    }
  }
  const double result = convert_to_double(digest);
  if (arguments.has_result != 0) context.set_result(std::as_bytes(std::span(&result, 1)));
}

class ScriptRunner {
 public:
  ScriptRunner(const Script& script, Node& node)
      : script_(script),
        layout_(script.layout),
        node_(node),
        runtime_(node.runtime),
        void_task_(runtime_.define_task("dynamic", run_dynamic_task)),
        value_task_(runtime_.define_task("dynamic_value", run_dynamic_task, nullptr, element_type_of<double>)) {
    for (std::size_t index = 0; index < layout_.tilings[0].first_subset; ++index) {
      subsets_.push_back(create_subset(index));
    }
    for (const Layout::Tiling& tiling : layout_.tilings) {
      const Partition& partition = partitions_.emplace_back(runtime_.create_partition(tiling.tile_sizes));
      for (std::size_t tile = 0; tile < partition.get_tile_count(); ++tile) subsets_.push_back(partition[tile]);
    }
    for (std::size_t index = 0; index < layout_.lists.size(); ++index) lists_.push_back(create_list(index));
    for (std::size_t field = 0; field < field_types.size(); ++field) {
      fields_.push_back(create_field(field, field % 3));
    }
    for (std::size_t slot = 0; slot < future_slot_count; ++slot) {
      scalars_.push_back(runtime_.launch<get_constant>(static_cast<double>(slot)));
      vectors_.push_back(runtime_.gather(scalars_));
    }
  }

  void run(std::size_t loop_state_interval) {
    for (; node_.next_id < script_.operations.size(); ++node_.next_id) {
      if (loop_state_interval != 0 && node_.next_id % loop_state_interval == 0) {
        runtime_.register_loop_state(node_.next_id, node_.observations, fields_, scalars_, vectors_);
      }
      const Operation& operation = script_.operations[node_.next_id];
      if (operation.kind <= Kind::dynamic) {
        run_launch(operation);
      } else {
        run_other(operation);
      }
      for (const Subset subset : std::exchange(temporary_subsets_, {})) runtime_.destroy(subset);
      for (const SubsetList list : std::exchange(temporary_lists_, {})) runtime_.destroy(list);
    }
    for (const auto& future : scalars_) node_.observe(runtime_.wait(future));
    for (const auto& future : vectors_) node_.observe(runtime_.wait(future));
    node_.observe_checksum();
  }

 private:
  static double get_constant(double value) { return value; }

  Subset create_subset(std::size_t index) {
    const Indices& indices = layout_.subsets[index];
    const auto is_gap = [](std::size_t first, std::size_t second) { return second != first + 1; };
    if (indices.empty() || index % 4 == 0 || std::ranges::adjacent_find(indices, is_gap) != indices.end()) {
      return runtime_.create_subset(indices);
    }
    return runtime_.create_range(indices.front(), indices.back() + 1);
  }

  SubsetList create_list(std::size_t index) {
    std::vector<Subset> members;
    for (const std::size_t subset : layout_.lists[index]) members.push_back(subsets_[subset]);
    return runtime_.create_subset_list(members);
  }

  Handle create_field(std::size_t field, std::size_t tiling) {
    return runtime_.create_dynamic_field("field", field_types[field], partitions_[tiling], CallSite::get_current());
  }

  /// The subset of `operand` at `point`, or its whole list in an index launch.
  Handle resolve_subset(const Operation& operation, const Operand& operand, std::size_t point = 0) {
    if (operand.is_list && operation.form == Form::index) {
      if (operand.is_temporary) return temporary_lists_.emplace_back(create_list(operand.subset)).handle;
      return lists_[operand.subset].handle;
    }
    const std::size_t subset = operand.is_list ? layout_.lists[operand.subset][point] : operand.subset;
    return (operand.is_temporary ? temporary_subsets_.emplace_back(create_subset(subset)) : subsets_[subset]).handle;
  }

  std::vector<DynamicAccess> resolve_accesses(const Operation& operation, std::size_t point) {
    std::vector<DynamicAccess> accesses;
    accesses.reserve(operation.operands.size());
    for (const Operand& operand : operation.operands) {
      accesses.push_back({fields_[operand.field], resolve_subset(operation, operand, point), operand.privilege});
    }
    return accesses;
  }

  void store_result(const Operation& operation, Future<double> result) {
    scalars_[operation.output_slot] = std::move(result);
  }
  void store_result(const Operation& operation, Future<std::vector<double>> result) {
    vectors_[operation.output_slot] = std::move(result);
  }
  /// `results` is a FutureList or a vector of futures.
  template <class Results>
  void store_results(const Operation& operation, const Results& results) {
    if constexpr (std::is_same_v<Results, FutureList<double>> || std::is_same_v<Results, std::vector<Future<double>>>) {
      if (!operation.is_gathered) return store_result(operation, runtime_.reduce(operation.reduction, results));
    }
    store_result(operation, runtime_.gather(results));
  }

  /// Issues the operation's form, through `launch_point(point)` or `launch_index()`, and stores any results.
  void issue_form(const Operation& operation, const auto& launch_point, const auto& launch_index) {
    using Result = decltype(launch_point(0));
    if constexpr (std::is_void_v<Result>) {
      if (operation.form == Form::index) return launch_index();
      for (std::size_t point = 0; point < operation.point_count; ++point) launch_point(point);
    } else {
      if (operation.form == Form::index) return store_results(operation, launch_index());
      if (operation.form != Form::loop) return store_result(operation, launch_point(0));
      std::vector<Result> results;
      for (std::size_t point = 0; point < operation.point_count; ++point) results.push_back(launch_point(point));
      store_results(operation, results);
    }
  }

  /// `Elements` are the element types of the operands, which precede `values` and the id in the task's signature.
  template <auto Function, class... Elements>
  void launch_typed(const Operation& operation, const auto&... values) {
    const auto call_with_arguments = [&]<std::size_t... Index>(std::index_sequence<Index...>, std::size_t point,
                                                               const auto& launch) {
      [[maybe_unused]] const auto accesses = resolve_accesses(operation, point);
      return launch(Access<Elements>{accesses[Index].field, accesses[Index].subset}..., values..., node_.next_id);
    };
    const auto launch_single = [&](const auto&... arguments) {
      if (operation.form == Form::placed) return runtime_.launch_at<Function>(operation.placement, arguments...);
      return runtime_.launch<Function>(arguments...);
    };
    const auto launch_index = [&](const auto&... arguments) {
      return runtime_.launch_index<Function>(operation.point_count, arguments...);
    };
    const std::index_sequence_for<Elements...> indices;
    issue_form(
        operation, [&](std::size_t point) { return call_with_arguments(indices, point, launch_single); },
        [&] { return call_with_arguments(indices, 0, launch_index); });
  }

  DynamicFuture launch_dynamic(const Operation& operation, std::size_t point) {
    DynamicArguments arguments{.id = node_.next_id, .has_result = operation.has_result ? 1U : 0U};
    for (std::size_t index = 0; index < operation.operands.size(); ++index) {
      arguments.privileges[index] = operation.operands[index].privilege;
      arguments.fields[index] = static_cast<std::uint8_t>(operation.operands[index].field);
    }
    std::vector<DynamicFuture> futures;
    for (const std::size_t slot : operation.input_slots) {
      futures.push_back(operation.is_gathered ? DynamicFuture(vectors_[slot]) : DynamicFuture(scalars_[slot]));
    }
    const auto accesses = resolve_accesses(operation, point);
    DynamicLaunch launch{accesses, std::as_bytes(std::span(&arguments, 1)), futures};
    if (operation.form == Form::placed) launch.placement = operation.placement;
    if (operation.form == Form::index) launch.point_count = operation.point_count;
    const auto default_result = static_cast<double>(node_.next_id % 2);
    if (operation.predicate_slot) {
      launch.predicate.emplace(scalars_[*operation.predicate_slot], 0.25);  // Near the median of convert_to_double.
      if (operation.has_result) launch.default_result = std::as_bytes(std::span(&default_result, 1));
    }
    return runtime_.launch_dynamic(operation.has_result ? value_task_ : void_task_, launch);
  }

  void run_launch(const Operation& operation) {
    const Indices& slots = operation.input_slots;
    switch (operation.kind) {
      case Kind::fill_tile:
        return launch_typed<fill_tile, Word>(operation, point_index);
      case Kind::update_tile:
        return launch_typed<update_tile, Word>(operation);
      case Kind::copy_tile:
        return launch_typed<copy_tile, Word, Word>(operation);
      case Kind::copy_part:
        return launch_typed<copy_part, Word, Word>(operation);
      case Kind::apply_stencil:
        return launch_typed<apply_stencil, Word, Word, Word>(operation);
      case Kind::scatter_sums:
        return launch_typed<scatter_sums, Word, double>(operation);
      case Kind::measure_tile:
        return launch_typed<measure_tile, Word>(operation);
      case Kind::sample_tile:
        return launch_typed<sample_tile, Word>(operation);
      case Kind::scale_tile:
        return launch_typed<scale_tile, Word>(operation, scalars_[slots[0]]);
      case Kind::absorb_samples:
        return launch_typed<absorb_samples, Word>(operation, vectors_[slots[0]]);
      case Kind::combine_values:
        return launch_typed<combine_values>(operation, scalars_[slots[0]], scalars_[slots[1]]);
      default:
        if (operation.has_result) {
          return issue_form(
              operation, [&](std::size_t point) { return Future<double>(launch_dynamic(operation, point)); },
              [&] { return FutureList<double>(launch_dynamic(operation, 0)); });
        }
        issue_form(
            operation, [&](std::size_t point) { launch_dynamic(operation, point); },
            [&] { launch_dynamic(operation, 0); });
    }
  }

  void replace_fields(const Operation& operation) {
    Indices fields{operation.operands[0].field, operation.operands[1].field};
    if (fields[0] == fields[1]) fields.pop_back();
    for (const std::size_t field : fields) runtime_.destroy_dynamic_field(fields_[field], CallSite::get_current());
    for (const std::size_t field : fields) fields_[field] = create_field(field, operation.tiling);
  }

  void churn_subsets(std::size_t subset_count, std::size_t size) {
    for (std::size_t index = 0; index < subset_count; ++index) {
      const std::size_t begin = (node_.next_id << 20) + index;
      runtime_.destroy(runtime_.create_range(begin, begin + size));
    }
  }

  void churn_fields() {
    for (std::size_t size = 1000; size < 2100; ++size) {
      const Partition partition = runtime_.create_partition(size, 1 + node_.next_id % 3);
      runtime_.destroy(runtime_.create_field<char>("churn", partition));
      runtime_.destroy(partition);
    }
  }

  void run_other(const Operation& operation) {
    const std::vector<Operand>& operands = operation.operands;
    switch (operation.kind) {
      case Kind::combine_futures: {
        std::vector<Future<double>> futures;
        for (const std::size_t slot : operation.input_slots) futures.push_back(scalars_[slot]);
        return store_results(operation, futures);
      }
      case Kind::write: {
        std::vector<Word> values(layout_.subsets[operands[0].subset].size());
        fill_words(values, node_.next_id);
        return runtime_.write(Access<Word>{fields_[operands[0].field], resolve_subset(operation, operands[0])}, values);
      }
      case Kind::replace_fields:
        return replace_fields(operation);
      case Kind::swap_fields:
        return std::swap(fields_[operands[0].field], fields_[operands[1].field]);
      case Kind::wait:
        if (operation.is_gathered) return node_.observe(runtime_.wait(vectors_[operation.input_slots[0]]));
        return node_.observe(runtime_.wait(scalars_[operation.input_slots[0]]));
      case Kind::read:
        return node_.observe(runtime_.read_dynamic(fields_[operands[0].field], resolve_subset(operation, operands[0]),
                                                   CallSite::get_current()));
      case Kind::evict_subsets:
        return churn_subsets(2, std::size_t{1} << 30);
      case Kind::evict_fields:
        return churn_fields();
      case Kind::recycle_keys:
        return churn_subsets(300'000, 1);
      default:
        runtime_.request_checkpoint();
    }
  }

  const Script& script_;
  const Layout& layout_;
  Node& node_;
  Runtime& runtime_;
  const TaskType& void_task_;
  const TaskType& value_task_;
  std::vector<Partition> partitions_;
  std::vector<Subset> subsets_;
  std::vector<SubsetList> lists_;
  std::vector<Handle> fields_;
  std::vector<Future<double>> scalars_;
  std::vector<Future<std::vector<double>>> vectors_;
  std::vector<Subset> temporary_subsets_;
  std::vector<SubsetList> temporary_lists_;
};

}  // namespace

void run_script(const Script& script, Node& node, std::size_t loop_state_interval) {
  ScriptRunner(script, node).run(loop_state_interval);
}

}  // namespace reprise::testing
