#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>

#include "common/record_reader.hpp"
#include "mesh/triangles.hpp"

namespace coastal::mesh {
namespace {

/// A triangle whose height is below this fraction of its longest side is degenerate.
constexpr double minimum_aspect_ratio = 1e-9;

/// Finds the sides between two nodes. A hash table would take four times the memory. A side is `3 * triangle + corner`.
class SideIndex {
 public:
  explicit SideIndex(const TriangleMesh& mesh)
      : corners_(mesh.corners), offsets_(mesh.vertices.size() + 1), sides_(3 * corners_.size()) {
    for (std::uint32_t side = 0; side < sides_.size(); ++side) ++offsets_[get_start(side)];
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    for (std::uint32_t side = 0; side < sides_.size(); ++side) sides_[--offsets_[get_start(side)]] = side;
    for (std::size_t node = 0; node < mesh.vertices.size(); ++node) {
      std::ranges::sort(sides_.begin() + offsets_[node], sides_.begin() + offsets_[node + 1], {},
                        [this](std::uint32_t side) { return std::pair(get_end(side), side); });
    }
  }

  /// The first side that runs from node `start` to node `end`.
  [[nodiscard]] std::optional<Neighbor> find_side(std::uint32_t start, std::uint32_t end) const {
    const auto sides = std::span(sides_).subspan(offsets_[start], offsets_[start + 1] - offsets_[start]);
    const auto found = std::ranges::lower_bound(sides, end, {}, [this](std::uint32_t side) { return get_end(side); });
    if (found == sides.end() || get_end(*found) != end) return std::nullopt;
    return Neighbor{*found / 3, *found % 3};
  }

 private:
  [[nodiscard]] std::uint32_t get_start(std::uint32_t side) const { return corners_[side / 3][side % 3]; }
  [[nodiscard]] std::uint32_t get_end(std::uint32_t side) const { return corners_[side / 3][(side + 1) % 3]; }

  std::span<const NodeTriple> corners_;
  std::vector<std::uint32_t> offsets_;  ///< Of each node's first entry in `sides_`.
  std::vector<std::uint32_t> sides_;    ///< Ordered by start node and then by end node.
};

class Connector {
 public:
  Connector(SourceMesh source, const Surface& surface) : source_(std::move(source)), surface_(surface) {
    mesh_.vertices.reserve(source_.nodes.size());
    for (const SourceNode& node : std::exchange(source_.nodes, {}))
      mesh_.vertices.push_back(surface.create_vertex(node));
  }

  TriangleMesh connect_elements() && {
    try {
      add_elements();
    } catch (const InputError&) {
      join_sides(SideIndex(mesh_));  // An overlap on an earlier line is reported first.
      throw;
    }
    const SideIndex sides(mesh_);
    join_sides(sides);
    for (const SourceSegment& segment : source_.open_segments) mark_open_segment(sides, segment);
    return std::move(mesh_);
  }

 private:
  void add_elements() {
    std::size_t triangle_count = 0;
    for (const SourceElement& element : source_.elements) triangle_count += element.node_count - 2;
    mesh_.corners.reserve(triangle_count);
    line_numbers_.reserve(triangle_count);
    for (const SourceElement& element : std::exchange(source_.elements, {})) {
      const auto [first, second, third, fourth] = element.nodes;
      if (element.node_count == 3) {
        add_triangle({first, second, third}, element.line_number);
      } else {
        add_quadrilateral(element);
      }
    }
  }

  /// Splits along the shorter of the diagonals that lie inside the element.
  void add_quadrilateral(const SourceElement& element) {
    std::array<std::uint32_t, 4> nodes = element.nodes;
    const auto rotate_nodes = [&] { std::rotate(nodes.begin(), nodes.begin() + 1, nodes.end()); };
    const auto is_diagonal_inside = [&] {
      const double first_area = surface_.compute_area(mesh_.get_corners({nodes[0], nodes[1], nodes[2]}));
      return first_area * surface_.compute_area(mesh_.get_corners({nodes[0], nodes[2], nodes[3]})) > 0;
    };
    if (surface_.compute_distance(mesh_.vertices[nodes[0]], mesh_.vertices[nodes[2]]) >
        surface_.compute_distance(mesh_.vertices[nodes[1]], mesh_.vertices[nodes[3]])) {
      rotate_nodes();
    }
    if (!is_diagonal_inside()) rotate_nodes();
    if (!is_diagonal_inside()) {
      throw InputError(source_.name, element.line_number, "the quadrilateral is self-intersecting or has zero area");
    }
    add_triangle({nodes[0], nodes[1], nodes[2]}, element.line_number);
    add_triangle({nodes[0], nodes[2], nodes[3]}, element.line_number);
  }

  void add_triangle(NodeTriple nodes, std::size_t line_number) {
    const Corners corners = mesh_.get_corners(nodes);
    const double area = surface_.compute_area(corners);
    const double side_length =
        std::max(surface_.compute_distance(corners[0], corners[1]), surface_.compute_distance(corners[0], corners[2]));
    if (2 * std::abs(area) <= minimum_aspect_ratio * side_length * side_length) {
      throw InputError(source_.name, line_number, "the element has zero area");
    }
    if (area < 0) std::swap(nodes[1], nodes[2]);
    mesh_.corners.push_back(nodes);
    line_numbers_.push_back(line_number);
  }

  void join_sides(const SideIndex& sides) {
    mesh_.neighbors.resize(mesh_.corners.size());
    for (std::uint32_t triangle = 0; triangle < mesh_.corners.size(); ++triangle) {
      for (std::uint32_t side = 0; side < 3; ++side) {
        const std::uint32_t start = mesh_.corners[triangle][side];
        const std::uint32_t end = mesh_.corners[triangle][(side + 1) % 3];
        if (const std::uint32_t first = sides.find_side(start, end)->triangle; first != triangle) {
          throw InputError(source_.name, line_numbers_[triangle],
                           fmt::format("the element overlaps the element on line {}, with which it shares an edge",
                                       line_numbers_[first]));
        }
        mesh_.neighbors[triangle][side] = sides.find_side(end, start).value_or(Neighbor{});
      }
    }
  }

  /// Returns false if no boundary edge joins the nodes.
  bool mark_open_edge(const SideIndex& sides, std::uint32_t start, std::uint32_t end) {
    std::optional<Neighbor> owner = sides.find_side(start, end);
    if (!owner) owner = sides.find_side(end, start);
    if (!owner || !mesh_.neighbors[owner->triangle][owner->side].is_boundary()) return false;
    mesh_.neighbors[owner->triangle][owner->side].triangle = Neighbor::open_boundary;
    return true;
  }

  void mark_open_segment(const SideIndex& sides, const SourceSegment& segment) {
    const std::vector<std::uint32_t>& nodes = segment.nodes;
    for (std::size_t index = 1; index < nodes.size(); ++index) {
      if (nodes[index - 1] != nodes[index] && !mark_open_edge(sides, nodes[index - 1], nodes[index])) {
        throw InputError(source_.name, segment.line_numbers[index],
                         "no boundary edge joins this open boundary node to the previous one");
      }
    }
    // A segment that surrounds the domain does not always repeat its first node.
    if (nodes.size() > 3) mark_open_edge(sides, nodes.back(), nodes.front());
  }

  SourceMesh source_;  ///< Its nodes and elements are freed as soon as they are converted.
  const Surface& surface_;
  TriangleMesh mesh_;
  std::vector<std::size_t> line_numbers_;
};

}  // namespace

TriangleMesh connect_triangles(SourceMesh source, const Surface& surface) {
  return Connector(std::move(source), surface).connect_elements();
}

}  // namespace coastal::mesh
