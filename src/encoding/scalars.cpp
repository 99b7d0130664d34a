#include "encoding/scalars.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>
#include <nlohmann/json.hpp>
#include <span>

namespace reprise {
namespace {

using nlohmann::json;

/// By ScalarType.
constexpr std::array<std::string_view, 15> data_types{"|u1", "<f4", "<f8", "<i4", "<i8", "<u4", "<u8", "|b1",
                                                      "|i1", "|u1", "<i2", "<u2", "<f2", "<c8", "<c16"};
static_assert(data_types.size() == static_cast<std::size_t>(ScalarType::complex128) + 1);

// The smallest magnitudes that round to infinity.
constexpr double float16_overflow = 0x1.ffep15;
constexpr double float32_overflow = 0x1.ffffffp127;

std::string get_low_bytes(auto value, std::size_t size) { return {reinterpret_cast<const char*>(&value), size}; }

std::optional<__int128_t> parse_integer(const json& value) {
  if (value.is_boolean()) return value.get<bool>() ? 1 : 0;
  if (value.is_number_unsigned()) return value.get<std::uint64_t>();
  if (value.is_number_integer()) return value.get<std::int64_t>();
  if (!value.is_number()) return std::nullopt;
  const double number = value;
  if (std::trunc(number) != number || std::fabs(number) > 0x1p64) return std::nullopt;
  return static_cast<__int128_t>(number);
}

std::optional<double> parse_real(const json& value) {
  if (value.is_number()) return value.get<double>();
  if (value == "NaN" || value == "Infinity" || value == "-Infinity") return std::stod(value.get<std::string>());
  return std::nullopt;
}

std::uint16_t convert_to_float16(double number) {
  if (std::isnan(number)) return 0x7e00;
  const int sign = std::signbit(number) ? 0x8000 : 0;
  if (std::isinf(number)) return sign | 0x7c00;
  const int exponent = std::ilogb(std::max(std::fabs(number), 0x1p-14));
  // The significand's leading bit, and a carry from its rounding, add to the exponent field.
  return sign + ((exponent + 14) << 10) + std::lrint(std::ldexp(std::fabs(number), 10 - exponent));
}

std::optional<std::string> encode_real(std::size_t size, const json& value) {
  const std::optional<double> number = parse_real(value);
  if (!number) return std::nullopt;
  if (size == sizeof(double)) return get_low_bytes(*number, size);
  const bool is_float32 = size == sizeof(float);
  if (std::isfinite(*number) && std::fabs(*number) >= (is_float32 ? float32_overflow : float16_overflow))
    return std::nullopt;
  return is_float32 ? get_low_bytes(static_cast<float>(*number), size)
                    : get_low_bytes(convert_to_float16(*number), size);
}

bool is_nan(std::span<const char> real, bool is_big_endian) {
  std::uint64_t bits = 0;  // With the sign as the highest bit.
  std::memcpy(&bits, real.data(), real.size());
  bits = is_big_endian ? __builtin_bswap64(bits) : bits << (64 - 8 * real.size());
  const int exponent_bit_count = real.size() == sizeof(double) ? 11 : (real.size() == sizeof(float) ? 8 : 5);
  return bits << 1 > ~std::uint64_t{0} << (64 - exponent_bit_count);
}

json convert_to_complex(const json& value) { return value.is_array() ? value : json::array({value, 0}); }

}  // namespace

std::string get_data_type(ScalarType scalar) { return std::string(data_types.at(static_cast<std::size_t>(scalar))); }
bool is_supported_type(std::string_view data_type) {
  if (data_type.starts_with('>')) return is_supported_type('<' + std::string(data_type.substr(1)));
  return std::ranges::count(data_types, data_type) != 0;
}
std::size_t get_scalar_size(std::string_view data_type) { return std::stoul(std::string(data_type.substr(2))); }

std::optional<std::string> encode_scalar(std::string_view data_type, const json& value) {
  const char kind = data_type[1];
  const std::size_t size = get_scalar_size(data_type);
  if (data_type.starts_with('>')) {
    std::optional<std::string> bytes = encode_scalar('<' + std::string(data_type.substr(1)), value);
    const std::size_t part_size = kind == 'c' ? size / 2 : size;
    for (std::size_t offset = 0; bytes && offset < size; offset += part_size)
      std::ranges::reverse(std::span(*bytes).subspan(offset, part_size));
    return bytes;
  }
  if (kind == 'f') return encode_real(size, value);
  if (kind == 'c') {
    std::string bytes;
    for (const json& part : convert_to_complex(value)) bytes += encode_real(size / 2, part).value_or("");
    return bytes.size() == size ? std::optional(bytes) : std::nullopt;
  }
  const __int128_t value_count = kind == 'b' ? 2 : __int128_t{1} << (8 * size);
  const __int128_t minimum = kind == 'i' ? -value_count / 2 : 0;
  const std::optional<__int128_t> integer = parse_integer(value);
  if (!integer || *integer < minimum || *integer >= minimum + value_count) return std::nullopt;
  return get_low_bytes(*integer, size);
}

json format_scalar(std::string_view data_type, const json& value) {
  if (data_type[1] == 'f') return value;
  if (data_type[1] == 'c') return convert_to_complex(value);
  const __int128_t integer = parse_integer(value).value();
  if (data_type[1] == 'b') return integer != 0;
  return integer < 0 ? json(static_cast<std::int64_t>(integer)) : json(static_cast<std::uint64_t>(integer));
}

void replace_nans(std::string_view data_type, std::span<char> scalars, std::string_view marker) {
  const std::size_t part_size = data_type[1] == 'c' ? marker.size() / 2 : marker.size();
  for (std::size_t offset = 0; offset < scalars.size(); offset += part_size) {
    if (is_nan(scalars.subspan(offset, part_size), data_type[0] == '>'))
      std::ranges::copy(marker, &scalars[offset - offset % marker.size()]);
  }
}

}  // namespace reprise
