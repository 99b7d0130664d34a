#include "c/values.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

namespace reprise::bindings {
namespace {

std::string_view get_type_name(reprise_type type) {
  static constexpr std::array names{"byte", "float32", "float64", "int32", "int64", "uint32", "uint64", "future"};
  return static_cast<std::size_t>(type) < names.size() ? names[type] : "invalid";
}

}  // namespace

void throw_invalid_type(reprise_type type) {
  throw UsageError(fmt::format("type {} ({}) is not allowed here", static_cast<int>(type), get_type_name(type)));
}

ElementType create_element_type(reprise_type type, std::size_t length) {
  const std::size_t maximum = std::numeric_limits<std::uint32_t>::max() / get_scalar_size(type);
  if (length > maximum)
    throw UsageError(fmt::format("the number of values is {}, which is not in [0, {}]",
                                 static_cast<std::ptrdiff_t>(length), maximum));
  return {static_cast<std::uint32_t>(length * get_scalar_size(type)), static_cast<ScalarType>(type)};
}

std::string format_element_type(ElementType type) {
  const std::size_t length = type.size / get_scalar_size(get_c_type(type));
  return fmt::format("{} {}", length == 0 ? "any number of" : std::to_string(length), get_type_name(get_c_type(type)));
}

void check_type(std::string_view subject, reprise_type actual, reprise_type expected) {
  if (actual != expected)
    throw UsageError(fmt::format("{} has type {}, but the call has type {}", subject, get_type_name(actual),
                                 get_type_name(expected)));
}

void copy_values(std::string_view subject, reprise_type type, std::span<const std::byte> bytes,
                 const reprise_value& destination) {
  check_type(subject, type, destination.type);
  const std::size_t length = bytes.size() / get_scalar_size(type);
  if (length != destination.length)
    throw UsageError(
        fmt::format("{} has length {}, but the variable has length {}", subject, length, destination.length));
  std::ranges::copy(bytes, static_cast<std::byte*>(destination.data));
}

}  // namespace reprise::bindings
