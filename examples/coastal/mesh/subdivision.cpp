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

std::vector<Vertex> Subdivision::create_nodes(const Corners& corners) const {
  const double step = 1.0 / interval_count_;
  std::vector<Vertex> nodes;
  nodes.reserve(get_node_count());
  for (std::uint32_t row = 0; row <= interval_count_; ++row) {
    for (std::uint32_t column = 0; column + row <= interval_count_; ++column) {
      nodes.push_back(interpolate_vertex(corners, 1 - (column + row) * step, column * step, row * step));
    }
  }
  return nodes;
}

std::vector<std::array<std::uint32_t, 3>> Subdivision::create_corner_indices() const {
  std::vector<std::array<std::uint32_t, 3>> indices;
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

void Subdivision::connect_children(const Triangle& parent, std::uint32_t first_index,
                                   std::span<Triangle> children) const {
  for (std::uint32_t row = 0; row < interval_count_; ++row) {
    for (std::uint32_t column = 0; column + row + 1 < interval_count_; ++column) {
      const std::uint32_t inverted = get_upright_child(column, row) + 1;
      const std::array<std::uint32_t, 3> uprights{inverted + 1, get_upright_child(column, row + 1), inverted - 1};
      for (std::uint32_t side = 0; side < 3; ++side) {
        const std::uint32_t upright_side = (side + 2) % 3;
        children[inverted].neighbors[side] = {first_index + uprights[side], upright_side};
        children[uprights[side]].neighbors[upright_side] = {first_index + inverted, side};
      }
    }
  }
  for (std::uint32_t side = 0; side < 3; ++side) {
    for (std::uint32_t interval = 0; interval < interval_count_; ++interval) {
      children[get_side_child(side, interval)].neighbors[side] = get_side_neighbor(parent.neighbors[side], interval);
    }
  }
}

std::vector<Triangle> Subdivision::create_children(std::span<const Triangle> parents, std::size_t first_index) const {
  const auto corner_indices = create_corner_indices();
  std::vector<Triangle> children;
  children.reserve(parents.size() * get_child_count());
  for (const Triangle& parent : parents) {
    const auto first_child_index = static_cast<std::uint32_t>(first_index * get_child_count() + children.size());
    const std::vector<Vertex> nodes = create_nodes(parent.corners);
    for (const auto& [first, second, third] : corner_indices) {
      children.push_back({{nodes[first], nodes[second], nodes[third]}, {}});
    }
    connect_children(parent, first_child_index, std::span(children).last(get_child_count()));
  }
  return children;
}

}  // namespace coastal::mesh
