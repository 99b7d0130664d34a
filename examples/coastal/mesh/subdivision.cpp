#include <cmath>

#include "mesh/triangles.hpp"

namespace coastal::mesh {

std::uint32_t Subdivision::get_side_child(std::uint32_t side, std::uint32_t interval) const {
  const std::uint32_t reversed = interval_count_ - 1 - interval;
  if (side == 0) return get_upright_child(interval, 0);
  return side == 1 ? get_upright_child(reversed, interval) : get_upright_child(0, reversed);
}

Neighbor Subdivision::get_side_neighbor(Neighbor neighbor, std::uint32_t interval) const {
  if (neighbor.is_boundary()) return neighbor;
  return {neighbor.triangle * get_child_count() + get_side_child(neighbor.side, interval_count_ - 1 - interval),
          neighbor.side};
}

Subdivision::Position Subdivision::find_position(std::uint32_t child) const {
  // The last `k` rows hold `k * k` children.
  const auto row = interval_count_ - 1 - static_cast<std::uint32_t>(std::sqrt(get_child_count() - 1 - child));
  const std::uint32_t offset = child - get_upright_child(0, row);
  return {offset / 2, row, offset % 2 == 1};
}

Vertex Subdivision::create_node(const Corners& corners, std::uint32_t column, std::uint32_t row) const {
  const double step = 1.0 / interval_count_;
  return interpolate_vertex(corners, 1 - (column + row) * step, column * step, row * step);
}

std::vector<Vertex> Subdivision::create_nodes(const Corners& corners) const {
  std::vector<Vertex> nodes;
  nodes.reserve(get_node_count());
  for (std::uint32_t row = 0; row <= interval_count_; ++row) {
    for (std::uint32_t column = 0; column + row <= interval_count_; ++column) {
      nodes.push_back(create_node(corners, column, row));
    }
  }
  return nodes;
}

std::vector<NodeTriple> Subdivision::create_corner_indices() const {
  std::vector<NodeTriple> indices;
  std::uint32_t node = 0;
  for (std::uint32_t column_count = interval_count_; column_count > 0; --column_count, ++node) {
    for (std::uint32_t column = 0; column < column_count; ++column, ++node) {
      const std::uint32_t above = node + column_count + 1;
      indices.push_back({node, node + 1, above});
      if (column + 1 < column_count) indices.push_back({node + 1, above + 1, above});
    }
  }
  return indices;
}

Neighbors Subdivision::find_child_neighbors(const Neighbors& parent, std::uint32_t index) const {
  if (interval_count_ == 1) return parent;
  const std::uint32_t child = index & (get_child_count() - 1);
  const std::uint32_t first = index - child;
  const auto [column, row, is_inverted] = find_position(child);
  if (is_inverted) return {{{index + 1, 2}, {first + get_upright_child(column, row + 1), 0}, {index - 1, 1}}};
  const std::uint32_t last = interval_count_ - 1;
  return {row == 0 ? get_side_neighbor(parent[0], column) : Neighbor{first + get_upright_child(column, row - 1) + 1, 1},
          column + row == last ? get_side_neighbor(parent[1], row) : Neighbor{index + 1, 2},
          column == 0 ? get_side_neighbor(parent[2], last - row) : Neighbor{index - 1, 0}};
}

Triangle Subdivision::create_child(const Triangle& parent, std::uint32_t child) const {
  if (interval_count_ == 1) return parent;
  const auto [column, row, is_inverted] = find_position(child);
  const std::uint32_t shift = is_inverted ? 1 : 0;
  const std::uint32_t index = parent.index * get_child_count() + child;
  return {{create_node(parent.corners, column + shift, row), create_node(parent.corners, column + 1, row + shift),
           create_node(parent.corners, column, row + 1)},
          find_child_neighbors(parent.neighbors, index),
          index};
}

TriangleMesh Subdivision::refine_mesh(const TriangleMesh& mesh) const {
  const std::vector<NodeTriple> corner_indices = create_corner_indices();
  TriangleMesh refined;
  for (std::uint32_t parent = 0; parent < mesh.get_triangle_count(); ++parent) {
    const auto first_node = static_cast<std::uint32_t>(refined.vertices.size());
    for (const Vertex& node : create_nodes(mesh.get_triangle(parent).corners)) refined.vertices.push_back(node);
    for (const auto& [first, second, third] : corner_indices) {
      refined.neighbors.push_back(find_child_neighbors(mesh.neighbors[parent], refined.get_triangle_count()));
      refined.corners.push_back({first_node + first, first_node + second, first_node + third});
    }
  }
  return refined;
}

}  // namespace coastal::mesh
