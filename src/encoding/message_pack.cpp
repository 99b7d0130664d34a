#include "encoding/message_pack.hpp"

#include "encoding/document.hpp"

namespace reprise {
namespace {

// The first bytes of the formats. Within a family, each next format has an integer of twice the width.
constexpr std::uint64_t fixmap = 0x80;
constexpr std::uint64_t fixarray = 0x90;
constexpr std::uint64_t fixstr = 0xa0;
constexpr std::uint64_t nil = 0xc0;
constexpr std::uint64_t bin_8 = 0xc4;
constexpr std::uint64_t uint_8 = 0xcc;
constexpr std::uint64_t int_8 = 0xd0;
constexpr std::uint64_t str_8 = 0xd9;
constexpr std::uint64_t array_16 = 0xdc;
constexpr std::uint64_t map_16 = 0xde;
constexpr std::uint64_t negative_fixint = 0xe0;

bool is_in_family(std::uint64_t format, std::uint64_t first_format, std::uint64_t format_count) {
  return format - first_format < format_count;
}

void append_big_endian(std::string& bytes, std::uint64_t format, std::uint64_t value, int size) {
  bytes += static_cast<char>(format);
  for (int shift = 8 * (size - 1); shift >= 0; shift -= 8) bytes += static_cast<char>(value >> shift);
}

}  // namespace

void append_array_header(std::string& bytes, std::size_t element_count) {
  if (element_count < 16) return append_big_endian(bytes, fixarray | element_count, 0, 0);
  const int width_index = element_count <= 0xffff ? 0 : 1;
  append_big_endian(bytes, array_16 + width_index, element_count, 2 << width_index);
}

void append_unsigned(std::string& bytes, std::uint64_t value) {
  if (value < fixmap) return append_big_endian(bytes, value, 0, 0);
  int width_index = 0;
  while (width_index < 3 && value >> (8 << width_index) != 0) ++width_index;
  append_big_endian(bytes, uint_8 + width_index, value, 1 << width_index);
}

std::size_t MessagePackReader::read_array_header() {
  const std::uint64_t format = read_big_endian(1);
  if (is_in_family(format, fixarray, 16)) return format - fixarray;
  if (!is_in_family(format, array_16, 2)) throw_parse_error("expected an array");
  return read_big_endian(2 << (format - array_16));
}

std::uint64_t MessagePackReader::read_unsigned() {
  const std::uint64_t format = read_big_endian(1);
  if (format < fixmap) return format;
  if (!is_in_family(format, uint_8, 4)) throw_parse_error("expected an unsigned integer");
  return read_big_endian(1 << (format - uint_8));
}

std::string_view MessagePackReader::read_encoded_value() {
  const std::string_view start = bytes_;
  for (std::uint64_t value_count = 1; value_count != 0; --value_count) {
    const std::uint64_t format = read_big_endian(1);
    if (is_in_family(format, fixmap, 16)) {
      value_count += 2 * (format - fixmap);
    } else if (is_in_family(format, map_16, 2)) {
      value_count += 2 * read_big_endian(2 << (format - map_16));
    } else if (is_in_family(format, fixarray, 16)) {
      value_count += format - fixarray;
    } else if (is_in_family(format, array_16, 2)) {
      value_count += read_big_endian(2 << (format - array_16));
    } else if (is_in_family(format, fixstr, 32)) {
      read_bytes(format - fixstr);
    } else if (is_in_family(format, str_8, 3)) {
      read_bytes(read_big_endian(1 << (format - str_8)));
    } else if (is_in_family(format, bin_8, 3)) {
      read_bytes(read_big_endian(1 << (format - bin_8)));
    } else if (is_in_family(format, uint_8, 4) || is_in_family(format, int_8, 4)) {
      read_bytes(1 << (format % 4));
    } else if (format >= fixmap && format < negative_fixint && !is_in_family(format, nil, 4)) {
      throw_parse_error("unsupported MessagePack format " + std::to_string(format));
    }
  }
  return start.substr(0, start.size() - bytes_.size());
}

void MessagePackReader::check_end() const {
  if (!bytes_.empty()) throw_parse_error(std::to_string(bytes_.size()) + " bytes follow the value");
}

std::string_view MessagePackReader::read_bytes(std::size_t size) {
  if (size > bytes_.size()) throw_parse_error("unexpected end of input");
  const std::string_view bytes = bytes_.substr(0, size);
  bytes_.remove_prefix(size);
  return bytes;
}

std::uint64_t MessagePackReader::read_big_endian(std::size_t size) {
  std::uint64_t value = 0;
  for (const char byte : read_bytes(size)) value = value << 8 | static_cast<unsigned char>(byte);
  return value;
}

}  // namespace reprise
