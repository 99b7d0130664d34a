#include "fortran/descriptor.hpp"

#include <fmt/format.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>

namespace reprise::bindings {
namespace {

constexpr char32_t max_code_point = 0x10FFFF;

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

/// The descriptor of a type(*) argument has the kind 1 for every character variable.
bool is_text_variable(const CFI_cdesc_t& array) {
#ifdef CFI_type_mask
  return (array.type & CFI_type_mask) == CFI_type_Character;
#else
  return array.type == CFI_type_char;
#endif
}

/// Whether `length` characters of the scalar `text` have the kind 4, which only their values show.
bool is_wide_text(const CFI_cdesc_t& text, std::size_t length) {
  if (text.type == CFI_type_int32_t) return true;
  if (!is_text_variable(text) || text.elem_len % sizeof(char32_t) != 0 ||
      reinterpret_cast<std::uintptr_t>(text.base_addr) % alignof(char32_t) != 0)
    return false;
  const std::size_t parent_length = text.elem_len / sizeof(char32_t);
  // The first code of a shorter text of the kind 1 includes the bytes after it. A component may lack its parent_length.
  const bool is_decidable = parent_length == 0 ? length >= sizeof(char32_t) : length > 1 && length < parent_length;
  if (length != parent_length && !is_decidable) return false;
  return std::ranges::all_of(std::span(static_cast<const char32_t*>(text.base_addr), length), [&](char32_t code) {
    return code <= max_code_point && (code != 0 || length == parent_length);
  });
}

bool are_zero(std::span<const std::size_t> lengths) {
  return std::ranges::all_of(lengths, [](std::size_t length) { return length == 0; });
}

#ifdef REPRISE_GFORTRAN_VERSION
constexpr bool has_text_lengths = REPRISE_GFORTRAN_VERSION <= 12;
constexpr bool loses_text_lengths = !has_text_lengths;
#else
constexpr bool loses_text_lengths = false;
constexpr bool has_text_lengths = false;
#endif

constexpr int substring_penalty = 1;
constexpr int rare_form_penalty = 2;
constexpr int impossible_penalty = 100;

/// How unlikely it is that gfortran has appended `length`, or no length, for `argument`.
int compute_length_penalty(Descriptor argument, std::optional<std::size_t> length) {
  const bool is_variable = argument != nullptr && is_text_variable(*argument);
  if (!length) return is_variable ? impossible_penalty : 0;
  if (argument == nullptr) return *length == 0 ? 0 : rare_form_penalty;  // A deallocated text keeps its length.
  const std::size_t size = argument->elem_len;
  if (is_variable && (size == 0 || size == *length || size == *length * sizeof(char32_t))) return 0;
  if (argument->rank != 0 || (is_variable && *length > size)) return impossible_penalty;
  if (is_variable) return *length == 0 ? rare_form_penalty : substring_penalty;
  if (argument->type == CFI_type_int8_t) return *length == 0 ? rare_form_penalty : 0;
  return argument->type == CFI_type_int32_t && *length != 0 ? rare_form_penalty : impossible_penalty;
}

/// The usual case, which needs no search: each argument that looks like a text is a whole one, and none is empty.
std::optional<std::vector<std::optional<std::size_t>>> assign_plain_lengths(std::span<const Descriptor> arguments,
                                                                            std::span<const std::size_t> lengths) {
  std::vector<std::optional<std::size_t>> assignment(arguments.size());
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const Descriptor argument = arguments[index];
    if (argument == nullptr ||
        (!is_text_variable(*argument) && (argument->rank != 0 || argument->type != CFI_type_int8_t)))
      continue;
    if (lengths.front() == 0 || compute_length_penalty(argument, lengths.front()) != 0) return std::nullopt;
    assignment[index] = lengths.front();
    lengths = lengths.subspan(1);
  }
  return are_zero(lengths) ? std::optional(std::move(assignment)) : std::nullopt;
}

/// Returns the length of each present text in `arguments`, from the most likely assignment of `lengths` to them.
std::vector<std::optional<std::size_t>> assign_lengths(std::span<const Descriptor> arguments,
                                                       std::span<const std::size_t> lengths) {
  if (auto assignment = assign_plain_lengths(arguments, lengths)) return *std::move(assignment);
  std::vector<std::optional<std::size_t>> best_assignment;
  std::vector<std::optional<std::size_t>> assignment(arguments.size());
  int min_penalty = impossible_penalty;
  bool is_ambiguous = true;
  for (unsigned text_mask = 0; text_mask < 1U << arguments.size(); ++text_mask) {
    int penalty = 0;
    std::size_t text_count = 0;
    for (std::size_t index = 0; index < arguments.size() && penalty <= min_penalty; ++index) {
      const auto length = (text_mask >> index & 1) != 0 ? std::optional(lengths[text_count++]) : std::nullopt;
      penalty += compute_length_penalty(arguments[index], length);
      assignment[index] = arguments[index] != nullptr ? length : std::nullopt;
    }
    if (penalty > min_penalty || !are_zero(lengths.subspan(text_count))) continue;
    is_ambiguous = penalty == min_penalty && (is_ambiguous || assignment != best_assignment);
    min_penalty = penalty;
    best_assignment = assignment;
  }
  if (is_ambiguous) {
    throw UsageError(
        "gfortran passes the length of a character expression or an unallocated text so that it may belong to another "
        "argument: pass an allocated character variable instead, and an int8 scalar as an array, such as [value]");
  }
  return best_assignment;
}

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
  const auto may_be_empty = [](Descriptor argument) {
    return has_text_lengths && argument != nullptr && is_text_variable(*argument);
  };
  if (are_zero(lengths) && std::ranges::none_of(arguments, may_be_empty)) return;
  const std::vector<std::optional<std::size_t>> assignment = assign_lengths(arguments, lengths);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    Descriptor& argument = arguments[index];
    const std::optional<std::size_t> length = assignment[index];
    if (!length || argument->rank != 0) continue;
    auto* text = reinterpret_cast<CFI_cdesc_t*>(&descriptors_.emplace_front());
    text->base_addr = argument->base_addr;
    text->elem_len = *length * (is_wide_text(*argument, *length) ? sizeof(char32_t) : 1);
    text->type = CFI_type_char;
    argument = text;
  }
}

std::vector<char32_t> TextLengths::read_ambiguous_codes() const {
  std::vector<char32_t> all_codes;
  for (const ScalarDescriptor& text : descriptors_) {
    std::array<char32_t, sizeof(char32_t) - 1> codes{};
    if (text.elem_len == 0 || text.elem_len > codes.size() ||
        reinterpret_cast<std::uintptr_t>(text.base_addr) % alignof(char32_t) != 0)
      continue;
    // A text of the kind 1 may end its allocation, or its page.
    const iovec destination{codes.data(), text.elem_len * sizeof(char32_t)};
    const iovec source{text.base_addr, destination.iov_len};
    if (process_vm_readv(getpid(), &destination, 1, &source, 1, 0) == static_cast<ssize_t>(source.iov_len) &&
        std::ranges::max(codes) <= max_code_point)
      all_codes.insert(all_codes.end(), codes.begin(), codes.end());
  }
  return all_codes;
}

bool has_unknown_length(Descriptor variable) {
  return loses_text_lengths && variable != nullptr && variable->rank == 0 && is_text_variable(*variable);
}

std::string_view get_trimmed_text(const CFI_cdesc_t& text) {
  const std::string_view characters(static_cast<const char*>(text.base_addr), text.elem_len);
  return characters.substr(0, characters.find_last_not_of(' ') + 1);
}

}  // namespace reprise::bindings
