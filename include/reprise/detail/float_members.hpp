// Finds the structures that consist only of `float` or only of `double`, so that `--check-finite` can check them.
#pragma once

#include <concepts>
#include <utility>

#include "reprise/data.hpp"

namespace reprise::detail {

/// Converts to `Float`, and to no other type.
template <class Float, std::size_t Index>
struct FloatInitializer {
  template <std::same_as<Float> Member>
  operator Member() const;  // NOLINT(*-explicit-*)
};

/// Brace elision reaches the members of nested aggregates and arrays.
template <class T, class Float, std::size_t... Indices>
constexpr bool accepts_floats(std::index_sequence<Indices...> /*indices*/) {
  return requires { T{FloatInitializer<Float, Indices>{}...}; };
}

template <class T, class Float>
constexpr bool consists_of() {
  constexpr std::size_t max_member_count = 1024;                   // Bounds the time of compilation.
  constexpr std::size_t member_count = sizeof(T) / sizeof(Float);  // NOLINT(*-sizeof-expression)
  if constexpr (std::is_aggregate_v<T> && !std::is_union_v<T> && alignof(T) >= alignof(Float) &&
                member_count <= max_member_count) {
    return accepts_floats<T, Float>(std::make_index_sequence<member_count>());
  } else {
    return false;
  }
}

template <class T>
constexpr ElementType get_field_element_type() {
  ElementType type = element_type_of<T>;
  if constexpr (element_type_of<T>.stored_scalar == ScalarType::none) {
    if (consists_of<T, float>()) type.float_scalar = ScalarType::float32;
    if (consists_of<T, double>()) type.float_scalar = ScalarType::float64;
  }
  return type;
}

}  // namespace reprise::detail
