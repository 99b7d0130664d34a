#include "fortran/gfortran_arguments.hpp"

#include <algorithm>

// NOLINTNEXTLINE(*-identifier-naming,*-reserved-identifier)
extern "C" void _gfortran_string_trim(std::size_t* result_length, char** result, std::size_t length, const char* text);

namespace reprise::bindings {
namespace {

bool is_text(const GfortranDescriptor::DynamicType& type) {
  return type.name_hash == hash_type_name("CHARACTER(1)") || type.name_hash == wide_text_hash;
}

/// TRIM returns every empty text at one address.
bool is_empty_trim(Descriptor value) {
  std::size_t length = 0;
  char* empty_text = nullptr;
  _gfortran_string_trim(&length, &empty_text, 0, "");
  return value != nullptr && value->base_addr == empty_text;
}

}  // namespace

void reject_complex_array(Descriptor value) {
  if (value == nullptr || value->rank == 0 || (value->type & CFI_type_mask) != CFI_type_Complex) return;
  throw UsageError(
      "gfortran 12 passes a complex array and its real part alike: pass [state%z%re] for the real part, or "
      "transfer(z, [z(1)%re]) for the complex values");
}

Descriptor GfortranArguments::convert_general_value(const GfortranDescriptor& value) {
  has_general_value_ = true;
  CFI_cdesc_t& result = add_descriptor(value.address, value.element_size, value.rank, convert_type(value));
  if (value.address == nullptr) return &result;
  if (is_polymorphic) {
    const bool has_text = is_text(*value.dynamic_type);
    if (has_text) {
      result.elem_len = value.text_length * value.dynamic_type->size;
      result.type = CFI_type_char;
    }
    if (value.rank != 0 &&
        (has_text ? value.type == GfortranDescriptor::Type::derived : value.element_size != value.dynamic_type->size)) {
      throw UsageError(
          "an argument is a part of each element of an array, which gfortran 13 passes incorrectly: pass a copy, such "
          "as [cells%level] in place of cells%level");
    }
  } else {
    reject_complex_array(&result);
  }
  const auto stride_unit = is_polymorphic ? value.stride_unit : static_cast<std::ptrdiff_t>(value.element_size);
  for (int axis = 0; axis < value.rank; ++axis)
    result.dim[axis] = convert_dimension(value.dimensions[axis], stride_unit);
  return &result;
}

void GfortranArguments::correct_texts(Values& values, std::span<const std::size_t> lengths) {
  static const CFI_cdesc_t empty_text = [] {
    CFI_cdesc_t text{};
    text.type = CFI_type_char;
    return text;
  }();
  // An empty text has the hidden length of an absent one.
  const Values original_values = values;
  std::ranges::replace_if(values, is_empty_trim, nullptr);
  texts_.correct_descriptors(values, lengths);
  for (std::size_t index = 0; index < value_count; ++index) {
    Descriptor& value = values[index];
    if (value == nullptr && original_values[index] != nullptr) value = &empty_text;
    if (value != nullptr && value->rank == 0 && value->type == CFI_type_int8_t) {
      throw UsageError(
          "gfortran 12 passes an int8 scalar and an empty character expression alike: pass an array, such as [value] "
          "or [character ::]");
    }
  }
}

}  // namespace reprise::bindings
