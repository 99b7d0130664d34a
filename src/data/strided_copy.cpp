#include "data/strided_copy.hpp"

#include <cstdint>
#include <cstring>
#include <utility>

namespace reprise {
namespace {

/// The blocks may belong to different allocations, so their addresses are computed as integers.
std::intptr_t get_address(const std::byte* pointer) { return reinterpret_cast<std::intptr_t>(pointer); }

/// `Size` is that of a block, or 0 if it is known only at run time.
template <std::ptrdiff_t Size>
void copy_sized_blocks(StridedCopy copy) {
  const std::size_t size = Size != 0 ? Size : copy.size;
#pragma GCC unroll 4
  for (std::ptrdiff_t index = 0; index < copy.count; ++index) {
    auto* destination = reinterpret_cast<void*>(get_address(copy.destination) + index * copy.destination_stride);
    const auto* source = reinterpret_cast<const void*>(get_address(copy.source) + index * copy.source_stride);
    copy.source != nullptr ? std::memcpy(destination, source, size) : std::memset(destination, 0, size);
  }
}

/// For blocks of one of `Sizes`, a call of memcpy would cost more than the copy.
template <std::ptrdiff_t... Sizes>
void copy_blocks_of_any_size(const StridedCopy& copy) {
  if (!((copy.size == Sizes && (copy_sized_blocks<Sizes>(copy), true)) || ...)) copy_sized_blocks<0>(copy);
}

}  // namespace

void StridedCopy::copy_blocks() const { copy_blocks_of_any_size<8, 16, 32, 4, 24, 12, 48>(*this); }

void append_copy(std::vector<StridedCopy>& copies, StridedCopy block) {
  if (!copies.empty() && copies.back().size == block.size) {
    StridedCopy& last = copies.back();
    const std::ptrdiff_t destination_offset = get_address(block.destination) - get_address(last.destination);
    const std::ptrdiff_t source_offset = get_address(block.source) - get_address(last.source);
    if (last.count == 1) {
      last.destination_stride = destination_offset;
      last.source_stride = source_offset;
    }
    if (destination_offset == last.count * last.destination_stride &&
        source_offset == last.count * last.source_stride) {
      ++last.count;
      return;
    }
  }
  copies.push_back(block);
}

}  // namespace reprise
