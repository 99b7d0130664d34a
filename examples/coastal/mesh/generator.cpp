#include <algorithm>
#include <numeric>
#include <utility>

#include "mesh/source_mesh.hpp"

namespace coastal::mesh {
namespace {

// The generator uses no libm function, so every node computes the same bits whatever its C library.

/// Rises smoothly from 0 at `begin` to 1 at `end`.
double compute_smoothstep(double begin, double end, double value) {
  const double fraction = std::clamp((value - begin) / (end - begin), 0.0, 1.0);
  return fraction * fraction * (3 - 2 * fraction);
}

/// 1 at `offset` 0, falling smoothly to 0 at `radius` on both sides.
double compute_bump(double offset, double radius) { return compute_smoothstep(radius, 0, std::max(offset, -offset)); }

/// `x` and `y` are in kilometres.
double compute_lagoon_depth(double x, double y) {
  const double shore_distance = y - 13 - 0.012 * (x - 14) * (x - 14);
  const double shelf = 4 + 16 * compute_smoothstep(0, -13, shore_distance);
  const double inlets = compute_bump(x - 10, 1.5) + 0.8 * compute_bump(x - 23, 1.25);
  const double barrier = 9 * compute_bump(shore_distance, 2) * (1 - std::min(1.3 * inlets, 1.0));
  const double basin_radius_squared = (x - 16) * (x - 16) / 290 + (y - 17) * (y - 17) / 170;
  const double mainland =
      7 * compute_smoothstep(0, 2, shore_distance) * compute_smoothstep(0, 1.5, basin_radius_squared);
  const double island = 6 * compute_bump(x - 17, 3.5) * compute_bump(y - 20, 2.5);
  const double channel = 3 * compute_bump(x - 10 - 0.012 * (y - 14) * (y - 14), 1.5) * compute_bump(y - 19, 14);
  return shelf - barrier - mainland - island + channel;
}

double compute_floodplain_depth(double x, double y) {
  const double sea = 4.2 * compute_smoothstep(0.9 + 0.02 * (x - 4) * (x - 4), 0, y);
  const double land = 0.2 + 0.25 * y + 4 * compute_bump(x - 4, 1.2) * compute_bump(y - 4.5, 2);
  const double estuaries = compute_bump(x - 1.5 - 0.02 * y * y, 0.5) + compute_bump(x - 6 - 0.1 * y, 0.4);
  return std::max(sea, 4.2 * estuaries * compute_smoothstep(8, 2, y)) - land;
}

}  // namespace

SourceMesh triangulate_grid(std::vector<SourceNode> nodes, std::uint32_t column_count) {
  SourceMesh mesh;
  mesh.coordinates = Coordinates::cartesian;
  mesh.nodes = std::move(nodes);
  for (std::uint32_t node = 0; node + column_count < mesh.nodes.size(); ++node) {
    if ((node + 1) % column_count == 0) continue;
    mesh.elements.push_back({.nodes = {node, node + 1, node + column_count + 1, node + column_count}, .node_count = 4});
  }
  SourceSegment& segment = mesh.open_segments.emplace_back();
  segment.nodes.resize(column_count);
  segment.line_numbers.resize(column_count);
  std::iota(segment.nodes.begin(), segment.nodes.end(), 0);
  return mesh;
}

namespace {

SourceMesh generate_square(const char* name, double spacing_km, double (*compute_depth)(double x, double y)) {
  constexpr std::uint32_t interval_count = 64;
  std::vector<SourceNode> nodes;
  for (std::uint32_t row = 0; row <= interval_count; ++row) {
    for (std::uint32_t column = 0; column <= interval_count; ++column) {
      // Shifting alternate rows in opposite directions gives nearly equilateral triangles.
      const double shift = column % interval_count == 0 ? 0 : 0.5 * (row % 2) - 0.25;
      const double x = (column + shift) * spacing_km;
      const double y = row * spacing_km;
      nodes.push_back({{1000 * x, 1000 * y}, compute_depth(x, y)});
    }
  }
  SourceMesh mesh = triangulate_grid(std::move(nodes), interval_count + 1);
  mesh.name = name;
  return mesh;
}

}  // namespace

SourceMesh generate_lagoon() { return generate_square("built-in lagoon", 0.5, compute_lagoon_depth); }

SourceMesh generate_floodplain() { return generate_square("built-in floodplain", 0.125, compute_floodplain_depth); }

}  // namespace coastal::mesh
