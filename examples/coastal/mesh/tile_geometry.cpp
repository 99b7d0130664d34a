#include "mesh/tile_geometry.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "mesh/tile_topology.hpp"

namespace coastal::mesh {
namespace {

using reprise::Read;
using reprise::Write;

/// Returns the local index of each entry of `topology`.
std::vector<std::uint32_t> number_entries(const TileTopology& topology, Read<std::uint32_t> origins,
                                          Read<std::uint32_t> halo_origins) {
  std::vector<std::uint32_t> local_indices(topology.origins.size());
  for (std::uint32_t cell = 0; cell < origins.size(); ++cell) local_indices[origins[cell] - topology.origins[0]] = cell;
  absl::flat_hash_map<std::uint32_t, std::uint32_t> halo_indices;
  for (std::uint32_t index = 0; index < halo_origins.size(); ++index)
    halo_indices[halo_origins[index]] = origins.size() + index;
  for (std::size_t entry = origins.size(); entry < local_indices.size(); ++entry)
    local_indices[entry] = halo_indices.at(topology.origins[entry]);
  return local_indices;
}

/// Converts the sides of triangles to local indices and shapes.
struct SideWriter {
  const Surface& surface;
  const TileTopology& topology;
  const std::vector<std::uint32_t>& local_indices;
  std::span<OpenSide> open_sides;
  std::span<StructureSide> structure_sides;
  std::uint32_t open_side_count = 0;
  std::uint32_t structure_side_count = 0;

  void write_sides(std::uint32_t entry, const Corners& corners, std::uint32_t source_triangle,
                   std::span<NeighborBlock> neighbors, std::span<ShapeBlock> shapes) {
    const std::uint32_t cell = local_indices[entry];
    ShapeBlock& block = shapes[cell / block_size];
    for (std::uint32_t side = 0; side < 3; ++side) {
      const SideShape shape = surface.compute_side_shape(corners[side], corners[(side + 1) % 3]);
      block.normal_x[side][cell % block_size] = shape.normal_x;
      block.normal_y[side][cell % block_size] = shape.normal_y;
      block.length[side][cell % block_size] = shape.length;
      const Neighbor neighbor = topology.neighbors[entry][side];
      const std::uint32_t outside = neighbor.is_boundary() ? cell : local_indices[neighbor.triangle];
      get_side(neighbors, cell, side) = neighbor.is_structure ? cell : outside;
      if (neighbor.triangle == Neighbor::open_boundary) {
        get_side(neighbors, cell, side) = local_indices.size() + open_side_count;
        open_sides[open_side_count++] = {cell, shape};
      } else if (neighbor.is_structure) {
        structure_sides[structure_side_count++] = {cell, side, outside, 3 * source_triangle + side, shape};
      }
    }
  }
};

}  // namespace

std::uint64_t build_tile(Write<std::uint32_t> thin_halo_sizes, Write<Cell> cells, Write<float> sizes,
                         Write<Location> nodes, Write<NeighborBlock> neighbors, Write<ShapeBlock> shapes,
                         Write<OpenSide> open_sides, Write<StructureSide> structure_sides,
                         Write<std::uint32_t> patch_ids, Read<std::uint32_t> origins, Read<std::uint32_t> halo_origins,
                         std::uint32_t thin_halo_size, std::span<const PatchGeometry> geometry,
                         const PlanHeader& header) {
  const Surface& surface = header.surface;
  const Subdivision subdivision(header.level);
  const Subdivision::Lattice lattice = subdivision.create_lattice();
  std::vector<Patch> patches(geometry.size());
  std::ranges::transform(geometry, patches.begin(), &PatchGeometry::patch);
  std::ranges::transform(std::span(patches).first(patch_ids.size()), patch_ids.begin(), &Patch::id);
  const TileTopology topology(patches, patch_ids.size(), header);
  thin_halo_sizes[0] = thin_halo_size;
  const std::vector<std::uint32_t> local_indices = number_entries(topology, origins, halo_origins);
  SideWriter writer{surface, topology, local_indices, open_sides, structure_sides};
  for (std::uint32_t entry = 0; entry < local_indices.size(); ++entry) {
    const std::uint32_t ordinal = topology.patch_ordinals[entry];
    const std::uint32_t source_triangle = Subdivision(header.patch_level).get_parent(patches[ordinal].id);
    const Corners corners = subdivision.compute_child_corners(geometry[ordinal].corners, topology.origins[entry]);
    const std::uint32_t cell = local_indices[entry];
    writer.write_sides(entry, corners, source_triangle, neighbors, shapes);
    if (cell >= cells.size()) continue;
    cells[cell] = surface.compute_cell(corners);
    sizes[cell] = static_cast<float>(cells[cell].area / surface.compute_perimeter(corners));
    const std::uint32_t child = entry - ordinal * subdivision.get_child_count();
    for (std::uint32_t corner = 0; corner < 3; ++corner) {
      const std::uint32_t node = lattice.corner_indices[child][corner];
      if (lattice.first_uses[node] != 3 * child + corner) continue;
      nodes[ordinal * lattice.first_uses.size() + node] = surface.compute_location(corners[corner]);
    }
  }
  return cells.size();
}

std::uint64_t attach_structures(reprise::ReadWrite<StructureSide> sides, std::span<const SourceStructure> structures) {
  for (StructureSide& side : sides) {
    side.structure = std::ranges::lower_bound(structures, side.source_side, {}, &SourceStructure::side)->structure;
  }
  std::ranges::stable_sort(sides, {}, &StructureSide::cell);
  return sides.size();
}

void connect_structures(Write<NeighborBlock> donor_neighbors, Read<NeighborBlock> neighbors,
                        Read<StructureSide> sides) {
  std::ranges::copy(neighbors, donor_neighbors.begin());
  for (const StructureSide& side : sides) {
    get_side(donor_neighbors, side.cell, side.side) =
        side.structure.kind == StructureKind::river ? river_index : side.partner;
  }
}

}  // namespace coastal::mesh
