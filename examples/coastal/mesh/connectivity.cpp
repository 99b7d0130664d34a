#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/record_reader.hpp"
#include "mesh/triangles.hpp"

namespace coastal::mesh {
namespace {

/// A triangle whose height is below this fraction of its longest side is degenerate.
constexpr double minimum_aspect_ratio = 1e-9;

using NodeTriple = std::array<std::uint32_t, 3>;

class Connector {
 public:
  Connector(const SourceMesh& source, const Surface& surface) : source_(source), surface_(surface) {
    vertices_.reserve(source.nodes.size());
    for (const SourceNode& node : source.nodes) vertices_.push_back(surface.create_vertex(node));
    triangles_.reserve(source.elements.size());
    sides_.reserve(3 * source.elements.size());
  }

  std::vector<Triangle> connect_elements() && {
    for (const SourceElement& element : source_.elements) {
      const auto [first, second, third, fourth] = element.nodes;
      if (element.node_count == 3) {
        add_triangle({first, second, third}, element.line_number);
      } else {
        add_quadrilateral(element);
      }
    }
    for (const SourceSegment& segment : source_.open_segments) mark_open_segment(segment);
    return std::move(triangles_);
  }

 private:
  [[nodiscard]] Corners get_corners(const NodeTriple& nodes) const {
    return {vertices_[nodes[0]], vertices_[nodes[1]], vertices_[nodes[2]]};
  }

  /// Splits along the shorter of the diagonals that lie inside the element.
  void add_quadrilateral(const SourceElement& element) {
    std::array<std::uint32_t, 4> nodes = element.nodes;
    const auto rotate_nodes = [&] { std::rotate(nodes.begin(), nodes.begin() + 1, nodes.end()); };
    const auto is_diagonal_inside = [&] {
      const double first_area = surface_.compute_area(get_corners({nodes[0], nodes[1], nodes[2]}));
      return first_area * surface_.compute_area(get_corners({nodes[0], nodes[2], nodes[3]})) > 0;
    };
    if (surface_.compute_distance(vertices_[nodes[0]], vertices_[nodes[2]]) >
        surface_.compute_distance(vertices_[nodes[1]], vertices_[nodes[3]])) {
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
    const Corners corners = get_corners(nodes);
    const double area = surface_.compute_area(corners);
    const double side_length =
        std::max(surface_.compute_distance(corners[0], corners[1]), surface_.compute_distance(corners[0], corners[2]));
    if (2 * std::abs(area) <= minimum_aspect_ratio * side_length * side_length) {
      throw InputError(source_.name, line_number, "the element has zero area");
    }
    if (area < 0) std::swap(nodes[1], nodes[2]);
    const auto index = static_cast<std::uint32_t>(triangles_.size());
    triangles_.push_back({get_corners(nodes), {}});
    line_numbers_.push_back(line_number);
    for (std::uint32_t side = 0; side < 3; ++side) add_side(nodes[side], nodes[(side + 1) % 3], {index, side});
  }

  void add_side(std::uint32_t start, std::uint32_t end, Neighbor owner) {
    if (const auto [previous, is_new] = sides_.try_emplace({start, end}, owner); !is_new) {
      throw InputError(source_.name, line_numbers_[owner.triangle],
                       fmt::format("the element overlaps the element on line {}, with which it shares an edge",
                                   line_numbers_[previous->second.triangle]));
    }
    if (const auto opposite = sides_.find({end, start}); opposite != sides_.end()) {
      get_neighbor(owner) = opposite->second;
      get_neighbor(opposite->second) = owner;
    }
  }

  Neighbor& get_neighbor(Neighbor owner) { return triangles_[owner.triangle].neighbors[owner.side]; }

  /// Returns false if no boundary edge joins the nodes.
  bool mark_open_edge(std::uint32_t start, std::uint32_t end) {
    auto side = sides_.find({start, end});
    if (side == sides_.end()) side = sides_.find({end, start});
    if (side == sides_.end() || !get_neighbor(side->second).is_boundary()) return false;
    get_neighbor(side->second).triangle = Neighbor::open_boundary;
    return true;
  }

  void mark_open_segment(const SourceSegment& segment) {
    const std::vector<std::uint32_t>& nodes = segment.nodes;
    for (std::size_t index = 1; index < nodes.size(); ++index) {
      if (nodes[index - 1] != nodes[index] && !mark_open_edge(nodes[index - 1], nodes[index])) {
        throw InputError(source_.name, segment.line_numbers[index],
                         "no boundary edge joins this open boundary node to the previous one");
      }
    }
    // A segment that surrounds the domain does not always repeat its first node.
    if (nodes.size() > 3) mark_open_edge(nodes.back(), nodes.front());
  }

  const SourceMesh& source_;
  const Surface& surface_;
  std::vector<Vertex> vertices_;
  std::vector<Triangle> triangles_;
  std::vector<std::size_t> line_numbers_;
  absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, Neighbor> sides_;  ///< By start and end node.
};

}  // namespace

std::vector<Triangle> connect_triangles(const SourceMesh& source, const Surface& surface) {
  return Connector(source, surface).connect_elements();
}

}  // namespace coastal::mesh
