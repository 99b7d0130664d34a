#pragma once

#include <span>
#include <string_view>

#include "reprise/detail/values.hpp"

namespace reprise {

template <class T>
std::string_view view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

/// The bytes of the elements of a contiguous range.
template <class Range>
std::string_view view_elements(const Range& range) {
  const std::span elements(range);
  return {reinterpret_cast<const char*>(elements.data()), elements.size_bytes()};
}

/// Reads a value from the start of `payload`.
template <class T>
T parse_payload(std::string_view payload) {
  if (payload.size() < sizeof(T)) throw Error("a message between nodes is truncated");
  return detail::load_value<T>(payload.data());
}

/// Starts to load every cache line of the range.
[[gnu::always_inline]] inline void prefetch_memory(const void* address, std::size_t size) {
  constexpr std::size_t line_size = 64;
  const auto* bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < size; offset += line_size) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + size - 1);
}

}  // namespace reprise
