// What a running task may use besides its parameters. None of it is part of the stream or of a checkpoint.
#pragma once

#include <functional>
#include <memory>
#include <ranges>
#include <span>
#include <string_view>
#include <vector>

#include "reprise/detail/values.hpp"

namespace reprise {
namespace detail {

using CacheInput = std::span<const std::byte>;

void* allocate_scratch_bytes(std::size_t count, std::size_t element_size);
std::shared_ptr<const void> get_cached_object(const void* builder, std::size_t tile, std::span<const CacheInput> inputs,
                                              const std::function<std::shared_ptr<const void>()>& build);

template <class T>
CacheInput get_input_bytes(const T& input) {
  if constexpr (std::ranges::contiguous_range<const T>) {
    static_assert(PlainValue<std::ranges::range_value_t<T>>,
                  "the elements of a cache input must be trivially copyable");
    return std::as_bytes(std::span(std::ranges::data(input), std::ranges::size(input)));
  } else {
    static_assert(PlainValue<T>, "a cache input is a view, a contiguous range, or a trivially copyable value");
    return std::as_bytes(std::span(&input, 1));
  }
}

template <class T>
void append_input_bytes(const T& input, std::vector<CacheInput>& blocks) {
  if constexpr (CellView<T>) {
    input.for_each_block([&](CacheInput block) { blocks.push_back(block); });
  } else if constexpr (has_indirect_elements<T>()) {
    for (const auto& element : input) append_input_bytes(element, blocks);
    blocks.emplace_back();
  } else {
    blocks.push_back(get_input_bytes(input));
  }
}

/// Its address identifies `Build`.
template <auto Build>
inline char builder_tag = 0;

}  // namespace detail

/// Returns uninitialized memory, aligned to 64 bytes, that is valid until the task returns. Each worker reuses its own.
/// With `--checked`, it is filled with NaNs.
template <detail::PlainValue T>
std::span<T> allocate_scratch(std::size_t count) {
  static_assert(alignof(T) <= 64, "scratch memory is aligned to 64 bytes");
  return {static_cast<T*>(detail::allocate_scratch_bytes(count, sizeof(T))), count};
}

/// Returns a shared_ptr to `Build(inputs...)`, which must depend on nothing else. A node keeps one result for each
/// `Build` and `tile`, and builds it again if the bytes of the inputs differ. Every call hashes those bytes: the
/// elements of a view, with its ghost cells. It follows no pointer inside a structure.
template <auto Build, class... Inputs>
auto get_cached(std::size_t tile, const Inputs&... inputs) {
  using Result = const decltype(Build(inputs...));
  std::vector<detail::CacheInput> bytes;
  bytes.reserve(sizeof...(Inputs));
  (detail::append_input_bytes(inputs, bytes), ...);
  const auto build = [&] { return std::shared_ptr<const void>(new Result(Build(inputs...))); };
  return std::static_pointer_cast<Result>(
      detail::get_cached_object(&detail::builder_tag<Build>, tile, bytes, std::ref(build)));
}

/// Blocks until no other thread of this process holds the lock called `name`, for a library that is not thread-safe.
/// A task holds it until it returns. A thread holds at most one name at a time.
void lock_library(std::string_view name);
/// Releases the lock of this thread, if it holds one. The program must do so before it calls the runtime again.
void unlock_library();

}  // namespace reprise
