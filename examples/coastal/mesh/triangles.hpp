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
  static constexpr std::uint32_t wall = UINT32_MAX;
  static constexpr std::uint32_t open_boundary = UINT32_MAX - 1;

  std::uint32_t triangle = wall;
  std::uint32_t side = 0;

  [[nodiscard]] bool is_boundary() const { return triangle >= open_boundary; }
};

/// Corners are counter-clockwise. Side `i` runs from corner `i` to the next.
struct Triangle {
  Corners corners;
  std::array<Neighbor, 3> neighbors;
};

/// Splits quadrilaterals, orients the triangles and finds their neighbours. Throws InputError with the line number of
/// a degenerate or overlapping element, or of an open boundary node that does not follow the boundary.
std::vector<Triangle> connect_triangles(const SourceMesh& source, const Surface& surface);

/// Divides each side of a triangle into `2^level` intervals. Child `c` of triangle `t` has the index
/// `t * get_child_count() + c`, so any triangle can be refined without knowledge of the others.
class Subdivision {
 public:
  explicit Subdivision(std::uint32_t level) : interval_count_(1U << level) {}

  [[nodiscard]] std::uint32_t get_interval_count() const { return interval_count_; }
  [[nodiscard]] std::uint32_t get_child_count() const { return interval_count_ * interval_count_; }
  [[nodiscard]] std::uint32_t get_node_count() const { return (interval_count_ + 1) * (interval_count_ + 2) / 2; }
  /// The child whose side `side` is interval `interval` of the parent's side `side`.
  [[nodiscard]] std::uint32_t get_side_child(std::uint32_t side, std::uint32_t interval) const;
  /// What lies across interval `interval` of a side whose neighbour is `neighbor`.
  [[nodiscard]] Neighbor get_side_neighbor(Neighbor neighbor, std::uint32_t interval) const;

  [[nodiscard]] std::vector<Vertex> create_nodes(const Corners& corners) const;
  /// For each child, the indices of its corners in create_nodes().
  [[nodiscard]] std::vector<std::array<std::uint32_t, 3>> create_corner_indices() const;
  /// The children of `parents`, whose first member has the index `first_index`.
  [[nodiscard]] std::vector<Triangle> create_children(std::span<const Triangle> parents, std::size_t first_index) const;

 private:
  /// The child that has the parent's orientation. The next index is the inverted child beside it.
  [[nodiscard]] std::uint32_t get_upright_child(std::uint32_t column, std::uint32_t row) const {
    return row * (2 * interval_count_ - row) + 2 * column;
  }
  void connect_children(const Triangle& parent, std::uint32_t first_index, std::span<Triangle> children) const;

  std::uint32_t interval_count_;
};

}  // namespace coastal::mesh
