#include "analysis/segments.hpp"

#include <algorithm>
#include <memory>
#include <numeric>

namespace reprise {
namespace {

// Each segment of an irregular list ends with a mispredicted branch, so short runs join the indexed ones.
constexpr std::size_t min_strided_count = 16;
constexpr std::size_t max_indexed_unit_count = 16;
constexpr std::size_t max_indexed_block_bytes = 128;

/// The blocks may belong to different allocations, whose pointers cannot be subtracted.
std::intptr_t get_distance(const std::byte* from, const std::byte* to) {
  return reinterpret_cast<std::intptr_t>(to) - reinterpret_cast<std::intptr_t>(from);
}

bool is_valid_offset(std::intptr_t distance) {
  return std::abs(distance) < std::numeric_limits<std::int32_t>::max() / 2;
}

/// The longest segment of evenly spaced blocks that starts with the first of `blocks`.
Segment find_strided_segment(std::span<const std::span<std::byte>> blocks) {
  const Segment single{blocks[0].data(), blocks[0].size()};
  if (blocks.size() < min_strided_count) return single;
  const std::intptr_t stride = get_distance(blocks[0].data(), blocks[1].data());
  std::uint32_t count = 1;
  while (count < std::min<std::size_t>(blocks.size(), std::numeric_limits<std::uint32_t>::max()) &&
         blocks[count].size() == single.size &&
         get_distance(blocks[count - 1].data(), blocks[count].data()) == stride) {
    ++count;
  }
  if (count < min_strided_count || !is_valid_offset(stride)) return single;
  return {single.data, single.size, count, static_cast<std::int32_t>(stride)};
}

/// Copies between the blocks of `segment` and `buffer`: into the blocks if `Byte` is const. `Size` is the size of a
/// block, or 0 if it is known only at run time.
template <std::size_t Size, class Byte>
[[gnu::always_inline]] inline void copy_blocks(Segment segment, const std::int32_t* offsets, Byte* buffer) {
  const std::size_t size = Size != 0 ? Size : segment.size;
  const auto copy_block = [=](std::ptrdiff_t index, std::ptrdiff_t offset) {
    if constexpr (std::is_const_v<Byte>) {
      std::memcpy(segment.data + offset, buffer + index * size, size);
    } else {
      std::memcpy(buffer + index * size, segment.data + offset, size);
    }
  };
  if (segment.stride == Segment::indexed_stride) {
#pragma GCC unroll 4
    for (std::ptrdiff_t index = 0; index < segment.count; ++index) copy_block(index, offsets[index]);
  } else {
    for (std::ptrdiff_t index = 0; index < segment.count; ++index) copy_block(index, index * segment.stride);
  }
}

/// For blocks of one of `Sizes`, a call of memcpy would cost more than the copy.
template <std::size_t... Sizes, class Byte>
void copy_segments(std::index_sequence<Sizes...> /*sizes*/, const Segments& segments, Byte* buffer) {
  if (segments.is_contiguous()) {
    if (!segments.is_empty())
      copy_blocks<0>({segments.get_block().data(), segments.get_block().size()}, nullptr, buffer);
    return;
  }
  const std::int32_t* offsets = segments.get_offsets();
  for (const Segment segment : segments.get_list()) {
    if (!((segment.size == Sizes && (copy_blocks<Sizes>(segment, offsets, buffer), true)) || ...))
      copy_blocks<0>(segment, offsets, buffer);
    buffer += segment.count * segment.size;
    if (segment.stride == Segment::indexed_stride) offsets += segment.count;
  }
}

constexpr std::index_sequence<8, 4, 16, 24, 32, 12, 1> common_block_sizes;

}  // namespace

Segments::Segments(std::span<const Segment> list, std::span<const std::int32_t> offsets)
    : data_(static_cast<std::byte*>(::operator new(list.size_bytes() + offsets.size_bytes()))),
      size_(list_flag + list.size()) {
  std::uninitialized_copy(list.begin(), list.end(), reinterpret_cast<Segment*>(data_));
  std::uninitialized_copy(offsets.begin(), offsets.end(), reinterpret_cast<std::int32_t*>(data_ + list.size_bytes()));
}

Segments create_segments(std::span<const std::span<std::byte>> blocks) {
  Blocks joined;
  for (const std::span<std::byte> block : blocks) {
    if (!joined.empty() && joined.back().data() + joined.back().size() == block.data()) {
      joined.back() = {joined.back().data(), joined.back().size() + block.size()};
    } else if (!block.empty()) {
      joined.push_back(block);
    }
  }
  if (joined.size() <= 1) return joined.empty() ? Segments() : Segments(joined[0]);
  std::size_t unit = joined[0].size();
  for (const std::span<std::byte> block : joined) unit = block.size() == unit ? unit : std::gcd(unit, block.size());
  const std::size_t max_indexed_bytes =
      std::max(unit, std::min(max_indexed_unit_count * unit, max_indexed_block_bytes));

  absl::InlinedVector<Segment, 8> list;
  absl::InlinedVector<std::int32_t, 256> offsets;
  for (std::size_t index = 0; index < joined.size();) {
    const Segment next = find_strided_segment(std::span(joined).subspan(index));
    index += next.count;
    if (next.count > 1 || next.size > max_indexed_bytes) {
      list.push_back(next);
      continue;
    }
    for (std::byte* block = next.data; block != next.data + next.size; block += unit) {
      if (list.empty() || list.back().stride != Segment::indexed_stride || !is_valid_offset(list.back().count) ||
          !is_valid_offset(get_distance(list.back().data, block))) {
        list.push_back({block, unit, 0, Segment::indexed_stride});
      }
      offsets.push_back(static_cast<std::int32_t>(get_distance(list.back().data, block)));
      ++list.back().count;
    }
  }
  return Segments(list, offsets);
}

void gather_segments(const Segments& segments, void* destination) {
  copy_segments(common_block_sizes, segments, static_cast<std::byte*>(destination));
}

void scatter_segments(const Segments& segments, const void* source) {
  copy_segments(common_block_sizes, segments, static_cast<const std::byte*>(source));
}

}  // namespace reprise
