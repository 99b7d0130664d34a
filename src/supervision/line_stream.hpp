// Line-oriented I/O on the pipes between a launcher, its agents and their programs.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace reprise {

/// Blocks until all of `bytes` is written. Returns false after an error, and leaves its cause in errno.
bool write_all(int descriptor, std::string_view bytes);

class LineReader {
 public:
  explicit LineReader(int descriptor) : descriptor_(descriptor) {}

  /// Appends the result of one read() to the buffer. Returns false at the end of the stream or if the read would block.
  bool fill_buffer();
  /// Removes the first complete line from the buffer and returns it with its newline.
  std::optional<std::string> take_line();
  /// Removes and returns all buffered bytes except the last `kept_size`.
  std::string take_bytes(std::size_t kept_size = 0);
  /// Blocks for the next line. Returns nothing at the end of the stream.
  std::optional<std::string> read_line();
  [[nodiscard]] std::size_t get_buffered_size() const { return buffer_.size() - offset_; }

 private:
  int descriptor_;
  std::string buffer_;
  std::size_t offset_ = 0;
};

}  // namespace reprise
