// Words for messages about accesses.
#pragma once

#include <fmt/format.h>

#include <array>
#include <string>
#include <string_view>

#include "reprise/data.hpp"

namespace reprise {

/// `privilege` is a Privilege, or an integer from C that may be out of range.
inline std::string_view get_privilege_name(auto privilege) {
  static constexpr std::array names{"read", "write", "read_write", "sum", "min", "max", "write_discard"};
  const auto index = static_cast<std::size_t>(privilege);
  return index < names.size() ? names[index] : "invalid";
}

/// `scalar` is a ScalarType, or a type of the C API that may be out of range.
inline std::string_view get_scalar_name(auto scalar) {
  static constexpr std::array names{"byte", "float32", "float64", "int32", "int64", "uint32", "uint64", "future"};
  const auto index = static_cast<std::size_t>(scalar);
  return index < names.size() ? names[index] : "invalid";
}

/// By ScalarType.
inline constexpr std::array<std::uint8_t, 7> scalar_sizes{1, 4, 8, 4, 8, 4, 8};

/// Such as "3 float64".
inline std::string format_element_type(ElementType type) {
  const std::size_t length = type.size / scalar_sizes.at(static_cast<std::size_t>(type.scalar));
  return fmt::format("{} {}", length == 0 ? "any number of" : std::to_string(length), get_scalar_name(type.scalar));
}

/// "1st" for index 0, so that a message is right whether its reader counts from 0 or from 1.
inline std::string format_ordinal(std::size_t index) {
  static constexpr std::array suffixes{"th", "st", "nd", "rd"};
  const auto number = static_cast<std::ptrdiff_t>(index + 1);
  const bool is_regular = number < 0 || number % 10 > 3 || number / 10 % 10 == 1;
  return fmt::format("{}{}", number, suffixes.at(is_regular ? 0 : number % 10));
}

}  // namespace reprise
