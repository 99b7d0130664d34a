#include "c/launch.hpp"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

using namespace reprise;
using namespace reprise::bindings;

void bindings::issue_general_launch(BindingState& state, const reprise_launch_options& options,
                                    std::optional<std::string_view> output_path, CallSite site) {
  if (options.task_type == nullptr) throw UsageError("task_type is not set: assign it with reprise_define_task");
  const auto& task = *reinterpret_cast<const TaskType*>(options.task_type);
  const auto refuse = [&](std::string_view cause) { throw UsageError(fmt::format("task {}: {}", task.name, cause)); };
  if (options.result != nullptr && !task.has_result) refuse("it was defined without a result");
  if (output_path && output_path->empty()) refuse("output_path is empty");

  absl::InlinedVector<std::uint64_t, 16> words;
  absl::InlinedVector<DynamicFuture, 4> futures;
  for (const reprise_value& value : std::span(options.arguments, options.argument_count)) {
    if (value.type == REPRISE_FUTURE) {
      if (value.length != 1) refuse("an argument is an array of futures; reduce or gather it first");
      const TypedFuture& source = state.futures.get_future(*static_cast<const reprise_future*>(value.data));
      words.push_back(std::bit_cast<std::uint64_t>(ArgumentHeader{get_c_type(source.type), 1, 0}));
      futures.push_back(source.future);
    } else {
      const std::span<const std::byte> bytes = get_bytes(value);
      words.push_back(std::bit_cast<std::uint64_t>(ArgumentHeader{value.type, 0, bytes.size()}));
      const std::size_t offset = words.size();
      words.resize(offset + (bytes.size() + 7) / 8);  // Zeroes the padding, which enters the stream digest.
      std::ranges::copy(bytes, reinterpret_cast<std::byte*>(words.data() + offset));
    }
  }

  DynamicLaunch launch{.accesses = {reinterpret_cast<const DynamicAccess*>(options.accesses), options.access_count},
                       .arguments = std::as_bytes(std::span(words)),
                       .futures = futures,
                       .output_path = output_path.value_or("")};
  if (options.placement != nullptr)
    launch.placement = Placement{options.placement->tile, options.placement->tile_count};
  if (options.point_count != nullptr) launch.point_count = *options.point_count;
  if (const reprise_predicate* predicate = options.predicate) {
    launch.predicate.emplace(state.futures.get_future(predicate->future).future, predicate->threshold);
    launch.default_result = get_bytes(predicate->default_result);
    if (!launch.default_result.empty() && task.has_result)
      check_type("the result", get_c_type(task.result_type), predicate->default_result.type);
  }
  DynamicFuture future = state.runtime.launch_dynamic(task, launch, site);
  if (options.result != nullptr) state.futures.store_future({std::move(future), task.result_type}, *options.result);
}

namespace {

REPRISE_INLINE bool is_single_launch(const reprise_launch_options& options) {
  return options.point_count == nullptr && options.placement == nullptr && options.output_path == nullptr &&
         options.predicate == nullptr && options.argument_count <= ScalarArguments::capacity;
}

template <class Add>
REPRISE_INLINE bool add_scalars(const reprise_launch_options& options, const Add& add) {
  for (const reprise_value& value : std::span(options.arguments, options.argument_count))
    if (value.length != 1 || !add(value.type, value.data)) return false;
  return true;
}

[[gnu::noinline]] void issue_launch(const reprise_launch_options& options, const void* return_address) {
  try {
    BindingState& state = get_binding_state();
    const CallSite site =
        options.file == nullptr ? state.call_sites.get_call_site(return_address) : CallSite{options.file, options.line};
    ScalarArguments::Storage storage;
    ScalarArguments arguments(storage);
    if (is_single_launch(options) && is_scalar_launch_valid(options.task_type, options.access_count, options.result) &&
        add_scalars(options, [&](reprise_type type, const void* data) {
          return arguments.add_scalar(state.futures, type, data);
        })) [[likely]]
      return issue_scalar_launch(state, options.task_type, {options.accesses, options.access_count}, arguments,
                                 options.result, site);
    issue_general_launch(
        state, options,
        options.output_path == nullptr ? std::nullopt : std::optional<std::string_view>(options.output_path), site);
  } catch (...) {
    report_current_error("reprise_launch");
  }
}

}  // namespace

[[gnu::flatten]] void reprise_launch(const reprise_launch_options* options) {
  if (is_single_launch(*options) && options->result == nullptr &&
      skip_remote_launch(options->task_type, {options->accesses, options->access_count},
                         [&](const auto& add) { return add_scalars(*options, add); }))
    return;
  issue_launch(*options, __builtin_return_address(0));
}
