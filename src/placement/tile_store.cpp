#include "placement/tile_store.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <vector>

#include "platform/experiment.hpp"
namespace reprise {
namespace {

constexpr std::size_t cache_line_bytes = 64;
/// Below this, the system call and the later page faults cost more than the memory is worth.
constexpr std::size_t min_released_bytes = std::size_t{64} << 10;
/// Large allocations all start at one offset in a page, so equal elements of all fields would share a cache set.
constexpr std::size_t min_staggered_bytes = std::size_t{64} << 10;

/// Returns the whole pages of `memory` to the kernel. The heap would keep them resident, and so would an allocation
/// that still holds other tiles.
void release_pages(void* memory, std::size_t size) {
  static const auto page_size = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  if (std::align(page_size, page_size, memory, size) != nullptr) {
    madvise(memory, size - size % page_size, MADV_DONTNEED);
  }
}

}  // namespace

void TileStore::add_tiles(IndexRange tiles) {
  const std::size_t offset = count_bytes(tiles) >= min_staggered_bytes ? field_->slot * 7 % 64 * cache_line_bytes : 0;
  const std::size_t size = offset + (count_bytes(tiles) / cache_line_bytes + 1) * cache_line_bytes;
  auto* memory = static_cast<std::byte*>(std::aligned_alloc(cache_line_bytes, size));
  if (memory == nullptr)
    throw Error(fmt::format("a node cannot allocate {} bytes for field \"{}\"", size, field_->name));
  if (has_switch(8) && size >= (2 << 20)) {
    const auto begin = (reinterpret_cast<std::uintptr_t>(memory) + 4095) & ~4095UL;
    madvise(reinterpret_cast<void*>(begin), size - 4096, MADV_HUGEPAGE);
  }
  const auto free_memory = [size](std::byte* address) {
    if (size >= min_released_bytes) release_pages(address, size);
    std::free(address);
  };
  extents_[tiles.begin] = {tiles.end, {std::shared_ptr<std::byte>(memory, free_memory), memory + offset}};
}

void TileStore::split_extent(std::size_t tile) {
  const auto next = extents_.lower_bound(tile);
  if (next == extents_.begin()) return;
  auto& [first_tile, extent] = *std::prev(next);
  if (extent.end_tile <= tile) return;
  extents_[tile] = {std::exchange(extent.end_tile, tile),
                    {extent.memory, extent.memory.get() + count_bytes({first_tile, tile})}};
}

std::shared_ptr<void> TileStore::remove_tiles(IndexRange tiles) {
  split_extent(tiles.begin);
  split_extent(tiles.end);
  auto removed = std::make_shared<std::vector<std::shared_ptr<void>>>();
  for (auto entry = extents_.find(tiles.begin); entry != extents_.end() && entry->first < tiles.end;
       entry = extents_.erase(entry)) {
    const Extent& extent = entry->second;
    const std::size_t size = count_bytes({entry->first, extent.end_tile});
    removed->emplace_back(extent.memory.get(),
                          [allocation = extent.memory, size](void* address) { release_pages(address, size); });
  }
  return removed;
}

std::span<std::byte> TileStore::get_memory(std::uint32_t tile) const {
  const auto& [first_tile, extent] = *std::prev(extents_.upper_bound(tile));
  return {extent.memory.get() + count_bytes({first_tile, tile}), count_bytes({tile, tile + 1})};
}

}  // namespace reprise
