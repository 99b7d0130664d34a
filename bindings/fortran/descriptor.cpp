#include "fortran/descriptor.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace reprise::bindings {
namespace {

/// Calls `visit(address)` for each element, in array element order.
template <class Visitor>
void visit_elements(const CFI_cdesc_t& array, int rank, std::byte* address, const Visitor& visit) {
  if (rank == 0) return visit(address);
  for (CFI_index_t index = 0; index < array.dim[rank - 1].extent; ++index)
    visit_elements(array, rank - 1, address + index * array.dim[rank - 1].sm, visit);
}

/// Integer, logical or character, of any kind. The standard has no codes for most logical kinds.
bool is_integral_type(CFI_type_t type) {
#ifdef CFI_type_mask
  const int category = type & CFI_type_mask;
  return category == CFI_type_Integer || category == CFI_type_Logical || category == CFI_type_Character;
#else  // Flang gives logical kinds the codes of integer types.
  return (type >= CFI_type_signed_char && type <= CFI_type_ptrdiff_t) || type == CFI_type_Bool || type == CFI_type_char;
#endif
}

/// The bytes of one character, or 0 for another type.
std::size_t get_character_size(Descriptor array) {
  if (array == nullptr) return 0;
#ifdef CFI_type_mask
  if ((array->type & CFI_type_mask) == CFI_type_Character) return array->type >> CFI_type_kind_shift;
#endif
  return array->type == CFI_type_char ? 1 : 0;
}

bool is_int8_scalar(Descriptor array) { return array != nullptr && array->rank == 0 && array->type == CFI_type_int8_t; }

reprise_type get_value_type(const CFI_cdesc_t& array, bool allows_handles) {
  switch (array.type) {
    case CFI_type_float:
    case CFI_type_float_Complex:
      return REPRISE_FLOAT;
    case CFI_type_double:
    case CFI_type_double_Complex:
      return REPRISE_DOUBLE;
    case CFI_type_int32_t:
      return REPRISE_INT32;
    case CFI_type_int64_t:
      return REPRISE_INT64;
    case CFI_type_struct:
      if (allows_handles && array.elem_len == sizeof(reprise_field)) return REPRISE_BYTE;
      throw UsageError("a derived type is not allowed, because it can hold padding and addresses: pass its components");
    default:
      if (is_integral_type(array.type)) return REPRISE_BYTE;
      throw UsageError("the type is not allowed: use real32, real64, integer, logical or character values");
  }
}

}  // namespace

std::size_t check_minimum(std::string_view name, std::int64_t value, std::int64_t minimum) {
  if (value < minimum) throw UsageError(fmt::format("{} is {}, but must be at least {}", name, value, minimum));
  return value;
}

std::span<std::byte> ArrayPacker::pack_bytes(const CFI_cdesc_t& array) {
  auto* first = static_cast<std::byte*>(array.base_addr);
  if (first == nullptr) return {};  // An array that is not allocated has no valid extents.
  std::size_t byte_count = array.elem_len;
  bool is_contiguous = true;
  for (const CFI_dim_t& dimension : std::span(&array.dim[0], array.rank)) {
    if (dimension.extent < 0) {
      if (dimension.extent == -1 && &dimension == &array.dim[array.rank - 1] && array.attribute == CFI_attribute_other)
        throw UsageError("the size of the array is unknown: pass a section of it, such as values(1:n)");
      return {};
    }
    is_contiguous = is_contiguous && dimension.sm == static_cast<CFI_index_t>(byte_count);
    byte_count *= dimension.extent;
  }
  if (is_contiguous || byte_count == 0) return {first, byte_count};
  std::vector<std::byte>& buffer = copies_.emplace_front(&array, 0).second;
  visit_elements(array, array.rank, first,
                 [&](const std::byte* element) { buffer.insert(buffer.end(), element, element + array.elem_len); });
  return buffer;
}

reprise_value ArrayPacker::pack_value(const CFI_cdesc_t& array, bool allows_handles) {
  const std::span<std::byte> bytes = pack_bytes(array);
  if (array.type == CFI_type_struct && (bytes.empty() || holds_future(array)))
    return {bytes.data(), bytes.size() / sizeof(reprise_future), REPRISE_FUTURE};
  const reprise_type type = get_value_type(array, allows_handles);
  return {bytes.data(), bytes.size() / get_scalar_size(type), type};
}

std::vector<reprise_value> ArrayPacker::pack_arguments(std::span<const Descriptor> arguments) {
  while (!arguments.empty() && arguments.back() == nullptr) arguments = arguments.first(arguments.size() - 1);
  std::vector<reprise_value> values;
  for (Descriptor argument : arguments)
    values.push_back(argument != nullptr ? pack_value(*argument) : reprise_value{nullptr, 0, REPRISE_BYTE});
  return values;
}

void ArrayPacker::copy_back() const {
  for (const auto& [array, copy] : copies_) {
    const std::size_t size = array->elem_len;
    const std::byte* source = copy.data();
    visit_elements(*array, array->rank, static_cast<std::byte*>(array->base_addr),
                   [&](std::byte* element) { std::memcpy(element, std::exchange(source, source + size), size); });
  }
}

void TextLengths::correct_descriptors(std::span<Descriptor> arguments, std::span<const std::size_t> lengths) {
  while (!lengths.empty() && lengths.back() == 0) lengths = lengths.first(lengths.size() - 1);
  const std::size_t variable_count = std::ranges::count_if(arguments, get_character_size);
  const bool has_expressions = lengths.size() > variable_count;
  if (has_expressions && lengths.size() != variable_count + std::ranges::count_if(arguments, is_int8_scalar)) {
    throw UsageError(
        "gfortran cannot pass a character expression together with an empty text or an int8 scalar: assign the "
        "expression to a variable");
  }
  for (Descriptor& argument : arguments) {
    const std::size_t character_size = has_expressions && is_int8_scalar(argument) ? 1 : get_character_size(argument);
    if (character_size == 0 || lengths.empty()) continue;
    if (argument->rank == 0) {
      auto* text = reinterpret_cast<CFI_cdesc_t*>(&descriptors_.emplace_front());
      text->base_addr = argument->base_addr;
      text->elem_len = lengths.front() * character_size;
      text->type = CFI_type_char;
      argument = text;
    }
    lengths = lengths.subspan(1);
  }
}

std::string_view get_trimmed_text(const CFI_cdesc_t& text) {
  const std::string_view characters(static_cast<const char*>(text.base_addr), text.elem_len);
  return characters.substr(0, characters.find_last_not_of(' ') + 1);
}

}  // namespace reprise::bindings
