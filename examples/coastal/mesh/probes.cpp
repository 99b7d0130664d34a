#include "mesh/probes.hpp"

#include <algorithm>

namespace coastal::mesh {
namespace {

constexpr int transect_point_count = 32;
/// A spherical cap contains the triangles between its points only up to a hemisphere. With this factor, any larger cap
/// becomes the whole sphere.
constexpr double radius_margin = 1.5;

}  // namespace

ProbeFinder::ProbeFinder(const Tiling& tiling, const Surface& surface)
    : tiling_(tiling), surface_(surface), balls_(tiling.get_tile_count()) {
  const TriangleMesh& patches = tiling.patches;
  for (std::size_t tile = 0; tile < balls_.size(); ++tile) {
    Ball& ball = balls_[tile];
    for (std::uint32_t patch = tiling.offsets[tile]; patch < tiling.offsets[tile + 1]; ++patch) {
      if (patch == tiling.offsets[tile]) ball.centre = patches.vertices[patches.corners[patch][0]];
      for (const std::uint32_t node : patches.corners[patch]) {
        ball.radius =
            std::max(ball.radius, radius_margin * surface.compute_distance(ball.centre, patches.vertices[node]));
      }
    }
  }
}

bool ProbeFinder::contains_point(const Corners& corners, const Vertex& point) const {
  const auto& [first, second, third] = corners;
  const double tolerance = -1e-6 * surface_.compute_area(corners);
  return surface_.compute_area({first, second, point}) >= tolerance &&
         surface_.compute_area({second, third, point}) >= tolerance &&
         surface_.compute_area({third, first, point}) >= tolerance;
}

std::optional<Probe> ProbeFinder::search_patch(std::uint32_t patch, const Vertex& point) const {
  const Corners patch_corners = tiling_.patches.get_corners(tiling_.patches.corners[patch]);
  if (!contains_point(patch_corners, point)) return std::nullopt;
  const Subdivision subdivision(tiling_.remaining_level);
  for (std::uint32_t child = 0; child < subdivision.get_child_count(); ++child) {
    const Corners corners = subdivision.compute_child_corners(patch_corners, child);
    if (!contains_point(corners, point)) continue;
    return Probe{patch * subdivision.get_child_count() + child, surface_.compute_location(compute_centroid(corners))};
  }
  return std::nullopt;
}

std::optional<Probe> ProbeFinder::find_probe(const Vertex& point) const {
  for (std::size_t tile = 0; tile < balls_.size(); ++tile) {
    if (surface_.compute_distance(balls_[tile].centre, point) > balls_[tile].radius) continue;
    for (std::uint32_t index = tiling_.offsets[tile]; index < tiling_.offsets[tile + 1]; ++index) {
      if (const std::optional<Probe> probe = search_patch(index, point)) return probe;
    }
  }
  return std::nullopt;
}

std::vector<Probe> ProbeFinder::find_transect(const Bounds& bounds) const {
  std::vector<Probe> probes;
  for (int index = 0; index < transect_point_count; ++index) {
    const double fraction = (index + 0.5) / transect_point_count;
    const Location location{bounds.minimum.x + fraction * (bounds.maximum.x - bounds.minimum.x),
                            bounds.minimum.y + fraction * (bounds.maximum.y - bounds.minimum.y)};
    if (const std::optional<Probe> probe = find_probe(surface_.create_vertex({location}))) probes.push_back(*probe);
  }
  if (probes.empty()) {
    const Corners patch = tiling_.patches.get_corners(tiling_.patches.corners[0]);
    const Corners corners = Subdivision(tiling_.remaining_level).compute_child_corners(patch, 0);
    probes.push_back({0, surface_.compute_location(compute_centroid(corners))});
  }
  return probes;
}

}  // namespace coastal::mesh
