// The MessagePack values of checkpoint structures, written and read in place. A JSON document of a manifest takes 15
// times its size in memory, and milliseconds to build.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace reprise {

// These choose the shortest encoding, as encode_message_pack() does.

/// Starts an array, whose `element_count` elements the caller appends.
void append_array_header(std::string& bytes, std::size_t element_count);
void append_unsigned(std::string& bytes, std::uint64_t value);

/// Throws nlohmann::json::exception if the input ends early, or the next value has another type.
class MessagePackReader {
 public:
  explicit MessagePackReader(std::string_view bytes) : bytes_(bytes) {}

  /// Returns the number of elements, which the caller reads.
  std::size_t read_array_header();
  std::uint64_t read_unsigned();
  /// Returns the encoding of the next value, which may have any type but an extension or a floating-point number.
  std::string_view read_encoded_value();
  void check_end() const;

 private:
  std::string_view read_bytes(std::size_t size);
  std::uint64_t read_big_endian(std::size_t size);

  std::string_view bytes_;
};

}  // namespace reprise
