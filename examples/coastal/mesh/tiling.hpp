#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "mesh/triangles.hpp"

namespace coastal::mesh {

/// The coarsest refinement of a mesh that can be balanced over the tiles, ordered by tile.
struct Tiling {
  TriangleMesh patches;
  std::vector<std::uint32_t> offsets;    ///< Index of each tile's first patch, and then the patch count.
  std::vector<std::uint32_t> patch_ids;  ///< The index of each patch before it was ordered by tile.
  std::uint32_t remaining_level = 0;     ///< Refinements from a patch to its cells.

  [[nodiscard]] std::size_t get_tile_count() const { return offsets.size() - 1; }
};

/// Partitions by recursive bisection. Consecutive tiles are adjacent where possible, so that any run of them is
/// compact.
Tiling create_tiling(TriangleMesh triangles, std::uint32_t refinement_level, std::size_t tile_count);

}  // namespace coastal::mesh
