#include "analysis/segments.hpp"

#include <algorithm>
#include <cstring>
#include <limits>
#include <utility>

namespace reprise {
namespace {

/// Shorter runs occur by chance in irregular lists, where they would only cause branch mispredictions.
constexpr std::size_t min_strided_count = 4;

/// Index lists are mostly runs of one element, for which a call of memcpy would cost more than the copy.
inline void copy_bytes(void* destination, const void* source, std::size_t size) {
  if (size == 8) {
    std::memcpy(destination, source, 8);
  } else if (size == 16) {
    std::memcpy(destination, source, 16);
  } else {
    std::memcpy(destination, source, size);
  }
}

/// The blocks may belong to different allocations, whose pointers cannot be subtracted.
std::intptr_t get_distance(std::span<std::byte> from, std::span<std::byte> to) {
  return reinterpret_cast<std::intptr_t>(to.data()) - reinterpret_cast<std::intptr_t>(from.data());
}

/// The longest segment that starts with the first of `blocks`.
Segment find_segment(std::span<const std::span<std::byte>> blocks) {
  const Segment single{blocks[0].data(), blocks[0].size()};
  if (blocks.size() < min_strided_count) return single;
  const std::intptr_t stride = get_distance(blocks[0], blocks[1]);
  std::uint32_t count = 1;
  while (count < std::min<std::size_t>(blocks.size(), std::numeric_limits<std::uint32_t>::max()) &&
         blocks[count].size() == single.size && get_distance(blocks[count - 1], blocks[count]) == stride) {
    ++count;
  }
  if (count < min_strided_count || !std::in_range<std::int32_t>(stride)) return single;
  return {single.data, single.size, count, static_cast<std::int32_t>(stride)};
}

}  // namespace

Segments create_segments(std::span<const std::span<std::byte>> blocks) {
  Blocks joined;
  for (const std::span<std::byte> block : blocks) {
    if (!joined.empty() && joined.back().data() + joined.back().size() == block.data()) {
      joined.back() = {joined.back().data(), joined.back().size() + block.size()};
    } else {
      joined.push_back(block);
    }
  }
  Segments segments;
  for (std::size_t index = 0; index < joined.size(); index += segments.back().count) {
    segments.push_back(find_segment(std::span(joined).subspan(index)));
  }
  return segments;
}

void gather_segments(const Segments& segments, void* destination) {
  auto* cursor = static_cast<std::byte*>(destination);
  for_each_block(segments, [&cursor](std::span<std::byte> block) {
    copy_bytes(cursor, block.data(), block.size());
    cursor += block.size();
  });
}

void scatter_segments(const Segments& segments, const void* source) {
  const auto* cursor = static_cast<const std::byte*>(source);
  for_each_block(segments, [&cursor](std::span<std::byte> block) {
    copy_bytes(block.data(), cursor, block.size());
    cursor += block.size();
  });
}

}  // namespace reprise
