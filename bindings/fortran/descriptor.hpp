// Converts Fortran array descriptors to the values of the C API.
#pragma once

#include <ISO_Fortran_binding.h>

#include <cstring>
#include <forward_list>
#include <string_view>
#include <vector>

#include "c/future_table.hpp"

namespace reprise::bindings {

/// Gives the elements of descriptors as consecutive memory, and owns the copies of strided ones. The CONTIGUOUS
/// attribute cannot do this: gfortran 12 ignores it for a component of an array of structures.
class ArrayPacker {
 public:
  std::span<std::byte> pack_bytes(const CFI_cdesc_t& array);
  /// Throws if the type is not allowed. Derived types are futures or, if `allows_handles`, fields and subsets.
  reprise_value pack_array(const CFI_cdesc_t& array, bool allows_handles);
  /// As pack_array() without handles, and inline for the usual arguments of a launch.
  [[gnu::always_inline]] reprise_value pack_value(const CFI_cdesc_t& array) {
    if (array.rank == 0) {
      if (array.type == CFI_type_double) return {array.base_addr, 1, REPRISE_DOUBLE};
      if (array.type == CFI_type_int32_t) return {array.base_addr, 1, REPRISE_INT32};
      if (array.type == CFI_type_struct && holds_future(array)) return {array.base_addr, 1, REPRISE_FUTURE};
    }
    return pack_array(array, false);
  }
  /// Stores the copies, which may have changed, in their Fortran arrays.
  void copy_back() const;

 private:
  /// Tests the first element, which must exist.
  static bool holds_future(const CFI_cdesc_t& array) {
    return array.elem_len == sizeof(reprise_future) &&
           std::memcmp(static_cast<const std::byte*>(array.base_addr) + offsetof(reprise_future, type_tag),
                       &future_type_tag, sizeof future_type_tag) == 0;
  }

  std::forward_list<std::pair<const CFI_cdesc_t*, std::vector<std::byte>>> copies_;
};

/// The text of a character variable, without trailing blanks.
std::string_view get_trimmed_text(const CFI_cdesc_t& text);

}  // namespace reprise::bindings
