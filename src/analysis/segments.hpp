// Describes the memory of a subset, and copies it to and from a contiguous buffer.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace reprise {

/// `count` blocks of `size` bytes, `stride` bytes apart. A column of a structured grid is one segment.
struct Segment {
  std::byte* data = nullptr;
  std::size_t size = 0;
  std::uint32_t count = 1;
  std::int32_t stride = 0;
};

/// Memory in view order.
using Segments = absl::InlinedVector<Segment, 1>;

/// The same, with one entry for each block.
using Blocks = absl::InlinedVector<std::span<std::byte>, 1>;

/// Calls `visit(std::span<std::byte>)` for each block.
template <class Visitor>
void for_each_block(const Segments& segments, const Visitor& visit) {
  for (const Segment segment : segments) {
    for (std::ptrdiff_t index = 0; index < segment.count; ++index) {
      visit(std::span(segment.data + index * segment.stride, segment.size));
    }
  }
}

/// Joins adjacent blocks, and then runs of at least four evenly spaced blocks of one size.
Segments create_segments(std::span<const std::span<std::byte>> blocks);

void gather_segments(const Segments& segments, void* destination);
void scatter_segments(const Segments& segments, const void* source);

}  // namespace reprise
