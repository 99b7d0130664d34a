#include "network/framing.hpp"

#include <fmt/format.h>

#include <bit>
#include <cstring>
#include <stdexcept>

#include "network/transport.hpp"

namespace reprise {
namespace {

constexpr unsigned type_shift = 24;
constexpr std::uint32_t size_mask = (1U << type_shift) - 1;
constexpr std::size_t read_ahead_bytes = std::size_t{64} << 10;
static_assert(max_frame_bytes <= size_mask);
static_assert(std::endian::native == std::endian::little, "The wire format is little-endian");

}  // namespace

void check_frame_size(std::size_t size) {
  if (size > max_frame_bytes) {
    throw std::length_error(fmt::format("a frame of {} bytes exceeds max_frame_bytes ({})", size, max_frame_bytes));
  }
}

void append_frame(FrameCipher& cipher, std::uint8_t type, std::span<const std::string_view> parts, ByteQueue& output) {
  const std::size_t size = PartReader(parts).get_size();
  const std::uint32_t size_and_type = static_cast<std::uint32_t>(size) | std::uint32_t{type} << type_shift;
  const std::span<char> buffer = output.reserve(sizeof(FrameHeader) + size);
  const FrameHeader header{size_and_type, ~size_and_type,
                           cipher.encrypt_frame(size_and_type, parts, buffer.data() + sizeof(FrameHeader))};
  std::memcpy(buffer.data(), &header, sizeof header);
  output.commit(buffer.size());
}

std::span<char> FrameReader::prepare_buffer() {
  // A read stops at the end of a large frame, so that the next one starts in an empty buffer and is not moved.
  const bool is_large = incomplete_frame_bytes_ > read_ahead_bytes;
  return bytes_.reserve(is_large ? incomplete_frame_bytes_ - bytes_.get_size() : read_ahead_bytes);
}

std::optional<Frame> FrameReader::pop_frame() {
  const std::span<char> bytes = bytes_.get_mutable_bytes();
  FrameHeader header;
  if (bytes.size() < sizeof header) {
    bytes_.release_if_empty();
    return std::nullopt;
  }
  std::memcpy(&header, bytes.data(), sizeof header);
  const std::size_t size = header.size_and_type & size_mask;
  const std::span<char> data = bytes.subspan(sizeof header);
  if (header.inverted_size_and_type != ~header.size_and_type) {
    error_ = "checksum mismatch in the header of a frame";
  } else if (size > max_frame_bytes) {
    error_ = fmt::format("the peer sent a frame of more than {} bytes", max_frame_bytes);
  } else if (data.size() < size) {
    incomplete_frame_bytes_ = sizeof header + size;
  } else if (!cipher_.decrypt_frame(header.size_and_type, data.first(size), header.tag)) {
    error_ = fmt::format("checksum mismatch in a frame of {} bytes", size);
  } else {
    incomplete_frame_bytes_ = 0;
    bytes_.consume(sizeof header + size);
    return Frame{static_cast<std::uint8_t>(header.size_and_type >> type_shift), {data.data(), size}};
  }
  return std::nullopt;
}

}  // namespace reprise
