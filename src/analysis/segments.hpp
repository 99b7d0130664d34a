// Describes the memory of a subset, and copies it to and from a contiguous buffer.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <span>
#include <utility>

#include "data/bytes.hpp"

namespace reprise {

/// `count` blocks of `size` bytes. They are `stride` bytes apart, like a column of a structured grid, or each has an
/// offset from `data`, like the halo of an unstructured one.
struct Segment {
  static constexpr std::int32_t indexed_stride = std::numeric_limits<std::int32_t>::min();

  std::byte* data = nullptr;
  std::size_t size = 0;
  std::uint32_t count = 1;
  std::int32_t stride = 0;
};

/// Memory in view order. There is one for each slice and plan, so it takes two words and at most one allocation.
class Segments {
 public:
  Segments() = default;
  explicit Segments(std::span<std::byte> block) : data_(block.data()), size_(block.size()) {}
  /// `offsets` are those of the indexed segments, concatenated.
  explicit Segments(std::span<const Segment> list, std::span<const std::int32_t> offsets = {});
  Segments(Segments&& other) noexcept : data_(other.data_), size_(std::exchange(other.size_, 0)) {}
  Segments& operator=(Segments&& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~Segments() {
    if (!is_contiguous()) ::operator delete(data_);
  }

  [[nodiscard]] bool is_empty() const { return size_ == 0; }
  [[nodiscard]] bool is_contiguous() const { return (size_ & list_flag) == 0; }
  /// Requires is_contiguous().
  [[nodiscard]] std::span<std::byte> get_block() const { return {data_, size_}; }
  // These two require the opposite.
  [[nodiscard]] std::span<const Segment> get_list() const {
    return {reinterpret_cast<const Segment*>(data_), size_ - list_flag};
  }
  [[nodiscard]] const std::int32_t* get_offsets() const {
    return reinterpret_cast<const std::int32_t*>(data_ + get_list().size_bytes());
  }

 private:
  static constexpr std::size_t list_flag = std::size_t{1} << 63;

  std::byte* data_ = nullptr;  ///< The block, or an owned array of segments followed by the offsets.
  std::size_t size_ = 0;       ///< Of the block in bytes, or `list_flag` plus the number of segments.
};

/// The same, with one entry for each block.
using Blocks = absl::InlinedVector<std::span<std::byte>, 64>;

/// Calls `visit(std::span<std::byte>)` for each block.
template <class Visitor>
void for_each_block(const Segments& segments, const Visitor& visit) {
  if (segments.is_contiguous()) return visit(segments.get_block());
  const std::int32_t* offset = segments.get_offsets();
  for (const Segment segment : segments.get_list()) {
    for (std::ptrdiff_t index = 0; index < segment.count; ++index) {
      visit(std::span(segment.data + (segment.stride == Segment::indexed_stride ? *offset++ : index * segment.stride),
                      segment.size));
    }
  }
}

Segments create_segments(std::span<const std::span<std::byte>> blocks);

void gather_segments(const Segments& segments, void* destination);
void scatter_segments(const Segments& segments, const void* source);

}  // namespace reprise
