#include "mesh/distribution.hpp"

#include <algorithm>
#include <vector>

#include "mesh/tile_geometry.hpp"

namespace coastal::mesh {
namespace {

/// Bounds the packed triangles that exist at one time, since a future may be of any size.
constexpr std::size_t maximum_batch_bytes = std::size_t{16} << 20;

void create_halo_lists(reprise::Runtime& runtime, const std::vector<TilePlan>& plans,
                       std::span<const std::uint32_t> halo_cells, MeshFields& mesh) {
  std::vector<reprise::Subset> halos;
  std::vector<reprise::Subset> deep_halos;
  for (const TilePlan& plan : plans) {
    std::vector<std::size_t> cells(halo_cells.begin(), halo_cells.begin() + plan.layer_offsets.back());
    halo_cells = halo_cells.subspan(cells.size());
    halos.push_back(runtime.create_subset(std::span(cells).first(plan.layer_offsets[1])));
    std::ranges::sort(cells);
    deep_halos.push_back(runtime.create_subset(cells));
  }
  mesh.halos = runtime.create_subset_list(halos);
  mesh.deep_halos = runtime.create_subset_list(deep_halos);
}

/// Returns the partition of MeshFields::nodes.
reprise::Partition create_fields(reprise::Runtime& runtime, const std::vector<TilePlan>& plans, MeshFields& mesh) {
  const auto create_partition = [&](const auto& get_size) {
    std::vector<std::size_t> sizes(plans.size());
    std::ranges::transform(plans, sizes.begin(), get_size);
    return runtime.create_partition(sizes);
  };
  const auto count_cells = [&](const TilePlan& plan) { return plan.patch_count * mesh.cells_per_patch; };
  mesh.cell_tiles = create_partition(count_cells);
  mesh.block_tiles = create_partition([&](const TilePlan& plan) { return count_blocks(count_cells(plan)); });
  mesh.tile_elements = runtime.create_partition(mesh.tile_count, mesh.tile_count);
  mesh.cells = runtime.create_field<Cell>("cells", mesh.cell_tiles);
  mesh.cell_sizes = runtime.create_field<float>("cell_sizes", mesh.cell_tiles);
  mesh.neighbors = runtime.create_field<NeighborBlock>("neighbors", mesh.block_tiles);
  mesh.shapes = runtime.create_field<ShapeBlock>("side_shapes", mesh.block_tiles);
  mesh.is_tile_wet = runtime.create_field<std::uint32_t>("is_tile_wet", mesh.tile_elements);

  HaloFields& halo = mesh.halo;
  halo.cell_tiles = create_partition([](const TilePlan& plan) { return plan.layer_offsets.back(); });
  halo.block_tiles =
      create_partition([](const TilePlan& plan) { return count_blocks(plan.layer_offsets[halo_depth - 1]); });
  halo.open_side_tiles = create_partition([](const TilePlan& plan) { return plan.open_side_count; });
  halo.layer_offsets = runtime.create_field<LayerOffsets>("halo_layer_offsets", mesh.tile_elements);
  halo.cells = runtime.create_field<Cell>("halo_cells", halo.cell_tiles);
  halo.ordinals = runtime.create_field<std::uint32_t>("halo_ordinals", halo.cell_tiles);
  halo.neighbors = runtime.create_field<NeighborBlock>("halo_neighbors", halo.block_tiles);
  halo.shapes = runtime.create_field<ShapeBlock>("halo_side_shapes", halo.block_tiles);
  halo.open_sides = runtime.create_field<OpenSide>("open_sides", halo.open_side_tiles);

  const reprise::Partition corner_tiles = runtime.create_partition(mesh.cells_per_patch, 1);
  mesh.patch_corners = runtime.create_field<NodeTriple>("patch_corners", corner_tiles);
  mesh.all_patch_corners = corner_tiles[0];
  reprise::Partition node_tiles =
      create_partition([&](const TilePlan& plan) { return plan.patch_count * mesh.nodes_per_patch; });
  mesh.nodes = runtime.create_field<Location>("nodes", node_tiles);
  return node_tiles;
}

void build_tiles(reprise::Runtime& runtime, PlanService& service, const PlanHeader& header,
                 const std::vector<TilePlan>& plans, const MeshFields& mesh, const reprise::Partition& node_tiles) {
  const std::size_t triangle_count =
      mesh.cell_tiles.get_element_count() / mesh.cells_per_patch + mesh.halo.cell_tiles.get_element_count();
  const std::size_t batch_count = std::min(1 + triangle_count * sizeof(Triangle) / maximum_batch_bytes, plans.size());
  const HaloFields& halo = mesh.halo;
  for (std::size_t batch = 0; batch < batch_count; ++batch) {
    std::vector<reprise::Future<std::uint64_t>> cell_counts;
    // Consecutive tiles have the same home, so a batch takes its tiles at a stride.
    for (std::size_t tile = batch; tile < plans.size(); tile += batch_count) {
      const reprise::Subset cells = mesh.cell_tiles[tile];
      const reprise::Subset blocks = mesh.block_tiles[tile];
      cell_counts.push_back(runtime.launch<build_tile>(
          halo.layer_offsets[mesh.tile_elements[tile]], mesh.cells[cells], mesh.cell_sizes[cells],
          mesh.nodes[node_tiles[tile]], mesh.neighbors[blocks], mesh.shapes[blocks], halo.cells[halo.cell_tiles[tile]],
          halo.ordinals[halo.cell_tiles[tile]], halo.neighbors[halo.block_tiles[tile]],
          halo.shapes[halo.block_tiles[tile]], halo.open_sides[halo.open_side_tiles[tile]],
          service.query<&MeshPlan::pack_tile>("pack_tile", tile), plans[tile], header));
    }
    runtime.wait(runtime.reduce(reprise::Reduction::sum, cell_counts));
  }
}

}  // namespace

MeshFields distribute_mesh(reprise::Runtime& runtime, PlanService& service) {
  const PlanHeader header = runtime.wait(service.query<&MeshPlan::get_header>("get_header"));
  const std::vector<TilePlan> plans = runtime.wait(service.query<&MeshPlan::get_tile_plans>("get_tile_plans"));
  const Subdivision subdivision(header.level);
  MeshFields mesh;
  mesh.is_geographic = header.surface.is_geographic();
  mesh.depths = header.depths;
  mesh.tile_count = plans.size();
  mesh.cells_per_patch = subdivision.get_child_count();
  mesh.nodes_per_patch = subdivision.get_node_count();
  const std::vector<std::uint32_t> halo_cells =
      runtime.wait(service.query<&MeshPlan::get_halo_cells>("get_halo_cells"));
  const reprise::Partition node_tiles = create_fields(runtime, plans, mesh);
  create_halo_lists(runtime, plans, halo_cells, mesh);
  runtime.write(mesh.patch_corners[mesh.all_patch_corners], subdivision.create_corner_indices());
  build_tiles(runtime, service, header, plans, mesh, node_tiles);
  return mesh;
}

}  // namespace coastal::mesh
