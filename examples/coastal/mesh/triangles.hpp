// Connected triangles and their uniform refinement.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "mesh/source_mesh.hpp"
#include "mesh/surface.hpp"

namespace coastal::mesh {

/// What lies across a side: side `side` of triangle `triangle`, or a boundary.
struct Neighbor {
  static constexpr std::uint32_t wall = (1U << 30) - 1;
  static constexpr std::uint32_t open_boundary = wall - 1;

  std::uint32_t triangle : 30 = wall;
  std::uint32_t side : 2 = 0;

  [[nodiscard]] bool is_boundary() const { return triangle >= open_boundary; }
};
using Neighbors = std::array<Neighbor, 3>;
using NodeTriple = std::array<std::uint32_t, 3>;

/// Corners are counter-clockwise. Side `i` runs from corner `i` to the next.
struct Triangle {
  Corners corners;
  Neighbors neighbors;
  std::uint32_t index = 0;
};

/// Triangles that share their vertices.
struct TriangleMesh {
  std::vector<Vertex> vertices;
  std::vector<NodeTriple> corners;
  std::vector<Neighbors> neighbors;

  [[nodiscard]] std::uint32_t get_triangle_count() const { return static_cast<std::uint32_t>(corners.size()); }
  [[nodiscard]] Corners get_corners(const NodeTriple& nodes) const {
    return {vertices[nodes[0]], vertices[nodes[1]], vertices[nodes[2]]};
  }
  [[nodiscard]] Triangle get_triangle(std::uint32_t index) const {
    return {get_corners(corners[index]), neighbors[index], index};
  }
};

/// Splits quadrilaterals, orients the triangles and finds their neighbours. Throws InputError with the line number of
/// a degenerate or overlapping element, or of an open boundary node that does not follow the boundary.
TriangleMesh connect_triangles(SourceMesh source, const Surface& surface);

/// Divides each side of a triangle into `2^level` intervals. Child `c` of triangle `t` has the index
/// `t * get_child_count() + c`, so any triangle can be refined without knowledge of the others.
class Subdivision {
 public:
  explicit Subdivision(std::uint32_t level) : interval_count_(1U << level) {}

  [[nodiscard]] std::uint32_t get_interval_count() const { return interval_count_; }
  [[nodiscard]] std::uint32_t get_child_count() const { return interval_count_ * interval_count_; }
  [[nodiscard]] std::uint32_t get_node_count() const { return (interval_count_ + 1) * (interval_count_ + 2) / 2; }
  /// What lies across interval `interval` of a side whose neighbour is `neighbor`.
  [[nodiscard]] Neighbor get_side_neighbor(Neighbor neighbor, std::uint32_t interval) const;

  [[nodiscard]] std::vector<Vertex> create_nodes(const Corners& corners) const;
  /// For each child, the indices of its corners in create_nodes().
  [[nodiscard]] std::vector<NodeTriple> create_corner_indices() const;
  /// `index` is that of a child of the triangle whose neighbours are `parent`.
  [[nodiscard]] Neighbors find_child_neighbors(const Neighbors& parent, std::uint32_t index) const;
  /// `child` is less than get_child_count().
  [[nodiscard]] Triangle create_child(const Triangle& parent, std::uint32_t child) const;
  [[nodiscard]] TriangleMesh refine_mesh(const TriangleMesh& mesh) const;

 private:
  struct Position {
    std::uint32_t column = 0;
    std::uint32_t row = 0;
    bool is_inverted = false;
  };

  /// The child that has the parent's orientation. The next index is the inverted child beside it.
  [[nodiscard]] std::uint32_t get_upright_child(std::uint32_t column, std::uint32_t row) const {
    return row * (2 * interval_count_ - row) + 2 * column;
  }
  /// The child whose side `side` is interval `interval` of the parent's side `side`.
  [[nodiscard]] std::uint32_t get_side_child(std::uint32_t side, std::uint32_t interval) const;
  [[nodiscard]] Position find_position(std::uint32_t child) const;
  [[nodiscard]] Vertex create_node(const Corners& corners, std::uint32_t column, std::uint32_t row) const;

  std::uint32_t interval_count_;
};

}  // namespace coastal::mesh
