#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>

#include "data/registry.hpp"

namespace reprise {

/// The memory of one field's tiles on their home. A tile keeps its address for as long as it stays. Consecutive tiles
/// that are added together are adjacent in one allocation, so small tiles cost no more than their bytes, and a view
/// across them needs no copy.
class TileStore {
 public:
  /// `field` must outlive every call but the destructor.
  explicit TileStore(const FieldEntry& field) : field_(&field) {}

  /// The memory is uninitialized. Throws Error if there is not enough.
  void add_tiles(IndexRange tiles);
  /// The result keeps the memory of `tiles` allocated.
  [[nodiscard]] std::shared_ptr<void> remove_tiles(IndexRange tiles);
  /// `tile` must have been added. The memory includes its ghost cells.
  [[nodiscard]] std::span<std::byte> get_memory(std::uint32_t tile) const;

 private:
  /// Consecutive tiles of one allocation.
  struct Extent {
    std::size_t end_tile;
    std::shared_ptr<std::byte> memory;
  };

  [[nodiscard]] std::size_t count_bytes(IndexRange tiles) const {
    const std::vector<std::size_t>& offsets = field_->get_storage_offsets();
    return (offsets[tiles.end] - offsets[tiles.begin]) * field_->type.size;
  }
  /// Afterwards, no extent holds both `tile` and the one before it.
  void split_extent(std::size_t tile);

  const FieldEntry* field_;
  std::map<std::size_t, Extent> extents_;  ///< By first tile.
};

}  // namespace reprise
