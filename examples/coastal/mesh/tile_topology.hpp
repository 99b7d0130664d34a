#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "mesh/mesh_plan.hpp"

namespace coastal::mesh {

/// The cells of a tile and of its halo, and how they are connected. Entries are the tile's cells by origin, and then
/// the halo layer by layer.
struct TileTopology {
  /// Across a side of the last layer that leads out of the halo.
  static constexpr std::uint32_t no_entry = Neighbor::wall;

  /// `patches` is the result of MeshPlan::list_patches().
  TileTopology(std::span<const Patch> patches, std::uint32_t own_patch_count, const PlanHeader& header);

  std::uint32_t cell_count = 0;
  std::vector<std::uint32_t> origins;
  std::vector<std::uint32_t> patch_ordinals;  ///< Into `patches`.
  std::vector<Neighbors> neighbors;           ///< Their `triangle` is an entry.
};

}  // namespace coastal::mesh
