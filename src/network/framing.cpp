#include "network/framing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <stdexcept>

#include "network/transport.hpp"
#include "platform/vector_hash.hpp"

namespace reprise {
namespace {

constexpr unsigned type_shift = 24;
constexpr std::uint32_t size_mask = (1U << type_shift) - 1;
constexpr std::size_t read_ahead_bytes = std::size_t{64} << 10;
static_assert(max_frame_bytes <= size_mask);
static_assert(std::endian::native == std::endian::little, "The wire format is little-endian");

/// The low half is the header's checksum, and the whole is the seed of the data's.
std::uint64_t hash_header(std::uint32_t size_and_type, std::uint64_t seed) {
  return XXH3_64bits_withSeed(&size_and_type, sizeof size_and_type, seed);
}

}  // namespace

void check_frame_size(std::size_t size) {
  if (size > max_frame_bytes) {
    throw std::length_error(fmt::format("a frame of {} bytes exceeds max_frame_bytes ({})", size, max_frame_bytes));
  }
}

FrameHeader FrameEncoder::create_header(std::uint8_t type, std::span<const std::string_view> parts) {
  const auto size_and_type = static_cast<std::uint32_t>(PartReader(parts).get_size()) | std::uint32_t{type}
                                                                                            << type_shift;
  const std::uint64_t header_hash = hash_header(size_and_type, seed_++);
  return {size_and_type, static_cast<std::uint32_t>(header_hash), 0};
}

std::span<char> FrameReader::prepare_buffer(std::size_t min_size) {
  // A read stops at the end of a large frame, so that the next one starts in an empty buffer and is not moved.
  const bool is_large = incomplete_frame_bytes_ > read_ahead_bytes;
  return bytes_.reserve(std::max(min_size, is_large && incomplete_frame_bytes_ > bytes_.get_size()
                                               ? incomplete_frame_bytes_ - bytes_.get_size()
                                               : read_ahead_bytes));
}

std::optional<Frame> FrameReader::pop_frame() {
  const std::string_view bytes = bytes_.get_bytes();
  FrameHeader header;
  if (bytes.size() < sizeof header) {
    bytes_.release_if_empty();
    return std::nullopt;
  }
  std::memcpy(&header, bytes.data(), sizeof header);
  const std::uint64_t header_hash = hash_header(header.size_and_type, seed_);
  const std::size_t size = header.size_and_type & size_mask;
  const std::string_view data = bytes.substr(sizeof header, size);
  if (static_cast<std::uint32_t>(header_hash) != header.header_checksum) {
    error_ = "checksum mismatch in the header of a frame";
  } else if (size > max_frame_bytes) {
    error_ = fmt::format("the peer sent a frame of more than {} bytes", max_frame_bytes);
  } else if (data.size() < size) {
    incomplete_frame_bytes_ = sizeof header + size;
  } else {
    ++seed_;
    incomplete_frame_bytes_ = 0;
    bytes_.consume(sizeof header + size);
    return Frame{static_cast<std::uint8_t>(header.size_and_type >> type_shift), data};
  }
  return std::nullopt;
}

}  // namespace reprise
