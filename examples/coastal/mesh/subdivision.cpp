#include <map>
#include <utility>

#include "mesh/triangles.hpp"

namespace coastal::mesh {
namespace {

/// Quarters 0 to 2 lie at the corners of those numbers. Side `i` of every quarter is parallel to the parent's side `i`.
constexpr std::uint32_t central_quarter = 3;

std::uint32_t get_next(std::uint32_t corner) { return corner == 2 ? 0 : corner + 1; }
std::uint32_t get_previous(std::uint32_t corner) { return corner == 0 ? 2 : corner - 1; }

Vertex compute_midpoint(const Vertex& first, const Vertex& second) {
  return {(first.x + second.x) / 2, (first.y + second.y) / 2, (first.z + second.z) / 2,
          (first.depth + second.depth) / 2};
}

Corners split_corners(const Corners& parent, std::uint32_t quarter) {
  Corners corners;
  for (std::uint32_t corner = 0; corner < 3; ++corner) {
    corners[corner] = quarter == central_quarter
                          ? compute_midpoint(parent[get_next(corner)], parent[get_previous(corner)])
                          : compute_midpoint(parent[quarter], parent[corner]);
  }
  return corners;
}

Neighbors split_neighbors(const Neighbors& parent, std::uint32_t index) {
  const std::uint32_t quarter = index % 4;
  const std::uint32_t first = index - quarter;
  if (quarter == central_quarter) return {{{first + 2, 0}, {first, 1}, {first + 1, 2}}};
  Neighbors neighbors = parent;
  neighbors[get_next(quarter)] = {first + central_quarter, get_next(quarter)};
  // The triangle across a side runs along it in the opposite direction.
  Neighbor& first_half = neighbors[quarter];
  Neighbor& second_half = neighbors[get_previous(quarter)];
  if (!first_half.is_boundary()) first_half.triangle = 4 * first_half.triangle + get_next(first_half.side);
  if (!second_half.is_boundary()) second_half.triangle = 4 * second_half.triangle + second_half.side;
  return neighbors;
}

}  // namespace

Neighbors Subdivision::find_child_neighbors(Neighbors neighbors, std::uint32_t index) const {
  for (std::uint32_t level = level_; level-- > 0;) neighbors = split_neighbors(neighbors, index >> (2 * level));
  return neighbors;
}

Corners Subdivision::compute_child_corners(Corners corners, std::uint32_t index) const {
  for (std::uint32_t level = level_; level-- > 0;) corners = split_corners(corners, (index >> (2 * level)) % 4);
  return corners;
}

Subdivision::Lattice Subdivision::create_lattice() const {
  Lattice lattice;
  std::map<std::pair<double, double>, std::uint32_t> nodes;
  for (std::uint32_t child = 0; child < get_child_count(); ++child) {
    const Corners corners = compute_child_corners({{{0, 0}, {1, 0}, {0, 1}}}, child);
    NodeTriple& indices = lattice.corner_indices.emplace_back();
    for (std::uint32_t corner = 0; corner < 3; ++corner) {
      const auto [entry, is_new] = nodes.try_emplace({corners[corner].x, corners[corner].y}, nodes.size());
      if (is_new) lattice.first_uses.push_back(3 * child + corner);
      indices[corner] = entry->second;
    }
  }
  return lattice;
}

TriangleMesh Subdivision::refine_mesh(const TriangleMesh& mesh) const {
  const Lattice lattice = create_lattice();
  TriangleMesh refined;
  for (std::uint32_t parent = 0; parent < mesh.get_triangle_count(); ++parent) {
    const auto first_node = static_cast<std::uint32_t>(refined.vertices.size());
    const Corners corners = mesh.get_corners(mesh.corners[parent]);
    for (const std::uint32_t use : lattice.first_uses) {
      refined.vertices.push_back(compute_child_corners(corners, use / 3)[use % 3]);
    }
    for (const auto& [first, second, third] : lattice.corner_indices) {
      refined.neighbors.push_back(find_child_neighbors(mesh.neighbors[parent], refined.get_triangle_count()));
      refined.corners.push_back({first_node + first, first_node + second, first_node + third});
    }
  }
  return refined;
}

}  // namespace coastal::mesh
