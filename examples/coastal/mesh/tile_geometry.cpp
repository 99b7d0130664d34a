#include "mesh/tile_geometry.hpp"

#include <algorithm>
#include <tuple>
#include <vector>

namespace coastal::mesh {
namespace {

using reprise::Read;
using reprise::Write;

struct TilePlan {
  std::uint32_t first_patch = 0;
  std::uint32_t level = 0;
  EdgeRanges edge_ranges;
};

void build_cells(Read<TilePlan> plan, Read<Triangle> patches, Write<Cell> cells, Write<float> sizes,
                 Write<Location> nodes, const Surface& surface) {
  const Subdivision subdivision(plan[0].level);
  const auto corner_indices = subdivision.create_corner_indices();
  std::size_t cell = 0;
  auto node = nodes.begin();
  for (const Triangle& patch : patches) {
    const std::vector<Vertex> vertices = subdivision.create_nodes(patch.corners);
    for (const Vertex& vertex : vertices) *node++ = surface.compute_location(vertex);
    for (const auto& [first, second, third] : corner_indices) {
      const Corners corners{vertices[first], vertices[second], vertices[third]};
      cells[cell] = surface.compute_cell(corners);
      sizes[cell] = static_cast<float>(cells[cell].area / surface.compute_perimeter(corners));
      ++cell;
    }
  }
}

/// Within each range, edges are ordered by left cell and then by side.
void build_edges(Read<TilePlan> plan, Read<Triangle> patches, Read<Cell> cells, Read<Cell> halo, Write<Edge> edges,
                 Write<EdgeShape> shapes, Write<float> distances, Write<EdgeRanges> ranges, const Surface& surface) {
  const Subdivision subdivision(plan[0].level);
  const std::uint32_t first_cell = plan[0].first_patch * subdivision.get_child_count();
  ranges[0] = plan[0].edge_ranges;
  EdgeRanges next = ranges[0];
  std::uint32_t next_interior = 0;
  std::uint32_t left = 0;

  const auto add_side = [&](const Triangle& triangle, std::uint32_t side) {
    const auto add_edge = [&](std::uint32_t edge, std::uint32_t right, const Cell& right_cell) {
      edges[edge] = {left, right};
      shapes[edge] = surface.compute_edge_shape(triangle.corners[side], triangle.corners[(side + 1) % 3]);
      shapes[edge].bed = std::max(cells[left].bed, right_cell.bed);
      distances[edge] = 2 * (cells[left].area + right_cell.area) / (3 * shapes[edge].length);
    };
    const Neighbor neighbor = triangle.neighbors[side];
    const std::uint32_t right = neighbor.triangle - first_cell;
    if (neighbor.is_boundary()) {
      add_edge(neighbor.triangle == Neighbor::wall ? next.wall_begin++ : next.open_begin++, 0,
               {.bed = cells[left].bed});
    } else if (right >= cells.size()) {
      const std::uint32_t halo_index = next.halo_begin - ranges[0].halo_begin;
      add_edge(next.halo_begin++, halo_index, halo[halo_index]);
    } else if (right > left) {
      add_edge(next_interior++, right, cells[right]);
    }
  };
  for (std::size_t patch = 0; patch < patches.size(); ++patch) {
    for (const Triangle& child : subdivision.create_children(patches.subspan(patch, 1), plan[0].first_patch + patch)) {
      for (std::uint32_t side = 0; side < 3; ++side) add_side(child, side);
      ++left;
    }
  }
}

/// The right cells of the halo edges of `tile`, in the order of build_edges().
std::vector<std::size_t> list_halo_cells(const Tiling& tiling, std::size_t tile) {
  const Subdivision subdivision(tiling.remaining_level);
  const std::size_t begin = tiling.offsets[tile];
  const std::size_t end = tiling.offsets[tile + 1];
  std::vector<std::tuple<std::size_t, std::uint32_t, std::size_t>> edges;
  for (std::size_t patch = begin; patch < end; ++patch) {
    for (std::uint32_t side = 0; side < 3; ++side) {
      const Neighbor neighbor = tiling.patches[patch].neighbors[side];
      if (neighbor.is_boundary() || (neighbor.triangle >= begin && neighbor.triangle < end)) continue;
      for (std::uint32_t interval = 0; interval < subdivision.get_interval_count(); ++interval) {
        edges.emplace_back(patch * subdivision.get_child_count() + subdivision.get_side_child(side, interval), side,
                           subdivision.get_side_neighbor(neighbor, interval).triangle);
      }
    }
  }
  std::ranges::sort(edges);
  std::vector<std::size_t> cells;
  cells.reserve(edges.size());
  for (const auto& [left, side, right] : edges) cells.push_back(right);
  return cells;
}

TilePlan plan_tile(const Tiling& tiling, std::size_t tile, std::uint32_t halo_count) {
  const Subdivision subdivision(tiling.remaining_level);
  std::uint32_t side_count = 0;
  std::uint32_t open_count = 0;
  std::uint32_t wall_count = 0;
  for (const Triangle& patch : tiling.get_patches(tile)) {
    for (const Neighbor neighbor : patch.neighbors) {
      side_count += subdivision.get_child_count();
      if (neighbor.triangle == Neighbor::open_boundary) open_count += subdivision.get_interval_count();
      if (neighbor.triangle == Neighbor::wall) wall_count += subdivision.get_interval_count();
    }
  }
  EdgeRanges ranges{.halo_begin = (side_count - halo_count - open_count - wall_count) / 2};
  ranges.open_begin = ranges.halo_begin + halo_count;
  ranges.wall_begin = ranges.open_begin + open_count;
  ranges.end = ranges.wall_begin + wall_count;
  return {static_cast<std::uint32_t>(tiling.offsets[tile]), tiling.remaining_level, ranges};
}

reprise::Partition partition_by_patch(reprise::Runtime& runtime, const Tiling& tiling, std::size_t elements_per_patch) {
  std::vector<std::size_t> sizes(tiling.offsets.size() - 1);
  for (std::size_t tile = 0; tile < sizes.size(); ++tile) {
    sizes[tile] = tiling.get_patches(tile).size() * elements_per_patch;
  }
  return runtime.create_partition(sizes);
}

/// Sets the partitions and halos of `mesh`.
std::vector<TilePlan> plan_tiles(reprise::Runtime& runtime, const Tiling& tiling, MeshFields& mesh) {
  std::vector<TilePlan> plans;
  std::vector<reprise::Subset> halos;
  std::vector<std::size_t> edge_counts;
  for (std::size_t tile = 0; tile < mesh.tile_count; ++tile) {
    const std::vector<std::size_t> halo_cells = list_halo_cells(tiling, tile);
    halos.push_back(runtime.create_subset(halo_cells));
    plans.push_back(plan_tile(tiling, tile, static_cast<std::uint32_t>(halo_cells.size())));
    edge_counts.push_back(plans.back().edge_ranges.end);
  }
  mesh.halos = runtime.create_subset_list(halos);
  mesh.cell_tiles = partition_by_patch(runtime, tiling, mesh.cells_per_patch);
  mesh.edge_tiles = runtime.create_partition(edge_counts);
  mesh.tile_elements = runtime.create_partition(mesh.tile_count, mesh.tile_count);
  return plans;
}

}  // namespace

MeshFields create_mesh_fields(reprise::Runtime& runtime, const Tiling& tiling, const Surface& surface) {
  const Subdivision subdivision(tiling.remaining_level);
  MeshFields mesh;
  mesh.is_geographic = surface.is_geographic();
  mesh.tile_count = tiling.offsets.size() - 1;
  mesh.cells_per_patch = subdivision.get_child_count();
  mesh.nodes_per_patch = subdivision.get_node_count();
  const std::vector<TilePlan> tile_plans = plan_tiles(runtime, tiling, mesh);
  const reprise::Partition patch_tiles = partition_by_patch(runtime, tiling, 1);
  const reprise::Partition node_tiles = partition_by_patch(runtime, tiling, mesh.nodes_per_patch);
  const reprise::Partition corner_tiles = runtime.create_partition(mesh.cells_per_patch, 1);

  mesh.cells = runtime.create_field<Cell>("cells", mesh.cell_tiles);
  mesh.cell_sizes = runtime.create_field<float>("cell_sizes", mesh.cell_tiles);
  mesh.edges = runtime.create_field<Edge>("edges", mesh.edge_tiles);
  mesh.edge_shapes = runtime.create_field<EdgeShape>("edge_shapes", mesh.edge_tiles);
  mesh.edge_distances = runtime.create_field<float>("edge_distances", mesh.edge_tiles);
  mesh.edge_ranges = runtime.create_field<EdgeRanges>("edge_ranges", mesh.tile_elements);
  mesh.is_tile_wet = runtime.create_field<std::uint32_t>("is_tile_wet", mesh.tile_elements);
  mesh.nodes = runtime.create_field<Location>("nodes", node_tiles);
  mesh.patch_corners = runtime.create_field<std::array<std::uint32_t, 3>>("patch_corners", corner_tiles);
  mesh.all_patch_corners = corner_tiles[0];
  runtime.write(mesh.patch_corners[mesh.all_patch_corners], subdivision.create_corner_indices());

  const auto plans = runtime.create_field<TilePlan>("tile_plans", mesh.tile_elements);
  const auto patches = runtime.create_field<Triangle>("patches", patch_tiles);
  for (std::size_t tile = 0; tile < mesh.tile_count; ++tile) {
    runtime.write(plans[mesh.tile_elements[tile]], std::span(tile_plans).subspan(tile, 1));
    runtime.write(patches[patch_tiles[tile]], tiling.get_patches(tile));
  }
  runtime.launch_index<build_cells>(mesh.tile_count, plans[mesh.tile_elements], patches[patch_tiles],
                                    mesh.cells[mesh.cell_tiles], mesh.cell_sizes[mesh.cell_tiles],
                                    mesh.nodes[node_tiles], surface);
  runtime.launch_index<build_edges>(mesh.tile_count, plans[mesh.tile_elements], patches[patch_tiles],
                                    mesh.cells[mesh.cell_tiles], mesh.cells[mesh.halos], mesh.edges[mesh.edge_tiles],
                                    mesh.edge_shapes[mesh.edge_tiles], mesh.edge_distances[mesh.edge_tiles],
                                    mesh.edge_ranges[mesh.tile_elements], surface);
  runtime.destroy(plans);
  runtime.destroy(patches);
  return mesh;
}

}  // namespace coastal::mesh
