// The launch path that C and Fortran share. It reads the caller's accesses and arguments in place, so a launch that
// belongs to another node copies nothing.
#pragma once

#include <cstddef>
#include <cstring>

#include "c/api_call.hpp"
#include "c/task.hpp"

namespace reprise::bindings {

// The low byte of reprise_access::privilege is DynamicAccess::privilege.
static_assert(sizeof(reprise_access) == sizeof(DynamicAccess) && std::endian::native == std::endian::little &&
              offsetof(reprise_access, privilege) == offsetof(DynamicAccess, privilege));

inline constexpr std::size_t max_future_argument_count = 64;

/// The `Arguments` of detail::issue_launch. task.hpp describes the bytes that it produces.
struct LaunchArguments {
  BindingState& state;

  std::span<const reprise_value> values;

  REPRISE_INLINE void update_digest(std::uint64_t& digest) const {
    for (const reprise_value& value : values) {
      if (value.type == REPRISE_FUTURE) continue;
      const std::span<const std::byte> bytes = get_bytes(value);
      const std::uint64_t word = bytes.size() == 8   ? detail::load_value<std::uint64_t>(bytes.data())
                                 : bytes.size() == 4 ? detail::load_value<std::uint32_t>(bytes.data())
                                                     : detail::hash_bytes(bytes);
      digest = detail::mix_hash(digest + value.type, word);
    }
  }

  [[nodiscard]] REPRISE_INLINE std::size_t get_size() const {
    std::size_t size = values.size() * sizeof(ArgumentHeader);
    for (const reprise_value& value : values)
      if (value.type != REPRISE_FUTURE) size += detail::round_up_to_words(get_bytes(value).size());
    return size;
  }

  REPRISE_INLINE void copy_to(std::byte* destination) const {
    const auto append = [&](const ArgumentHeader& header) {
      std::memcpy(std::exchange(destination, destination + sizeof header), &header, sizeof header);
    };
    for (const reprise_value& value : values) {
      if (value.type == REPRISE_FUTURE) {
        append(ArgumentHeader{get_c_type(get_future(value).type), 1, 0});
        continue;
      }
      const std::span<const std::byte> bytes = get_bytes(value);
      append(ArgumentHeader{value.type, 0, bytes.size()});
      if (bytes.size() == 8) {
        std::memcpy(destination, bytes.data(), 8);
      } else {
        detail::ByteArguments{bytes}.copy_to(destination);
      }
      destination += detail::round_up_to_words(bytes.size());
    }
  }

  [[nodiscard]] const TypedFuture& get_future(const reprise_value& value) const {
    return state.futures.get_future(*static_cast<const reprise_future*>(value.data));
  }
};

/// Throws a UsageError that starts with the name of `task`, if that is not null.
[[noreturn]] void refuse_launch(const TaskType* task, const char* cause);

/// Issues `options`, with `output_path` and `site` in place of the corresponding members.
REPRISE_INLINE void issue_task(BindingState& state, const reprise_launch_options& options,
                               std::optional<std::string_view> output_path, CallSite site) {
  const auto* task = reinterpret_cast<const TaskType*>(options.task_type);
  if (task == nullptr) refuse_launch(task, "task_type is not set: assign it with reprise_define_task");
  if (options.result != nullptr && !task->has_result) refuse_launch(task, "it was defined without a result");
  if (options.access_count > detail::max_access_count) refuse_launch(task, "it has more than 8191 accesses");
  const std::span accesses(reinterpret_cast<const DynamicAccess*>(options.accesses), options.access_count);
  const LaunchArguments arguments{state, {options.arguments, options.argument_count}};

  std::array<detail::FutureHeader*, max_future_argument_count> futures;
  std::size_t future_count = 0;
  for (const reprise_value& value : arguments.values) {
    if (value.type != REPRISE_FUTURE) {
      get_scalar_size(value.type);  // Refuses an invalid type before the stream changes.
      continue;
    }
    if (value.length != 1) refuse_launch(task, "an argument is an array of futures; reduce or gather it first");
    if (future_count == futures.size()) refuse_launch(task, "it has more than 64 futures as arguments");
    detail::FutureHeader* future = arguments.get_future(value).future.get_header();
    if (reprise::get_state(future).is_list)
      refuse_launch(task, "an argument is the result of an index launch; reduce or gather it first");
    futures[future_count++] = future;
  }

  detail::LaunchOptions launch{
      .has_output = output_path.has_value(), .output_path = output_path.value_or(std::string_view()), .site = site};
  if (options.point_count != nullptr) {
    if (options.placement != nullptr) refuse_launch(task, "an index launch cannot have a placement");
    launch.form = detail::Form::index;
    launch.form_value = *options.point_count;
  } else if (options.placement != nullptr) {
    launch.form = detail::Form::placed;
    launch.form_value = detail::encode_placement({options.placement->tile, options.placement->tile_count});
  }
  DynamicFuture result =
      detail::issue_launch(state.issue_state, *task, launch, accesses, {futures.data(), future_count}, arguments);
  if (options.result != nullptr) state.futures.store_future({std::move(result), task->result_type}, *options.result);
}

}  // namespace reprise::bindings
