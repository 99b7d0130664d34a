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
  static constexpr std::uint32_t wall = (1U << 29) - 1;
  static constexpr std::uint32_t open_boundary = wall - 1;

  std::uint32_t triangle : 29 = wall;
  std::uint32_t side : 2 = 0;
  std::uint32_t is_structure : 1 = 0;  ///< A river or a weir. `triangle` is behind an internal weir, else `wall`.

  [[nodiscard]] bool is_boundary() const { return triangle >= open_boundary; }
};
using Neighbors = std::array<Neighbor, 3>;
using NodeTriple = std::array<std::uint32_t, 3>;

struct SourceStructure {
  std::uint32_t side = 0;  ///< `3 * triangle + side` in the unrefined mesh.
  Structure structure;
};

/// Triangles that share their vertices. Corners are counter-clockwise, and side `i` runs from corner `i` to the next.
struct TriangleMesh {
  std::vector<Vertex> vertices;
  std::vector<NodeTriple> corners;
  std::vector<Neighbors> neighbors;
  std::vector<SourceStructure> structures;  ///< Ordered by side. Only the unrefined mesh has them.
  StructureCounts structure_counts;
  std::vector<std::string> warnings;

  [[nodiscard]] std::uint32_t get_triangle_count() const { return static_cast<std::uint32_t>(corners.size()); }
  [[nodiscard]] Corners get_corners(const NodeTriple& nodes) const {
    return {vertices[nodes[0]], vertices[nodes[1]], vertices[nodes[2]]};
  }
};

/// Splits quadrilaterals, orients the triangles and finds their neighbours. Throws InputError with the line number of
/// a degenerate, overlapping or non-conforming element, or of an open boundary node that does not follow the boundary.
TriangleMesh connect_triangles(SourceMesh source, const Surface& surface);

/// Splits a triangle into four, `level` times. Child `c` of triangle `t` has the index `t * get_child_count() + c`.
/// Two subdivisions in a row give the indices, and the bits of the corners, that one of the summed levels does.
class Subdivision {
 public:
  /// The nodes of any one subdivided triangle.
  struct Lattice {
    std::vector<NodeTriple> corner_indices;  ///< The nodes of each child.
    std::vector<std::uint32_t> first_uses;   ///< For each node, `3 * child + corner`.
  };

  explicit Subdivision(std::uint32_t level) : level_(level) {}

  [[nodiscard]] std::uint32_t get_child_count() const { return 1U << (2 * level_); }
  [[nodiscard]] std::uint32_t get_parent(std::uint32_t index) const { return index >> (2 * level_); }

  /// Both take the values of the parent of the triangle `index`.
  [[nodiscard]] Neighbors find_child_neighbors(Neighbors neighbors, std::uint32_t index) const;
  [[nodiscard]] Corners compute_child_corners(Corners corners, std::uint32_t index) const;
  [[nodiscard]] Lattice create_lattice() const;
  [[nodiscard]] TriangleMesh refine_mesh(const TriangleMesh& mesh) const;

 private:
  std::uint32_t level_;
};

}  // namespace coastal::mesh
