#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "mesh/triangles.hpp"

namespace coastal::mesh {

/// The coarsest refinement of a mesh that can be balanced over the tiles, ordered by tile.
struct Tiling {
  std::vector<Triangle> patches;
  std::vector<std::size_t> offsets;   ///< Index of each tile's first patch, and then the patch count.
  std::uint32_t remaining_level = 0;  ///< Refinements from a patch to its cells.

  [[nodiscard]] std::span<const Triangle> get_patches(std::size_t tile) const {
    return std::span(patches).subspan(offsets[tile], offsets[tile + 1] - offsets[tile]);
  }
};

/// Partitions by recursive bisection, so that any run of consecutive tiles is compact.
Tiling create_tiling(std::vector<Triangle> triangles, std::uint32_t refinement_level, std::size_t tile_count);

}  // namespace coastal::mesh
