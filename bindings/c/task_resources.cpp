// Scratch memory, the tile cache and library locks in the C API.
#include "reprise/task_resources.hpp"

#include <absl/container/inlined_vector.h>

#include "c/api_call.hpp"
#include "c/task.hpp"

using namespace reprise;
using namespace reprise::bindings;

namespace {

/// Calls `build` with a task whose arguments are `inputs`.
void* call_builder(reprise_cache_builder build, std::span<const reprise_value> inputs) {
  std::size_t argument_size = 0;
  for (const reprise_value& input : inputs)
    argument_size += sizeof(ArgumentHeader) + detail::round_up_to_words(get_bytes(input).size());
  std::vector<std::byte> memory(sizeof(detail::LaunchRecord) + argument_size);
  auto* record = new (memory.data()) detail::LaunchRecord{};
  record->argument_size = argument_size;
  std::byte* cursor = memory.data() + sizeof(detail::LaunchRecord);
  for (const reprise_value& input : inputs) {
    const std::span<const std::byte> bytes = get_bytes(input);
    detail::store_value(cursor, ArgumentHeader{static_cast<std::uint64_t>(input.type), 0, bytes.size()});
    std::copy(bytes.begin(), bytes.end(), cursor + sizeof(ArgumentHeader));
    cursor += sizeof(ArgumentHeader) + detail::round_up_to_words(bytes.size());
  }
  std::string result;
  const TaskContext context{.views = {}, .record = record, .result = &result};
  const reprise_task task{&context};
  return build(&task);
}

}  // namespace

void* reprise_allocate_scratch(size_t count, size_t element_size) {
  return report_errors(__func__, [&] { return detail::allocate_scratch_bytes(count, element_size); });
}

const void* reprise_get_cached(size_t tile, reprise_cache_builder build, void (*destroy)(void*),
                               const reprise_value* inputs, size_t input_count) {
  return report_errors(__func__, [&] {
    if (active_task.type == nullptr) throw UsageError("only a task can call this");
    if (build == nullptr || destroy == nullptr) throw UsageError("build and destroy must not be null");
    absl::InlinedVector<detail::CacheInput, 8> bytes;
    for (const reprise_value& input : std::span(inputs, input_count)) {
      bytes.push_back(detail::get_input_bytes(input.type));
      bytes.push_back(get_bytes(input));
    }
    const auto build_object = [&] {
      return std::shared_ptr<const void>(call_builder(build, {inputs, input_count}), destroy);
    };
    const auto object =
        detail::get_cached_object(reinterpret_cast<const void*>(build), tile, bytes, std::ref(build_object));
    hold_until_task_returns(object);
    return object.get();
  });
}

void reprise_lock_library(const char* name) {
  report_errors(__func__, [&] {
    if (name == nullptr) throw UsageError("name must not be null");
    lock_library(name);
  });
}

void reprise_unlock_library() { unlock_library(); }
