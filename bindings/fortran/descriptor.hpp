// Converts Fortran array descriptors and integers to the values of the C API.
#pragma once

#include <ISO_Fortran_binding.h>

#include <cstring>
#include <forward_list>
#include <string_view>
#include <vector>

#include "c/future_table.hpp"

namespace reprise::bindings {

using Descriptor = const CFI_cdesc_t*;

/// Returns `value`, or throws if it is less than `minimum`.
std::size_t check_minimum(std::string_view name, std::int64_t value, std::int64_t minimum);

/// `element` must exist and have a derived type.
inline bool is_future_element(const void* element, std::size_t element_size) {
  return element_size == sizeof(reprise_future) &&
         std::memcmp(static_cast<const std::byte*>(element) + offsetof(reprise_future, type_tag), &future_type_tag,
                     sizeof future_type_tag) == 0;
}

/// Tests the first element of `array`, which must exist and have a derived type.
inline bool holds_future(const CFI_cdesc_t& array) { return is_future_element(array.base_addr, array.elem_len); }

/// The type of a descriptor of one number or one future. REPRISE_BYTE for any other descriptor.
[[gnu::always_inline]] inline reprise_type get_scalar_type(const CFI_cdesc_t& scalar) {
  if (scalar.rank != 0 || scalar.base_addr == nullptr) return REPRISE_BYTE;
  if (scalar.type == CFI_type_double) [[likely]]
    return REPRISE_DOUBLE;
  if (scalar.type == CFI_type_int32_t) return REPRISE_INT32;
  if (scalar.type == CFI_type_float) return REPRISE_FLOAT;
  if (scalar.type == CFI_type_int64_t) return REPRISE_INT64;
  return scalar.type == CFI_type_struct && holds_future(scalar) ? REPRISE_FUTURE : REPRISE_BYTE;
}

/// Gives the elements of descriptors as consecutive memory, and owns the copies of strided ones. The CONTIGUOUS
/// attribute cannot do this: gfortran 12 ignores it for a component of an array of structures.
class ArrayPacker {
 public:
  std::span<std::byte> pack_bytes(const CFI_cdesc_t& array);
  /// Throws if the type is not allowed. Derived types are futures or, if `allows_handles`, fields and subsets.
  reprise_value pack_value(const CFI_cdesc_t& array, bool allows_handles = false);
  /// Packs `arguments` up to the last present one. An absent one has no values, so the others keep their indices.
  std::vector<reprise_value> pack_arguments(std::span<const Descriptor> arguments);
  /// Stores the copies, which may have changed, in their Fortran arrays.
  void copy_back() const;

 private:
  std::forward_list<std::pair<const CFI_cdesc_t*, std::vector<std::byte>>> copies_;
};

/// Corrects the descriptors of the type(*) arguments of a module procedure. gfortran gives a substring the length of
/// its parent, and a character expression the type int8, or int32 for the kind 4. Up to version 12, it also appends the
/// true length of each character argument, even an absent one, although the procedure expects none. So they arrive as
/// the lengths of the absent character arguments that end its list. Other compilers leave those at 0.
class TextLengths {
 public:
  /// Replaces elements of `arguments` by descriptors that this object owns. Throws if `lengths` are ambiguous.
  void correct_descriptors(std::span<Descriptor> arguments, std::span<const std::size_t> lengths);
  /// Returns the codes that the short texts among those, which count as bytes, have if their kind is 4.
  [[nodiscard]] std::vector<char32_t> read_ambiguous_codes() const;

 private:
  using ScalarDescriptor = CFI_CDESC_T(1);

  std::forward_list<ScalarDescriptor> descriptors_;
};

/// Whether the type(*) argument `variable`, which may be null, is a text whose length the compiler has not passed. From
/// gfortran 13 on, that is every scalar text, since a substring has the descriptor of a whole variable.
bool has_unknown_length(Descriptor variable);

/// The text of a character variable, without trailing blanks.
std::string_view get_trimmed_text(const CFI_cdesc_t& text);

}  // namespace reprise::bindings
