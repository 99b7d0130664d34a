#pragma once

#include <array>
#include <bit>
#include <string>
#include <vector>

namespace reprise {

/// Reuses the buffers of messages, so that a replayed message causes no allocation and no page fault.
class BufferPool {
 public:
  /// Returns a string with a capacity of at least `size`, and with any size and content.
  std::string take_buffer(std::size_t size) {
    std::string buffer;
    if (size <= buffer.capacity()) return buffer;
    const std::size_t size_class = std::bit_width(size - 1);
    if (size_class >= class_count || buffers_[size_class].empty()) {
      buffer.reserve(size_class >= class_count ? size : std::size_t{1} << size_class);
      return buffer;
    }
    buffer = std::move(buffers_[size_class].back());
    buffers_[size_class].pop_back();
    kept_bytes_ -= buffer.capacity() + sizeof(std::string);
    return buffer;
  }
  std::string copy_bytes(std::string_view bytes) {
    std::string buffer = take_buffer(bytes.size());
    buffer = bytes;
    return buffer;
  }
  void return_buffer(std::string buffer) {
    const std::size_t size_class = std::bit_width(buffer.capacity()) - 1;
    if (size_class < min_size_class || size_class >= class_count || kept_bytes_ >= max_kept_bytes) return;
    kept_bytes_ += buffer.capacity() + sizeof(std::string);
    buffers_[size_class].push_back(std::move(buffer));
  }

 private:
  static constexpr std::size_t min_size_class = 5, class_count = 23;
  static constexpr std::size_t max_kept_bytes = std::size_t{4} << 20;

  std::array<std::vector<std::string>, class_count> buffers_;  ///< Class `i` has capacities of at least 2^i.
  std::size_t kept_bytes_ = 0;
};

}  // namespace reprise
