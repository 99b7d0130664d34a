// The memory of a tile that has ghost cells.
#pragma once

#include <string>

#include "analysis/tile.hpp"
#include "data/ghost_layout.hpp"

namespace reprise {

/// What a task receives for a padded tile or its interior. It is the AccessType::shape of such an access.
struct PaddedView : ViewShape {
  std::span<std::byte> memory{};
  /// The Resource of the ghost cells. A task that fills them writes it, and so follows their earlier readers.
  TileSlice ghost_slice{};
  Segments copied_cells{};
  Segments zero_cells{};
  // These two stand in for those of the tile if that is remote or empty.
  std::vector<std::byte> private_memory{};
  Resource private_resource{};

  /// Copies `sources` to the ghost cells, or zeroes them if that is null. `buffer` is scratch memory.
  void fill_ghost_cells(const Segments* sources, std::string& buffer) const;
};

/// Appends the memory of the owned cells `ordinals` of the padded tile at `memory`.
void append_owned_blocks(const ViewShape& shape, std::span<std::byte> memory, std::size_t element_size,
                         IndexRange ordinals, Blocks& blocks);
/// The elements at `offsets` of `memory`.
Segments select_elements(std::span<std::byte> memory, std::size_t element_size, std::span<const IndexRange> offsets);

}  // namespace reprise
