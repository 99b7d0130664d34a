#include "mesh/distribution.hpp"

#include <algorithm>
#include <numeric>
#include <vector>

#include "mesh/cell_order.hpp"
#include "mesh/tile_geometry.hpp"

namespace coastal::mesh {
namespace {

/// Bounds the patches that a planning node has packed at one time, since a future may be of any size.
constexpr std::size_t maximum_batch_bytes = std::size_t{16} << 20;

class Distributor {
 public:
  Distributor(reprise::Runtime& runtime, PlanService& service) : runtime_(runtime), service_(service) {
    const auto header = service.query<&MeshPlan::get_header>("get_header");
    patch_counts_ = runtime.wait(service.query<&MeshPlan::count_patches>("count_patches"));
    header_ = runtime.wait(header);
  }

  MeshFields distribute_mesh() && {
    const Subdivision::Lattice lattice = Subdivision(header_.level).create_lattice();
    mesh_.is_geographic = header_.surface.is_geographic();
    mesh_.depths = header_.depths;
    mesh_.structure_counts = header_.structure_counts;
    mesh_.tile_count = patch_counts_.size();
    mesh_.cells_per_patch = lattice.corner_indices.size();
    mesh_.nodes_per_patch = lattice.first_uses.size();
    mesh_.cell_tiles = create_partition([this](std::size_t tile) { return count_cells(tile); });
    mesh_.cell_origins = runtime_.create_field<std::uint32_t>("cell_origins", mesh_.cell_tiles);
    order_tiles();
    create_halos();
    create_fields();
    runtime_.write(mesh_.patch_corners[mesh_.all_patch_corners], lattice.corner_indices);
    build_tiles();
    return std::move(mesh_);
  }

 private:
  /// Cells of the tile `source`, by local index.
  struct Import {
    std::uint32_t source, begin, end;
  };

  [[nodiscard]] std::size_t count_cells(std::size_t tile) const { return patch_counts_[tile] * mesh_.cells_per_patch; }

  reprise::Partition create_partition(const std::function<std::size_t(std::size_t)>& get_size) {
    std::vector<std::size_t> sizes(mesh_.tile_count);
    for (std::size_t tile = 0; tile < sizes.size(); ++tile) sizes[tile] = get_size(tile);
    return runtime_.create_partition(sizes);
  }

  /// Consecutive tiles have the same home, so batch `i` has the tiles `i`, `i + count`, ...
  [[nodiscard]] std::size_t count_batches(std::size_t bytes_per_patch) const {
    const std::size_t bytes = mesh_.cell_tiles.get_element_count() / mesh_.cells_per_patch * bytes_per_patch;
    return std::min(1 + bytes / (service_.get_planner_count() * maximum_batch_bytes), mesh_.tile_count);
  }

  void order_tiles() {
    layouts_.resize(mesh_.tile_count);
    const std::size_t batch_count = count_batches(sizeof(Patch));
    for (std::size_t batch = 0; batch < batch_count; ++batch) {
      std::vector<reprise::Future<std::vector<std::uint8_t>>> results;
      for (std::size_t tile = batch; tile < mesh_.tile_count; tile += batch_count) {
        results.push_back(runtime_.launch<order_cells>(
            mesh_.cell_origins[mesh_.cell_tiles[tile]],
            service_.query<&MeshPlan::list_patches>("list_patches", tile, mesh_.tile_count), header_));
      }
      const std::vector<std::uint8_t> encoded_layouts = runtime_.wait(runtime_.gather(results));
      std::span bytes(encoded_layouts);
      for (std::size_t tile = batch; tile < mesh_.tile_count; tile += batch_count)
        layouts_[tile] = decode_layout(bytes);
    }
  }

  void create_fields() {
    mesh_.block_tiles = create_partition([this](std::size_t tile) { return count_blocks(count_cells(tile)); });
    mesh_.open_side_tiles = create_partition([this](std::size_t tile) { return layouts_[tile].open_side_count; });
    mesh_.patch_tiles = create_partition([this](std::size_t tile) { return patch_counts_[tile]; });
    mesh_.node_tiles =
        create_partition([this](std::size_t tile) { return patch_counts_[tile] * mesh_.nodes_per_patch; });
    mesh_.structure_tiles = create_partition([this](std::size_t tile) { return layouts_[tile].structure_side_count; });
    mesh_.tile_elements = runtime_.create_partition(mesh_.tile_count, mesh_.tile_count);
    const reprise::Partition corner_tiles = runtime_.create_partition(mesh_.cells_per_patch, 1);
    mesh_.all_patch_corners = corner_tiles[0];
    mesh_.cells = runtime_.create_field<Cell>("cells", mesh_.deep_ghost_tiles);
    mesh_.cell_sizes = runtime_.create_field<float>("cell_sizes", mesh_.cell_tiles);
    mesh_.neighbors = runtime_.create_field<NeighborBlock>("neighbors", mesh_.local_block_tiles);
    mesh_.shapes = runtime_.create_field<ShapeBlock>("side_shapes", mesh_.local_block_tiles);
    mesh_.open_sides = runtime_.create_field<OpenSide>("open_sides", mesh_.open_side_tiles);
    mesh_.thin_halo_sizes = runtime_.create_field<std::uint32_t>("thin_halo_sizes", mesh_.tile_elements);
    mesh_.dry_step_counts = runtime_.create_field<std::uint32_t>("dry_step_counts", mesh_.tile_elements);
    mesh_.structure_sides = runtime_.create_field<StructureSide>("structure_sides", mesh_.structure_tiles);
    mesh_.patch_ids = runtime_.create_field<std::uint32_t>("patch_ids", mesh_.patch_tiles);
    mesh_.patch_corners = runtime_.create_field<NodeTriple>("patch_corners", corner_tiles);
    mesh_.nodes = runtime_.create_field<Location>("nodes", mesh_.node_tiles);
  }

  /// `tiles` is the partition of a field that holds the first cells of each tile.
  std::vector<reprise::Subset> create_subsets(const std::vector<std::vector<Import>>& imports,
                                              const reprise::Partition& tiles) {
    std::vector<reprise::Subset> subsets;
    std::vector<std::size_t> indices;
    for (const std::vector<Import>& ranges : imports) {
      indices.clear();
      for (const auto& [source, begin, end] : ranges) {
        indices.resize(indices.size() + end - begin);
        std::iota(indices.end() - (end - begin), indices.end(), tiles.get_offset(source) + begin);
      }
      subsets.push_back(runtime_.create_subset(indices));
    }
    return subsets;
  }

  void create_halos() {
    std::vector<std::vector<Import>> imports(mesh_.tile_count);
    std::vector<std::size_t> halo_sizes(mesh_.tile_count);
    const auto add_imports = [&](bool is_border) {
      for (std::uint32_t source = 0; source < mesh_.tile_count; ++source) {
        const std::uint32_t border_count = layouts_[source].border_count;
        for (const auto& [reader, begin, size] : layouts_[source].exports) {
          const Import range = is_border ? Import{source, begin, std::min(begin + size, border_count)}
                                         : Import{source, std::max(begin, border_count), begin + size};
          if (range.begin >= range.end) continue;
          imports[reader].push_back(range);
          halo_sizes[reader] += range.end - range.begin;
        }
      }
    };
    add_imports(true);
    thin_halo_sizes_ = halo_sizes;
    mesh_.border_tiles = create_partition([this](std::size_t tile) { return layouts_[tile].border_count; });
    mesh_.border_halos = runtime_.create_subset_list(create_subsets(imports, mesh_.border_tiles));
    mesh_.thin_ghost_tiles = runtime_.add_ghost_cells(
        mesh_.cell_tiles, runtime_.create_subset_list(create_subsets(imports, mesh_.cell_tiles)));
    add_imports(false);
    halos_ = create_subsets(imports, mesh_.cell_tiles);
    mesh_.deep_ghost_tiles = runtime_.add_ghost_cells(mesh_.cell_tiles, runtime_.create_subset_list(halos_));
    for (std::size_t tile = 0; tile < mesh_.tile_count; ++tile) {
      mesh_.local_cell_counts.push_back(count_cells(tile) + halo_sizes[tile]);
    }
    mesh_.local_block_tiles =
        create_partition([&](std::size_t tile) { return count_blocks(mesh_.local_cell_counts[tile]); });
  }

  reprise::Future<std::uint64_t> launch_build(std::size_t tile) {
    const reprise::Subset cells = mesh_.cell_tiles[tile];
    const reprise::Subset blocks = mesh_.local_block_tiles[tile];
    const auto structure_sides = mesh_.structure_sides[mesh_.structure_tiles[tile]];
    reprise::Future<std::uint64_t> count = runtime_.launch<build_tile>(
        mesh_.thin_halo_sizes[mesh_.tile_elements[tile]], mesh_.cells[cells], mesh_.cell_sizes[cells],
        mesh_.nodes[mesh_.node_tiles[tile]], mesh_.neighbors[blocks], mesh_.shapes[blocks],
        mesh_.open_sides[mesh_.open_side_tiles[tile]], structure_sides, mesh_.patch_ids[mesh_.patch_tiles[tile]],
        mesh_.cell_origins[cells], mesh_.cell_origins[halos_[tile]], static_cast<std::uint32_t>(thin_halo_sizes_[tile]),
        service_.query<&MeshPlan::list_geometry>("list_geometry", tile, mesh_.tile_count), header_);
    if (layouts_[tile].structure_side_count == 0) return count;
    return runtime_.launch<attach_structures>(
        structure_sides, service_.query<&MeshPlan::list_structures>("list_structures", tile, mesh_.tile_count));
  }

  void build_tiles() {
    const std::size_t batch_count = count_batches(sizeof(PatchGeometry));
    for (std::size_t batch = 0; batch < batch_count; ++batch) {
      std::vector<reprise::Future<std::uint64_t>> counts;
      for (std::size_t tile = batch; tile < mesh_.tile_count; tile += batch_count) counts.push_back(launch_build(tile));
      runtime_.wait(runtime_.reduce(reprise::Reduction::sum, counts));
    }
    mesh_.donor_neighbors = mesh_.neighbors;
    if (mesh_.structure_tiles.get_element_count() == 0) return;
    mesh_.donor_neighbors = runtime_.create_field<NeighborBlock>("donor_neighbors", mesh_.local_block_tiles);
    runtime_.launch_index<connect_structures>(mesh_.tile_count, mesh_.donor_neighbors[mesh_.local_block_tiles],
                                              mesh_.neighbors[mesh_.local_block_tiles],
                                              mesh_.structure_sides[mesh_.structure_tiles]);
  }

  reprise::Runtime& runtime_;
  PlanService& service_;
  PlanHeader header_;
  std::vector<std::uint32_t> patch_counts_;
  std::vector<TileLayout> layouts_;
  std::vector<reprise::Subset> halos_;
  std::vector<std::size_t> thin_halo_sizes_;
  MeshFields mesh_;
};

}  // namespace

MeshFields distribute_mesh(reprise::Runtime& runtime, PlanService& service) {
  return Distributor(runtime, service).distribute_mesh();
}

}  // namespace coastal::mesh
