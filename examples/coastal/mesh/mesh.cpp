#include "mesh/mesh.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <utility>

#include "common/record_reader.hpp"
#include "mesh/tile_geometry.hpp"

namespace coastal::mesh {
namespace {

constexpr std::size_t minimum_default_tile_count = 16;
constexpr std::size_t maximum_default_tile_size = 8192;
constexpr int transect_point_count = 32;

std::size_t count_refined_triangles(std::size_t triangle_count, std::uint32_t refinement_level) {
  std::size_t refined_count = triangle_count;
  for (std::uint32_t level = 0; level < refinement_level && refined_count <= maximum_triangle_count; ++level) {
    refined_count *= 4;
  }
  if (refined_count > maximum_triangle_count) {
    throw InputError(fmt::format("{} refinements of {} triangles exceed the limit of {} triangles", refinement_level,
                                 triangle_count, maximum_triangle_count));
  }
  return refined_count;
}

std::size_t select_tile_count(std::size_t requested_count, std::size_t cell_count) {
  if (requested_count > cell_count) {
    throw InputError(fmt::format("tile count {} exceeds the triangle count {}", requested_count, cell_count));
  }
  if (requested_count != 0) return requested_count;
  const std::size_t tile_count = std::bit_ceil(1 + (cell_count - 1) / maximum_default_tile_size);
  return std::min(std::max(tile_count, minimum_default_tile_count), cell_count);
}

std::optional<std::size_t> find_triangle(std::span<const Triangle> triangles, const Surface& surface,
                                         const Vertex& point) {
  const auto found = std::ranges::find_if(triangles, [&](const Triangle& triangle) {
    const auto& [first, second, third] = triangle.corners;
    const double tolerance = -1e-6 * surface.compute_area(triangle.corners);
    return surface.compute_area({first, second, point}) >= tolerance &&
           surface.compute_area({second, third, point}) >= tolerance &&
           surface.compute_area({third, first, point}) >= tolerance;
  });
  if (found == triangles.end()) return std::nullopt;
  return found - triangles.begin();
}

std::optional<Probe> find_probe(const Tiling& tiling, const Surface& surface, const Vertex& point) {
  const std::optional<std::size_t> patch = find_triangle(tiling.patches, surface, point);
  if (!patch) return std::nullopt;
  const std::vector<Triangle> cells =
      Subdivision(tiling.remaining_level).create_children(std::span(tiling.patches).subspan(*patch, 1), *patch);
  const std::optional<std::size_t> cell = find_triangle(cells, surface, point);
  if (!cell) return std::nullopt;
  return Probe{*patch * cells.size() + *cell, surface.compute_location(compute_centroid(cells[*cell].corners))};
}

/// Never empty: if the diagonal misses the mesh, the transect is one cell.
std::vector<Probe> find_transect(const Tiling& tiling, const Surface& surface, const Bounds& bounds) {
  std::vector<Probe> probes;
  const auto add_probe = [&](const Vertex& point) {
    if (const std::optional<Probe> probe = find_probe(tiling, surface, point)) probes.push_back(*probe);
  };
  for (int index = 0; index < transect_point_count; ++index) {
    const double fraction = (index + 0.5) / transect_point_count;
    add_probe(surface.create_vertex({{bounds.minimum.x + fraction * (bounds.maximum.x - bounds.minimum.x),
                                      bounds.minimum.y + fraction * (bounds.maximum.y - bounds.minimum.y)}}));
  }
  if (probes.empty()) add_probe(compute_centroid(tiling.patches.front().corners));
  return probes;
}

void classify_tile(reprise::Read<Cell> cells, reprise::Read<Flow> flow, reprise::Write<std::uint32_t> is_wet) {
  std::size_t cell = 0;
  while (cell < cells.size() && get_depth(flow[cell], cells[cell]) <= dry_depth) ++cell;
  is_wet[0] = cell < cells.size() ? 1 : 0;
}

}  // namespace

Mesh create_mesh(reprise::Runtime& runtime, const SourceMesh& source, const Options& options) {
  const Surface surface(source);
  std::vector<Triangle> triangles = connect_triangles(source, surface);
  const std::size_t cell_count = count_refined_triangles(triangles.size(), options.refinement_level);
  const Tiling tiling =
      create_tiling(std::move(triangles), options.refinement_level, select_tile_count(options.tile_count, cell_count));

  Mesh mesh;
  mesh.transect = find_transect(tiling, surface, compute_bounds(source));
  for (const Location& station : options.stations) {
    const std::optional<Probe> probe = find_probe(tiling, surface, surface.create_vertex({station}));
    if (!probe) throw InputError(fmt::format("station ({}, {}) is outside the mesh", station.x, station.y));
    mesh.stations.push_back(*probe);
  }
  if (options.stations.empty()) {
    for (std::size_t third = 0; third < 3; ++third) {
      mesh.stations.push_back(mesh.transect[third * mesh.transect.size() / 3]);
    }
  }
  mesh.fields = create_mesh_fields(runtime, tiling, surface);
  return mesh;
}

void update_wet_tiles(reprise::Runtime& runtime, const MeshFields& mesh, reprise::Field<Flow> flow) {
  runtime.launch_index<classify_tile>(mesh.tile_count, mesh.cells[mesh.cell_tiles], flow[mesh.cell_tiles],
                                      mesh.is_tile_wet[mesh.tile_elements]);
}

Summary check_mesh(SourceMesh source, std::uint32_t refinement_level) {
  if (source.coordinates == Coordinates::automatic) source.coordinates = Surface::guess_coordinates(source);
  const std::vector<Triangle> triangles = connect_triangles(source, Surface(source));
  const std::size_t triangle_count = count_refined_triangles(triangles.size(), refinement_level);
  std::size_t boundary_count = 0;
  for (const Triangle& triangle : triangles) {
    boundary_count += std::ranges::count_if(triangle.neighbors, &Neighbor::is_boundary);
  }
  // Refinement preserves nodes - edges + triangles, and 2 * edges = 3 * triangles + boundary edges.
  const std::size_t added_node_count =
      (triangle_count - triangles.size() + (boundary_count << refinement_level) - boundary_count) / 2;
  return {source.nodes.size() + added_node_count, triangle_count, compute_bounds(source).maximum_depth};
}

}  // namespace coastal::mesh
