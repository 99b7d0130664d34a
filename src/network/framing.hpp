// Encrypted and authenticated frames in a byte stream. docs/network.md describes the format.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "network/byte_queue.hpp"
#include "network/frame_cipher.hpp"

namespace reprise {

struct Frame {
  std::uint8_t type = 0;
  std::string_view data;
};

struct FrameHeader {
  std::uint32_t size_and_type = 0;  ///< The size of the data in the low 24 bits.
  /// The complement, so that a reader never waits for the bytes that a corrupt size announces.
  std::uint32_t inverted_size_and_type = 0;
  FrameTag tag{};
};

/// Throws std::length_error if `size` exceeds max_frame_bytes.
void check_frame_size(std::size_t size);

/// Appends the concatenation of `parts` to `output` as the next frame of `cipher`.
void append_frame(FrameCipher& cipher, std::uint8_t type, std::span<const std::string_view> parts, ByteQueue& output);

/// Reassembles, verifies and decrypts frames. It holds a buffer only while it has undelivered bytes.
class FrameReader {
 public:
  FrameReader(QueueBufferPool& pool, const FrameKey& key) : bytes_(pool), cipher_(key) {}

  /// Returns space for the next read, and invalidates earlier frames. Requires that pop_frame() has returned
  /// nothing, without an error.
  std::span<char> prepare_buffer();
  void commit(std::size_t byte_count) { bytes_.commit(byte_count); }
  /// Returns nothing, and invalidates earlier frames, if the next frame is incomplete or invalid.
  std::optional<Frame> pop_frame();
  /// Empty until pop_frame() finds an invalid frame.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  ByteQueue bytes_;
  FrameCipher cipher_;
  std::size_t incomplete_frame_bytes_ = 0;  ///< The size of the first frame with its header, or 0 if it is unknown.
  std::string error_;
};

}  // namespace reprise
