// Frames with keyed checksums in a byte stream. docs/network.md describes the format.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "network/byte_queue.hpp"

namespace reprise {

struct Frame {
  std::uint8_t type = 0;
  std::string_view data;
};

struct FrameHeader {
  std::uint32_t size_and_type = 0;  ///< The size of the data in the low 24 bits.
  /// Covers `size_and_type`, so that a reader never waits for the bytes that a corrupt size announces.
  std::uint32_t header_checksum = 0;
  std::uint64_t data_checksum = 0;

  [[nodiscard]] std::string_view get_bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
};

/// Throws std::length_error if `size` exceeds max_frame_bytes.
void check_frame_size(std::size_t size);

/// Creates the headers of one direction of a connection. Each checksum depends on `key` and the frame's sequence
/// number.
class FrameEncoder {
 public:
  explicit FrameEncoder(std::uint64_t key = 0) : seed_(key) {}
  FrameHeader create_header(Frame frame) { return create_header(frame.type, {&frame.data, 1}); }
  /// The data is the concatenation of `parts`.
  FrameHeader create_header(std::uint8_t type, std::span<const std::string_view> parts);

 private:
  std::uint64_t seed_;  ///< The key plus the number of earlier frames.
};

/// Reassembles and verifies frames. It holds a buffer only while it has undelivered bytes.
class FrameReader {
 public:
  explicit FrameReader(QueueBufferPool& pool, std::uint64_t key = 0) : bytes_(pool), seed_(key) {}

  /// Returns at least `min_size` bytes of space, and invalidates earlier frames. Requires that pop_frame() has returned
  /// nothing, without an error.
  std::span<char> prepare_buffer(std::size_t min_size = 1);
  void commit(std::size_t byte_count) { bytes_.commit(byte_count); }
  /// Returns nothing, and invalidates earlier frames, if the next frame is incomplete or invalid.
  std::optional<Frame> pop_frame();
  /// Empty until pop_frame() finds an invalid frame.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  ByteQueue bytes_;
  std::uint64_t seed_;
  std::size_t incomplete_frame_bytes_ = 0;  ///< The size of the first frame with its header, or 0 if it is unknown.
  std::string error_;
};

}  // namespace reprise
