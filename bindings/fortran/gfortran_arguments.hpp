// Converts the arguments of any type from gfortran's own descriptors. With a bind(c) interface, that compiler
// would shift the caller's array for a component such as cells%level, or pass another component.
#pragma once

#include <array>
#include <cstdarg>

#include "fortran/descriptor.hpp"

namespace reprise::bindings {

/// The layout since GCC 8. Only an argument of class(*) has more than `rank` dimensions and the members after them.
struct GfortranDescriptor {
  enum class Type : std::int8_t { integer = 1, logical, real, complex, derived, character };

  struct Dimension {
    std::ptrdiff_t stride;
    std::ptrdiff_t lower_bound;
    std::ptrdiff_t upper_bound;
  };

  struct DynamicType {
    std::int32_t name_hash;
    std::size_t size;  ///< Of an element, or of one character.
  };

  void* address;
  std::ptrdiff_t offset;
  std::size_t element_size;
  std::int32_t version;
  std::int8_t rank;
  Type type;
  std::int16_t attribute;
  std::ptrdiff_t stride_unit;
  std::array<Dimension, CFI_MAX_RANK> dimensions;
  const DynamicType* dynamic_type;
  std::size_t text_length;
};

/// The value by which SELECT TYPE knows an intrinsic type.
constexpr std::int32_t hash_type_name(std::string_view name) {
  std::uint32_t hash = 0;
  for (const char character : name) hash = hash * 65599 + character;
  return static_cast<std::int32_t>(hash % 100'000'000);
}

constexpr std::int32_t wide_text_hash = hash_type_name("CHARACTER(4)");

/// Throws if `value`, which may be null, is a complex array. For a type(*) argument, gfortran 12 gives `state%z%re` the
/// descriptor of `state%z`.
void reject_complex_array(Descriptor value);

/// Owns the standard descriptors of one call.
class GfortranArguments {
 public:
  /// The 8 arguments, `output_path` and `default_result`.
  static constexpr std::size_t value_count = 10;
  static constexpr std::size_t path_index = 8;
  using Values = std::array<Descriptor, value_count>;
  using Lengths = std::array<std::size_t, value_count>;

  /// Each returns null for an absent argument.
  Descriptor convert_accesses(const GfortranDescriptor* accesses) {
    if (accesses == nullptr) return nullptr;
    CFI_cdesc_t& array = add_descriptor(accesses->address, sizeof(reprise_access), 1, CFI_type_struct);
    array.dim[0] = convert_dimension(accesses->dimensions[0], sizeof(reprise_access));
    return &array;
  }
  Descriptor convert_value(const GfortranDescriptor* value) {
    if (value == nullptr) return nullptr;
    if (value->rank != 0 || value->element_size < sizeof(std::int32_t) ||
        value->type > GfortranDescriptor::Type::derived || is_polymorphic_text(*value))
      return convert_general_value(*value);
    return &add_descriptor(value->address, value->element_size, 0, convert_type(*value));
  }
  /// The result has no length until assign_text_lengths().
  Descriptor convert_path(const char* path) {
    return path != nullptr ? &add_descriptor(const_cast<char*>(path), 0, 0, CFI_type_char) : nullptr;
  }

  /// `hidden_arguments` follow `default_result`. From version 13 on, only `output_path` has a length.
  static Lengths read_lengths(std::va_list hidden_arguments) {
    if (is_polymorphic) return {va_arg(hidden_arguments, std::size_t)};
    for (std::size_t index = 1; index < value_count; ++index) va_arg(hidden_arguments, const char*);
    Lengths lengths;
    for (std::size_t& length : lengths) length = va_arg(hidden_arguments, std::size_t);
    return lengths;
  }
  /// Throws if the compiler has passed too little.
  void assign_text_lengths(Values& values, const Lengths& lengths) {
    if constexpr (is_polymorphic) {
      if (values[path_index] != nullptr) const_cast<CFI_cdesc_t*>(values[path_index])->elem_len = lengths[0];
    } else if (has_general_value_ || has_nonzero_length(lengths)) {
      correct_texts(values, lengths);
    }
  }

  /// The type of a descriptor of one number, without a conversion. REPRISE_BYTE for any other descriptor. A result of
  /// REPRISE_INT32 holds only unless may_have_text().
  static reprise_type get_number_type(const GfortranDescriptor& value) {
    using enum GfortranDescriptor::Type;
    if (value.rank != 0 || value.address == nullptr || (value.type != real && value.type != integer) ||
        is_polymorphic_text(value))
      return REPRISE_BYTE;
    if (value.element_size == sizeof(double)) [[likely]]
      return value.type == real ? REPRISE_DOUBLE : REPRISE_INT64;
    if (value.element_size == sizeof(float)) return value.type == real ? REPRISE_FLOAT : REPRISE_INT32;
    return REPRISE_BYTE;
  }
  /// Like get_number_type(), or REPRISE_FUTURE.
  static reprise_type get_scalar_type(const GfortranDescriptor& value) {
    if (value.type != GfortranDescriptor::Type::derived) [[likely]]
      return get_number_type(value);
    const bool is_future = value.rank == 0 && value.address != nullptr && !is_polymorphic_text(value) &&
                           is_future_element(value.address, value.element_size);
    return is_future ? REPRISE_FUTURE : REPRISE_BYTE;
  }
  static bool may_have_text(std::va_list hidden_arguments) {
    return !is_polymorphic && has_nonzero_length(read_lengths(hidden_arguments));
  }

 private:
  /// Up to version 12, an argument of class(*) loses the offset of a component, and from 13.3 on, one of type(*) loses
  /// the length of a text.
  static constexpr bool is_polymorphic = REPRISE_GFORTRAN_VERSION > 12;

  using Storage = CFI_CDESC_T(CFI_MAX_RANK);

  static bool is_polymorphic_text(const GfortranDescriptor& value) {
    return is_polymorphic && (value.text_length != 0 || value.dynamic_type->name_hash == wide_text_hash);
  }
  static bool has_nonzero_length(const Lengths& lengths) {
    std::size_t length_bits = 0;
    for (const std::size_t length : lengths) length_bits |= length;
    return length_bits != 0;
  }

  static CFI_dim_t convert_dimension(const GfortranDescriptor::Dimension& dimension, std::ptrdiff_t stride_unit) {
    return {0, dimension.upper_bound - dimension.lower_bound + 1,
            (dimension.stride != 0 ? dimension.stride : 1) * stride_unit};
  }

  static CFI_type_t convert_type(const GfortranDescriptor& value) {
    using enum GfortranDescriptor::Type;
    if (value.type < integer || value.type > character) return CFI_type_other;
    if (value.type >= derived) return value.type == derived ? CFI_type_struct : CFI_type_char;
    const std::size_t kind = value.type == complex ? value.element_size / 2 : value.element_size;
    return static_cast<CFI_type_t>(static_cast<std::size_t>(value.type) + (kind << CFI_type_kind_shift));
  }

  CFI_cdesc_t& add_descriptor(void* address, std::size_t element_size, std::int8_t rank, CFI_type_t type) {
    auto& descriptor = reinterpret_cast<CFI_cdesc_t&>(descriptors_[descriptor_count_++]);
    descriptor.base_addr = address;
    descriptor.elem_len = element_size;
    descriptor.rank = rank;
    descriptor.attribute = CFI_attribute_other;
    descriptor.type = type;
    return descriptor;
  }

  [[gnu::noinline]] Descriptor convert_general_value(const GfortranDescriptor& value);
  [[gnu::noinline]] void correct_texts(Values& values, std::span<const std::size_t> lengths);

  std::size_t descriptor_count_ = 0;
  bool has_general_value_ = false;
  TextLengths texts_;
  std::array<Storage, value_count + 1> descriptors_;
};

}  // namespace reprise::bindings
