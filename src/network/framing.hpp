// Frames in a byte stream. Each has a 32-bit header: its size in the low 24 bits and its type in the high 8.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace reprise {

struct Frame {
  std::uint8_t type = 0;
  std::string_view data;
};

class FrameHeader {
 public:
  /// Throws std::length_error if `frame` exceeds max_frame_bytes.
  explicit FrameHeader(Frame frame);
  [[nodiscard]] std::string_view get_bytes() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::array<char, sizeof(std::uint32_t)> bytes_{};
};

/// Bytes that a stream has not accepted yet.
class SendQueue {
 public:
  /// Appends the concatenation of `head` and `tail`, without its first `skip_count` bytes.
  void append(std::string_view head, std::string_view tail, std::size_t skip_count = 0);
  void consume(std::size_t byte_count);
  [[nodiscard]] std::string_view get_bytes() const { return std::string_view(bytes_).substr(start_); }
  [[nodiscard]] std::size_t get_size() const { return bytes_.size() - start_; }

 private:
  std::string bytes_;
  std::size_t start_ = 0;
};

/// Reassembles frames. Its memory is one frame plus a constant.
class FrameReader {
 public:
  /// Returns space for the next bytes, and invalidates earlier frames. Requires that pop_frame() returned nothing.
  /// With `should_read_ahead`, a buffer that the last read filled grows, which saves system calls.
  std::span<char> prepare_buffer(bool should_read_ahead = true);
  void commit(std::size_t byte_count) { end_ += byte_count; }
  /// Returns nothing if the next frame is incomplete or oversized.
  std::optional<Frame> pop_frame();
  /// The next header announces more than max_frame_bytes.
  [[nodiscard]] bool is_oversized() const;

 private:
  /// 0 if the header is incomplete.
  [[nodiscard]] std::uint32_t get_header() const;

  std::unique_ptr<char[]> buffer_;  ///< Uninitialized, so that unused pages cost no memory.
  std::size_t capacity_ = 0;
  std::size_t start_ = 0;
  std::size_t end_ = 0;
};

}  // namespace reprise
