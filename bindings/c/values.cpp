#include "c/values.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

namespace reprise::bindings {

void throw_invalid_type(reprise_type type) {
  throw UsageError(fmt::format("type {} ({}) is not allowed here", static_cast<int>(type), get_scalar_name(type)));
}

ElementType create_element_type(reprise_type type, std::size_t length) {
  const std::size_t maximum = std::numeric_limits<std::uint32_t>::max() / get_scalar_size(type);
  if (length > maximum)
    throw UsageError(fmt::format("the number of values is {}, which is not in [0, {}]",
                                 static_cast<std::ptrdiff_t>(length), maximum));
  return {static_cast<std::uint32_t>(length * get_scalar_size(type)), static_cast<ScalarType>(type)};
}

void check_type(std::string_view subject, reprise_type actual, reprise_type expected) {
  if (actual != expected)
    throw UsageError(fmt::format("{} has type {}, but the call has type {}", subject, get_scalar_name(actual),
                                 get_scalar_name(expected)));
}

void check_variable(std::string_view subject, reprise_type type, std::size_t byte_count,
                    const reprise_value& variable) {
  check_type(subject, type, variable.type);
  const std::size_t length = byte_count / get_scalar_size(type);
  if (length != variable.length)
    throw UsageError(fmt::format("{} has length {}, but the variable has length {}", subject, length, variable.length));
}

void copy_values(std::string_view subject, reprise_type type, std::span<const std::byte> bytes,
                 const reprise_value& destination) {
  check_variable(subject, type, bytes.size(), destination);
  std::ranges::copy(bytes, static_cast<std::byte*>(destination.data));
}

}  // namespace reprise::bindings
