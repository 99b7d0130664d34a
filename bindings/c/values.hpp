// Type and length checks on the values that C and Fortran programs pass.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "data/names.hpp"
#include "reprise/data.hpp"
#include "reprise/error.hpp"
#include "reprise/reprise.h"

namespace reprise::bindings {

static_assert(REPRISE_UINT64 == static_cast<int>(ScalarType::uint64));
static_assert(REPRISE_WRITE_DISCARD == static_cast<int>(Privilege::write_discard));

/// Misuse that the bindings detect. The message does not name the call site yet.
class UsageError : public Error {
 public:
  using Error::Error;
};

[[noreturn]] void throw_invalid_type(reprise_type type);

inline std::size_t get_scalar_size(reprise_type type) {
  if (static_cast<std::size_t>(type) >= scalar_sizes.size()) throw_invalid_type(type);
  return scalar_sizes[type];
}

inline reprise_type get_c_type(ElementType type) { return static_cast<reprise_type>(type.scalar); }
inline std::span<std::byte> get_bytes(const reprise_value& value) {
  return {static_cast<std::byte*>(value.data), value.length * get_scalar_size(value.type)};
}
template <class CHandle>
Handle get_handle(CHandle handle) {
  return {handle.slot, handle.generation};
}

/// The layout of `length` values of `type`.
ElementType create_element_type(reprise_type type, std::size_t length);

/// Throws unless the two types are equal. `subject` names the data in the message.
void check_type(std::string_view subject, reprise_type actual, reprise_type expected);
/// Throws unless `variable` has `type` and `byte_count` bytes.
void check_variable(std::string_view subject, reprise_type type, std::size_t byte_count, const reprise_value& variable);
/// Copies `bytes`, which hold values of `type`. Throws unless `destination` has that type and length.
void copy_values(std::string_view subject, reprise_type type, std::span<const std::byte> bytes,
                 const reprise_value& destination);

}  // namespace reprise::bindings
