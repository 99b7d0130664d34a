#pragma once

#include <cstddef>
#include <memory>

namespace reprise {

/// A ring buffer whose pages are mapped twice in a row, so any part of it has consecutive addresses.
class MirroredBuffer {
 public:
  /// Rounds `size` up to whole pages. At least `margin_bytes` before and after the two mappings can be read.
  MirroredBuffer(std::size_t size, std::size_t margin_bytes);

  /// The `size` bytes at the result are those of the ring from `offset` on.
  [[nodiscard]] std::byte* get_address(std::size_t offset) const { return ring_ + offset % size_; }

 private:
  struct Unmapper {
    std::size_t size;
    void operator()(std::byte* memory) const;
  };

  std::size_t size_;
  std::unique_ptr<std::byte, Unmapper> mapping_;
  std::byte* ring_;
};

}  // namespace reprise
