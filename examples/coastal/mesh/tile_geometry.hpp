#pragma once

#include <cstdint>
#include <span>

#include "common/fields.hpp"
#include "mesh/mesh_plan.hpp"

namespace coastal::mesh {

/// The task that fills one tile of the mesh fields from the result of MeshPlan::pack_tile(). Returns its cell count.
std::uint64_t build_tile(reprise::Write<LayerOffsets> layer_offsets, reprise::Write<Cell> cells,
                         reprise::Write<float> sizes, reprise::Write<Location> nodes,
                         reprise::Write<NeighborBlock> neighbors, reprise::Write<ShapeBlock> shapes,
                         reprise::Write<Cell> halo_cells, reprise::Write<std::uint32_t> halo_ordinals,
                         reprise::Write<NeighborBlock> halo_neighbors, reprise::Write<ShapeBlock> halo_shapes,
                         reprise::Write<OpenSide> open_sides, std::span<const Triangle> triangles, const TilePlan& plan,
                         const PlanHeader& header);

}  // namespace coastal::mesh
