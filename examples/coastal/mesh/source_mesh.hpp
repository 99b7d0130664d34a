// An unrefined mesh, as a file or a generator gives it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/fields.hpp"

namespace coastal::mesh {

/// Limits the triangles after refinement, and the nodes and elements of a file.
inline constexpr std::size_t maximum_triangle_count = std::size_t{1} << 28;

enum class Coordinates { automatic, cartesian, geographic };

struct SourceNode {
  Location location;
  double depth = 0;  ///< Positive downwards.
};

struct SourceElement {
  std::array<std::uint32_t, 4> nodes{};  ///< Indices into SourceMesh::nodes, in either orientation.
  std::size_t node_count : 8 = 3;
  std::size_t line_number : 56 = 0;
};

using Edge = std::pair<std::uint32_t, std::uint32_t>;  ///< The lower node and the higher one.

struct SourceSegment {
  std::vector<std::uint32_t> nodes;
  std::vector<std::size_t> line_numbers;
};

struct SourceStructureSegment : SourceSegment {
  std::vector<std::uint32_t> partner_nodes;  ///< Behind an internal weir.
  std::vector<Structure> structures;         ///< The values at each node, without `index` and `width`.
};

struct SourceMesh {
  std::string name;
  Coordinates coordinates = Coordinates::automatic;
  std::vector<SourceNode> nodes;
  std::vector<SourceElement> elements;
  std::vector<SourceSegment> open_segments;  ///< A boundary edge of no segment is a wall.
  std::vector<SourceStructureSegment> structure_segments;
  std::vector<SourceSegment> wall_segments;
  std::vector<Edge> land_edges;           ///< Of land boundaries of any type, on both sides of a weir.
  bool is_from_file = false;              ///< A generated mesh conforms by construction.
  std::string unsupported_segment_error;  ///< About the first segment that can be simulated only as a wall.
  bool has_adcirc_types = false;          ///< A land boundary has a type that SCHISM lacks.
  std::vector<std::string> warnings;

  /// Keeps the first warning for each `cause`.
  void add_warning(std::size_t line_number, const std::string& cause);
};

/// Parses an ADCIRC fort.14 or SCHISM hgrid.gr3 file. Throws InputError with the line number and the cause.
SourceMesh parse_mesh(std::string_view text, const std::string& name);
SourceMesh read_mesh(const std::string& path);

/// A 32 km square of 8,192 triangles: a shelf, a barrier island with two inlets, and a lagoon with tidal flats.
SourceMesh generate_lagoon();

/// An 8 km square of 8,192 triangles: a strip of sea, two estuaries, and a low floodplain that covers most of it.
SourceMesh generate_floodplain();

/// Triangulates `nodes`, a grid in rows of `column_count` nodes. The first row is the open boundary.
SourceMesh triangulate_grid(std::vector<SourceNode> nodes, std::uint32_t column_count);

}  // namespace coastal::mesh
