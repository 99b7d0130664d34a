#pragma once

#include <cstdint>
#include <span>

#include "common/fields.hpp"
#include "mesh/mesh_plan.hpp"

namespace coastal::mesh {

/// The task that fills one tile of the mesh fields, once all tiles are ordered. Returns its cell count.
std::uint64_t build_tile(reprise::Write<std::uint32_t> thin_halo_sizes, reprise::Write<Cell> cells,
                         reprise::Write<float> sizes, reprise::Write<Location> nodes,
                         reprise::Write<NeighborBlock> neighbors, reprise::Write<ShapeBlock> shapes,
                         reprise::Write<OpenSide> open_sides, reprise::Write<StructureSide> structure_sides,
                         reprise::Write<std::uint32_t> patch_ids, reprise::Read<std::uint32_t> origins,
                         reprise::Read<std::uint32_t> halo_origins, std::uint32_t thin_halo_size,
                         std::span<const PatchGeometry> geometry, const PlanHeader& header);

/// The task that completes the structure sides of a tile from the result of MeshPlan::list_structures(), and orders
/// them by cell. Returns their count.
std::uint64_t attach_structures(reprise::ReadWrite<StructureSide> sides, std::span<const SourceStructure> structures);
/// The task that fills a tile of MeshFields::donor_neighbors.
void connect_structures(reprise::Write<NeighborBlock> donor_neighbors, reprise::Read<NeighborBlock> neighbors,
                        reprise::Read<StructureSide> sides);

}  // namespace coastal::mesh
