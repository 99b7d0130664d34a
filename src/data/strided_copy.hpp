#pragma once

#include <cstddef>
#include <vector>

namespace reprise {

/// `count` blocks of `size` bytes, which are evenly spaced at both ends, like a face of a grid's tile.
struct StridedCopy {
  std::byte* destination = nullptr;
  const std::byte* source = nullptr;  ///< Null stands for zeros.
  std::ptrdiff_t size = 0;
  std::ptrdiff_t count = 1;
  std::ptrdiff_t destination_stride = 0;
  std::ptrdiff_t source_stride = 0;

  void copy_blocks() const;
};

/// Appends `block`, whose count is 1, and merges it into the last of `copies` if it continues that one. Either all
/// sources are null or none is.
void append_copy(std::vector<StridedCopy>& copies, StridedCopy block);

}  // namespace reprise
