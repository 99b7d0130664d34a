#include "supervision/line_stream.hpp"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace reprise {

bool write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(descriptor, bytes.data(), bytes.size());
    if (count >= 0) {
      bytes.remove_prefix(static_cast<std::size_t>(count));
    } else if (errno == EAGAIN) {
      pollfd target{descriptor, POLLOUT, 0};
      ::poll(&target, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

bool LineReader::fill_buffer() {
  std::array<char, 16384> block{};
  const ssize_t count = TEMP_FAILURE_RETRY(::read(descriptor_, block.data(), block.size()));
  if (count <= 0) return false;
  buffer_.erase(0, offset_);
  offset_ = 0;
  buffer_.append(block.data(), static_cast<std::size_t>(count));
  return true;
}

std::optional<std::string> LineReader::take_line() {
  const std::size_t newline = buffer_.find('\n', offset_);
  if (newline == std::string::npos) return std::nullopt;
  return take_bytes(buffer_.size() - newline - 1);
}

std::string LineReader::take_bytes(std::size_t kept_size) {
  std::string bytes = buffer_.substr(offset_, get_buffered_size() - std::min(kept_size, get_buffered_size()));
  offset_ += bytes.size();
  return bytes;
}

std::optional<std::string> LineReader::read_line() {
  do {
    if (auto line = take_line()) return line;
  } while (fill_buffer());
  return std::nullopt;
}

}  // namespace reprise
