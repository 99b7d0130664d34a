// All triangles are counter-clockwise, and the two sides of an interior edge have opposite directions. The number of
// triangles that cover a point therefore changes only at boundary edges, and each overlap or seam borders on one.
#include "mesh/conformity.hpp"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/geometry/algorithms/disjoint.hpp>
#include <boost/geometry/geometries/box.hpp>
#include <boost/geometry/geometries/point.hpp>
#include <boost/geometry/index/rtree.hpp>
#include <boost/geometry/strategies/strategies.hpp>
#include <optional>

#include "common/record_reader.hpp"

namespace coastal::mesh {
namespace {

using Point = boost::geometry::model::point<double, 3, boost::geometry::cs::cartesian>;
using Box = boost::geometry::model::box<Point>;
using IndexedBox = std::pair<Box, std::size_t>;
using Segment = std::array<Vertex, 2>;

/// Of a gap relative to the length of an edge, and of an overlap relative to the height of its triangle.
constexpr double relative_tolerance = 0.01;
/// In metres. It covers degrees with 5 decimals, or in single precision.
constexpr double rounding_tolerance = 1;

struct BoundaryEdge {
  std::uint32_t triangle = 0;
  std::uint32_t start_node = 0;
  std::uint32_t end_node = 0;
  Segment inner_segment;  ///< Parallel to the edge, just inside `triangle`.
  Segment outer_segment;  ///< Parallel to the middle half of the edge, just outside the mesh.
};

BoundaryEdge create_boundary_edge(const TriangleMesh& mesh, const Surface& surface, std::uint32_t triangle,
                                  std::size_t side) {
  NodeTriple nodes = mesh.corners[triangle];
  std::rotate(nodes.begin(), nodes.begin() + static_cast<std::ptrdiff_t>(side), nodes.end());
  const Corners corners = mesh.get_corners(nodes);
  const double length = surface.compute_distance(corners[0], corners[1]);
  // A node that was interpolated in longitude and latitude is off the great circle of the edge.
  const double gap = std::min(relative_tolerance, rounding_tolerance / length + length / earth_radius);
  const Corners frame{corners[0], corners[1], surface.compute_right_normal(corners[0], corners[1])};
  constexpr double margin = relative_tolerance;
  return {triangle,
          nodes[0],
          nodes[1],
          {interpolate_vertex(corners, 1 - 2 * margin, margin, margin),
           interpolate_vertex(corners, margin, 1 - 2 * margin, margin)},
          {interpolate_vertex(frame, 0.75, 0.25, gap), interpolate_vertex(frame, 0.25, 0.75, gap)}};
}

Box compute_box(std::span<const Vertex> vertices, const Surface& surface) {
  Vertex lower = vertices[0];
  Vertex upper = vertices[0];
  for (const Vertex& vertex : vertices) {
    lower = {std::min(lower.x, vertex.x), std::min(lower.y, vertex.y), std::min(lower.z, vertex.z)};
    upper = {std::max(upper.x, vertex.x), std::max(upper.y, vertex.y), std::max(upper.z, vertex.z)};
  }
  // The unit sphere rises above a chord by less than the square of its length.
  const double extent = upper.x - lower.x + upper.y - lower.y + upper.z - lower.z;
  const double padding = surface.is_geographic() ? extent * extent : 0;
  return {{lower.x - padding, lower.y - padding, lower.z - padding},
          {upper.x + padding, upper.y + padding, upper.z + padding}};
}

/// Tests for a separating line. Contact counts as an intersection.
bool intersects_triangle(const Segment& segment, const Corners& corners, const Surface& surface) {
  const auto are_on_right = [&](const Vertex& start, const Vertex& end, std::span<const Vertex> vertices) {
    return std::ranges::all_of(vertices, [&](const Vertex& vertex) {
      return surface.compute_area({start, end, vertex}) < 0;
    });
  };
  for (std::size_t side = 0; side < 3; ++side) {
    if (are_on_right(corners[side], corners[(side + 1) % 3], segment)) return false;
  }
  return !are_on_right(segment[0], segment[1], corners) && !are_on_right(segment[1], segment[0], corners);
}

std::string format_edge(const BoundaryEdge& edge, const TriangleMesh& mesh, const Surface& surface) {
  const Location start = surface.compute_location(mesh.vertices[edge.start_node]);
  const Location end = surface.compute_location(mesh.vertices[edge.end_node]);
  return fmt::format("its edge between the nodes at ({:.10g}, {:.10g}) and ({:.10g}, {:.10g})", start.x, start.y, end.x,
                     end.y);
}

}  // namespace

void check_conformity(const TriangleMesh& mesh, const Surface& surface, std::span<const std::size_t> line_numbers,
                      const SourceMesh& source) {
  std::vector<BoundaryEdge> edges;
  std::vector<IndexedBox> boxes;
  for (std::uint32_t triangle = 0; triangle < mesh.get_triangle_count(); ++triangle) {
    for (std::size_t side = 0; side < 3; ++side) {
      if (!mesh.neighbors[triangle][side].is_boundary()) continue;
      const BoundaryEdge& edge = edges.emplace_back(create_boundary_edge(mesh, surface, triangle, side));
      const std::array ends{edge.inner_segment[0], edge.inner_segment[1], edge.outer_segment[0], edge.outer_segment[1]};
      boxes.emplace_back(compute_box(ends, surface), boxes.size());
    }
  }
  const boost::geometry::index::rtree<IndexedBox, boost::geometry::index::linear<8>> tree(boxes);
  const absl::flat_hash_set<Edge> land_edges(source.land_edges.begin(), source.land_edges.end());
  std::optional<InputError> seam_error;  // An overlap takes precedence, since merging nodes does not remove it.
  std::vector<IndexedBox> candidates;
  for (std::uint32_t triangle = 0; triangle < mesh.get_triangle_count(); ++triangle) {
    const Corners corners = mesh.get_corners(mesh.corners[triangle]);
    candidates.clear();
    tree.query(boost::geometry::index::intersects(compute_box(corners, surface)), std::back_inserter(candidates));
    std::ranges::sort(candidates, {}, &IndexedBox::second);
    for (const auto& [box, index] : candidates) {
      const BoundaryEdge& edge = edges[index];
      if (edge.triangle == triangle) continue;
      const std::size_t line_number = line_numbers[edge.triangle];
      if (intersects_triangle(edge.inner_segment, corners, surface)) {
        throw InputError(source.name, line_number,
                         fmt::format("the element overlaps the element on line {} at {}; remove one of the elements, "
                                     "or correct their nodes",
                                     line_numbers[triangle], format_edge(edge, mesh, surface)));
      }
      if (seam_error || !intersects_triangle(edge.outer_segment, corners, surface)) continue;
      if (land_edges.contains(std::minmax(edge.start_node, edge.end_node))) continue;
      seam_error.emplace(
          source.name, line_number,
          fmt::format("the element touches the element on line {} along {}, but does not share that edge; merge "
                      "duplicate nodes, split the element at a hanging node, or list both sides of a barrier as land "
                      "boundaries",
                      line_numbers[triangle], format_edge(edge, mesh, surface)));
    }
  }
  if (seam_error) throw InputError(*seam_error);
}

}  // namespace coastal::mesh
