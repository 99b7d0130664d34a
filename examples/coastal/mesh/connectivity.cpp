#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <compare>
#include <numeric>
#include <optional>
#include <utility>

#include "common/record_reader.hpp"
#include "mesh/conformity.hpp"
#include "mesh/triangles.hpp"

namespace coastal::mesh {
namespace {

/// A triangle whose height is below this fraction of its longest side is degenerate. Rounding, and the
/// curvature of a parallel, give collinear nodes a small height.
constexpr double minimum_aspect_ratio = 1e-4;

/// The sides of all triangles, grouped by edge. A hash table would take four times the memory.
class SideIndex {
 public:
  /// Ordered so that the sides of one edge are adjacent, first by direction and then by triangle.
  struct Entry {
    std::uint32_t higher_node = 0;
    bool is_ascending = false;
    std::uint32_t side = 0;  ///< `3 * triangle + corner`.

    auto operator<=>(const Entry&) const = default;
    [[nodiscard]] Neighbor get_owner() const { return {side / 3, side % 3}; }
  };

  explicit SideIndex(const TriangleMesh& mesh)
      : corners_(mesh.corners), offsets_(mesh.vertices.size() + 1), sides_(3 * corners_.size()) {
    const auto get_lower_node = [this](std::uint32_t side) { return std::min(get_start(side), get_end(side)); };
    for (std::uint32_t side = 0; side < sides_.size(); ++side) ++offsets_[get_lower_node(side)];
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    for (std::uint32_t side = 0; side < sides_.size(); ++side) sides_[--offsets_[get_lower_node(side)]] = side;
  }

  /// Returns the sides whose lower node is `node`, in order. They stay valid until the next call.
  std::span<const Entry> sort_sides(std::uint32_t node) {
    const std::span<std::uint32_t> sides = get_sides(node);
    entries_.clear();
    for (const std::uint32_t side : sides) entries_.push_back(create_entry(side));
    std::ranges::sort(entries_);
    std::ranges::transform(entries_, sides.begin(), &Entry::side);
    return entries_;
  }

  /// Finds a side between two nodes, in either direction. Requires sort_sides() of the lower one.
  std::optional<Neighbor> find_side(std::uint32_t first, std::uint32_t second) {
    const std::span<std::uint32_t> sides = get_sides(std::min(first, second));
    const auto get_higher_node = [this](std::uint32_t side) { return create_entry(side).higher_node; };
    const auto found = std::ranges::lower_bound(sides, std::max(first, second), {}, get_higher_node);
    if (found == sides.end() || get_higher_node(*found) != std::max(first, second)) return std::nullopt;
    return create_entry(*found).get_owner();
  }

 private:
  [[nodiscard]] std::uint32_t get_start(std::uint32_t side) const { return corners_[side / 3][side % 3]; }
  [[nodiscard]] std::uint32_t get_end(std::uint32_t side) const { return corners_[side / 3][(side + 1) % 3]; }
  [[nodiscard]] Entry create_entry(std::uint32_t side) const {
    return {std::max(get_start(side), get_end(side)), get_start(side) < get_end(side), side};
  }
  std::span<std::uint32_t> get_sides(std::uint32_t node) {
    return std::span(sides_).subspan(offsets_[node], offsets_[node + 1] - offsets_[node]);
  }

  std::span<const NodeTriple> corners_;
  std::vector<std::uint32_t> offsets_;  ///< Of each node's first entry in `sides_`.
  std::vector<std::uint32_t> sides_;    ///< Ordered by lower node.
  std::vector<Entry> entries_;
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
      join_sides();  // An overlap on an earlier line is reported first.
      throw;
    }
    SideIndex sides = join_sides();
    if (source_.is_from_file) check_conformity(mesh_, surface_, line_numbers_, source_);
    for (const SourceSegment& segment : source_.open_segments) mark_open_segment(sides, segment);
    std::erase_if(source_.structure_segments, [](const SourceSegment& segment) { return segment.nodes.empty(); });
    std::stable_partition(
        source_.structure_segments.begin(), source_.structure_segments.end(),
        [](const SourceStructureSegment& segment) { return segment.structures[0].kind == StructureKind::river; });
    for (const SourceStructureSegment& segment : source_.structure_segments) mark_structure_segment(sides, segment);
    for (const SourceSegment& segment : source_.wall_segments) check_wall_segment(sides, segment);
    for (const SourceSegment& segment : source_.open_segments) close_open_segment(sides, segment.nodes);
    std::ranges::sort(mesh_.structures, {}, &SourceStructure::side);
    mesh_.warnings = std::move(source_.warnings);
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
      throw InputError(source_.name, line_number,
                       "the element has zero area, or nearly so; merge its coincident nodes, or remove it and split "
                       "its neighbour at the middle node");
    }
    if (area < 0) std::swap(nodes[1], nodes[2]);
    mesh_.corners.push_back(nodes);
    line_numbers_.push_back(line_number);
  }

  SideIndex join_sides() {
    SideIndex sides(mesh_);
    mesh_.neighbors.resize(mesh_.corners.size());
    constexpr std::pair no_overlap{UINT32_MAX, UINT32_MAX};
    std::pair first_overlap = no_overlap;  // The later side and the earlier one.
    for (std::uint32_t node = 0; node < mesh_.vertices.size(); ++node) {
      const std::span<const SideIndex::Entry> entries = sides.sort_sides(node);
      for (std::size_t index = 1; index < entries.size(); ++index) {
        const SideIndex::Entry& previous = entries[index - 1];
        const SideIndex::Entry& entry = entries[index];
        if (entry.higher_node != previous.higher_node) continue;
        if (entry.is_ascending == previous.is_ascending)
          first_overlap = std::min(first_overlap, {entry.side, previous.side});
        get_neighbor(entry.get_owner()) = previous.get_owner();
        get_neighbor(previous.get_owner()) = entry.get_owner();
      }
    }
    if (first_overlap != no_overlap) {
      throw InputError(source_.name, line_numbers_[first_overlap.first / 3],
                       fmt::format("the element overlaps the element on line {}, with which it shares an edge; remove "
                                   "one of the elements, or correct their nodes",
                                   line_numbers_[first_overlap.second / 3]));
    }
    return sides;
  }

  Neighbor& get_neighbor(Neighbor owner) { return mesh_.neighbors[owner.triangle][owner.side]; }

  /// Returns the owner of the boundary edge between the nodes `index - 1` and `index` of `nodes`.
  Neighbor find_boundary_edge(SideIndex& sides, const SourceSegment& segment, std::span<const std::uint32_t> nodes,
                              std::size_t index, std::string_view description) {
    const std::optional<Neighbor> owner = sides.find_side(nodes[index - 1], nodes[index]);
    if (owner && (get_neighbor(*owner).is_boundary() || get_neighbor(*owner).is_structure)) return *owner;
    throw InputError(source_.name, segment.line_numbers[index],
                     fmt::format("no boundary edge joins this {} node to the previous one: {}", description,
                                 owner ? "their edge is interior" : "they share no edge, so a node may be missing"));
  }

  void require_edge(const SourceSegment& segment) const {
    const bool has_edge = std::ranges::adjacent_find(segment.nodes, std::not_equal_to()) != segment.nodes.end();
    if (!has_edge && !segment.nodes.empty())
      throw InputError(source_.name, segment.line_numbers[0],
                       "the segment has no edge; it needs at least 2 different nodes");
  }

  void mark_open_segment(SideIndex& sides, const SourceSegment& segment) {
    const std::vector<std::uint32_t>& nodes = segment.nodes;
    require_edge(segment);
    for (std::size_t index = 1; index < nodes.size(); ++index) {
      if (nodes[index - 1] == nodes[index]) continue;
      get_neighbor(find_boundary_edge(sides, segment, nodes, index, "open boundary")).triangle =
          Neighbor::open_boundary;
    }
  }

  /// A segment that surrounds the domain does not always repeat its first node.
  void close_open_segment(SideIndex& sides, const std::vector<std::uint32_t>& nodes) {
    if (nodes.size() <= 3 || wall_edges_.contains(std::minmax(nodes.back(), nodes.front()))) return;
    const std::optional<Neighbor> owner = sides.find_side(nodes.back(), nodes.front());
    if (owner && get_neighbor(*owner).is_boundary() && !get_neighbor(*owner).is_structure)
      get_neighbor(*owner).triangle = Neighbor::open_boundary;
  }

  void check_wall_segment(SideIndex& sides, const SourceSegment& segment) {
    for (std::size_t index = 1; index < segment.nodes.size(); ++index) {
      wall_edges_.emplace(std::minmax(segment.nodes[index - 1], segment.nodes[index]));
      const std::optional<Neighbor> owner = sides.find_side(segment.nodes[index - 1], segment.nodes[index]);
      if (owner && !get_neighbor(*owner).is_boundary() && !get_neighbor(*owner).is_structure)
        source_.add_warning(segment.line_numbers[index],
                            "a land boundary follows an interior edge, which stays open to the flow");
    }
  }

  void mark_structure_edge(Neighbor owner, std::size_t line_number) {
    Neighbor& neighbor = get_neighbor(owner);
    if (neighbor.is_structure || neighbor.triangle != Neighbor::wall) {
      throw InputError(source_.name, line_number,
                       fmt::format("the edge from the previous node is also part of {}",
                                   neighbor.is_structure ? "another river or weir" : "an open boundary"));
    }
    neighbor.is_structure = 1;
  }

  /// Adds the edge before the node `index`, with the mean of the values at its nodes. The two edges of an internal weir
  /// become neighbours.
  void add_structure_edge(SideIndex& sides, const SourceStructureSegment& segment, std::size_t index) {
    Structure structure = segment.structures[index];
    const std::size_t line_number = segment.line_numbers[index];
    const std::vector<std::uint32_t>& partner_nodes = structure.has_partner() ? segment.partner_nodes : segment.nodes;
    const Edge front_edge = std::minmax(segment.nodes[index - 1], segment.nodes[index]);
    const Edge back_edge = std::minmax(partner_nodes[index - 1], partner_nodes[index]);
    const bool has_front = front_edge.first != front_edge.second;
    const bool has_back = back_edge.first != back_edge.second;
    if (has_front != has_back) source_.add_warning(line_number, "an edge of a weir faces a single node, and is a wall");
    if (!has_front || !has_back) return;
    if (structure.kind == StructureKind::river) {
      river_edges_.insert(front_edge);
    } else if (river_edges_.contains(front_edge) || river_edges_.contains(back_edge)) {
      return source_.add_warning(line_number, "a river enters through an edge of a weir, so that edge has no overflow");
    }
    for (const auto member :
         {&Structure::crest, &Structure::subcritical_coefficient, &Structure::supercritical_coefficient}) {
      structure.*member = std::midpoint(structure.*member, segment.structures[index - 1].*member);
    }
    const auto compute_length = [&](Edge edge) {
      return surface_.compute_distance(mesh_.vertices[edge.first], mesh_.vertices[edge.second]);
    };
    structure.width = static_cast<float>((compute_length(front_edge) + compute_length(back_edge)) / 2);
    const Neighbor front = find_boundary_edge(sides, segment, segment.nodes, index, "river or weir");
    const Neighbor back = find_boundary_edge(sides, segment, partner_nodes, index, "river or weir");
    for (const auto& [owner, partner] : {std::pair(front, back), std::pair(back, front)}) {
      mark_structure_edge(owner, line_number);
      structure.index = structure.has_partner() ? partner.side : mesh_.structure_counts.river_count;
      mesh_.structures.push_back({3U * owner.triangle + owner.side, structure});
      if (!structure.has_partner()) break;
      get_neighbor(owner) = {partner.triangle, partner.side, 1};
    }
  }

  /// Rivers come first.
  void mark_structure_segment(SideIndex& sides, const SourceStructureSegment& segment) {
    const std::size_t first_structure = mesh_.structures.size();
    for (std::size_t index = 1; index < segment.nodes.size(); ++index) add_structure_edge(sides, segment, index);
    const std::span added = std::span(mesh_.structures).subspan(first_structure);
    StructureCounts& counts = mesh_.structure_counts;
    require_edge(segment);
    if (segment.structures[0].kind != StructureKind::river) {
      ++counts.weir_count;
      return;
    }
    double total_width = 0;
    for (const SourceStructure& side : added) total_width += side.structure.width;
    ++counts.river_count;
    counts.minimum_river_width = std::min(counts.minimum_river_width, total_width);
    for (SourceStructure& side : added) side.structure.width = static_cast<float>(side.structure.width / total_width);
  }

  SourceMesh source_;  ///< Its nodes and elements are freed as soon as they are converted.
  const Surface& surface_;
  TriangleMesh mesh_;
  std::vector<std::size_t> line_numbers_;
  absl::flat_hash_set<Edge> wall_edges_, river_edges_;
};

}  // namespace

TriangleMesh connect_triangles(SourceMesh source, const Surface& surface) {
  return Connector(std::move(source), surface).connect_elements();
}

}  // namespace coastal::mesh
