#pragma once

#include <string_view>

#include "reprise/detail/values.hpp"

namespace reprise {

template <class T>
std::string_view view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

/// Reads a value from the start of `payload`.
template <class T>
T parse_payload(std::string_view payload) {
  if (payload.size() < sizeof(T)) throw Error("a message between nodes is truncated");
  return detail::load_value<T>(payload.data());
}

}  // namespace reprise
