#include "mesh/tile_geometry.hpp"

#include <algorithm>
#include <utility>
#include <vector>

namespace coastal::mesh {
namespace {

using reprise::Write;

/// Converts the sides of triangles to local indices and shapes.
class SideWriter {
 public:
  SideWriter(const Surface& surface, std::uint32_t first_cell, std::uint32_t cell_count, std::span<const Triangle> halo,
             std::span<OpenSide> open_sides)
      : surface_(surface), first_cell_(first_cell), cell_count_(cell_count), open_sides_(open_sides) {
    for (const Triangle& cell : halo) sorted_halo_.emplace_back(cell.index, sorted_halo_.size());
    std::ranges::sort(sorted_halo_);
  }

  void write_halo_ordinals(std::span<std::uint32_t> ordinals) const {
    for (std::uint32_t ordinal = 0; ordinal < ordinals.size(); ++ordinal)
      ordinals[sorted_halo_[ordinal].second] = ordinal;
  }

  /// `entry` is the position of `triangle` in `neighbors` and `shapes`.
  void write_sides(const Triangle& triangle, std::size_t entry, std::span<NeighborBlock> neighbors,
                   std::span<ShapeBlock> shapes) {
    const std::uint32_t cell = find_local_index(triangle.index);
    ShapeBlock& block = shapes[entry / block_size];
    for (std::size_t side = 0; side < 3; ++side) {
      const SideShape shape = surface_.compute_side_shape(triangle.corners[side], triangle.corners[(side + 1) % 3]);
      block.normal_x[side][entry % block_size] = shape.normal_x;
      block.normal_y[side][entry % block_size] = shape.normal_y;
      block.length[side][entry % block_size] = shape.length;
      const std::uint32_t neighbor = triangle.neighbors[side].triangle;
      if (neighbor == Neighbor::open_boundary) {
        get_side(neighbors, entry, side) = cell_count_ + sorted_halo_.size() + open_side_count_;
        open_sides_[open_side_count_++] = {cell, shape};
      } else {
        get_side(neighbors, entry, side) = neighbor == Neighbor::wall ? cell : find_local_index(neighbor);
      }
    }
  }

 private:
  [[nodiscard]] std::uint32_t find_local_index(std::uint32_t cell) const {
    if (cell - first_cell_ < cell_count_) return cell - first_cell_;
    return cell_count_ + std::ranges::lower_bound(sorted_halo_, std::pair(cell, 0U))->second;
  }

  const Surface& surface_;
  std::uint32_t first_cell_;
  std::uint32_t cell_count_;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> sorted_halo_;  ///< Indices in the mesh and in the halo.
  std::span<OpenSide> open_sides_;
  std::uint32_t open_side_count_ = 0;
};

}  // namespace

std::uint64_t build_tile(Write<LayerOffsets> layer_offsets, Write<Cell> cells, Write<float> sizes,
                         Write<Location> nodes, Write<NeighborBlock> neighbors, Write<ShapeBlock> shapes,
                         Write<Cell> halo_cells, Write<std::uint32_t> halo_ordinals,
                         Write<NeighborBlock> halo_neighbors, Write<ShapeBlock> halo_shapes, Write<OpenSide> open_sides,
                         std::span<const Triangle> triangles, const TilePlan& plan, const PlanHeader& header) {
  if (cells.empty()) return 0;
  const Surface& surface = header.surface;
  const Subdivision subdivision(header.level);
  const std::span<const Triangle> halo = triangles.subspan(plan.patch_count);
  SideWriter writer(surface, triangles.front().index * subdivision.get_child_count(), cells.size(), halo, open_sides);
  std::size_t cell = 0;
  auto node = nodes.begin();
  for (const Triangle& patch : triangles.first(plan.patch_count)) {
    for (const Vertex& vertex : subdivision.create_nodes(patch.corners)) *node++ = surface.compute_location(vertex);
    for (std::uint32_t child = 0; child < subdivision.get_child_count(); ++child, ++cell) {
      const Triangle triangle = subdivision.create_child(patch, child);
      cells[cell] = surface.compute_cell(triangle.corners);
      sizes[cell] = static_cast<float>(cells[cell].area / surface.compute_perimeter(triangle.corners));
      writer.write_sides(triangle, cell, neighbors, shapes);
    }
  }
  layer_offsets[0] = plan.layer_offsets;
  writer.write_halo_ordinals(halo_ordinals);
  for (std::size_t index = 0; index < halo.size(); ++index) {
    halo_cells[index] = surface.compute_cell(halo[index].corners);
    if (index < plan.layer_offsets[halo_depth - 1]) writer.write_sides(halo[index], index, halo_neighbors, halo_shapes);
  }
  return cells.size();
}

}  // namespace coastal::mesh
