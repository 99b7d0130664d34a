// Orders the cells of a tile so that the part of it that any other tile reads is a few ranges. Every node holds the
// subsets of all halos, and index lists would make those grow with the mesh.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "mesh/mesh_plan.hpp"

namespace coastal::mesh {

/// What every node needs to know of a tile.
struct TileLayout {
  /// Cells of the tile, by local index, that are in the halo of the tile `reader`.
  struct Export {
    std::uint32_t reader = 0;
    std::uint32_t begin = 0;
    std::uint32_t size = 0;
  };

  std::uint32_t border_count = 0;
  std::uint32_t open_side_count = 0;
  std::uint32_t structure_side_count = 0;
  std::vector<Export> exports;
};

/// The task that fills a tile of MeshFields::cell_origins. Returns its encoded TileLayout.
std::vector<std::uint8_t> order_cells(reprise::Write<std::uint32_t> origins, std::span<const Patch> patches,
                                      const PlanHeader& header);
/// Removes one layout from the front of `bytes`.
TileLayout decode_layout(std::span<const std::uint8_t>& bytes);

}  // namespace coastal::mesh
