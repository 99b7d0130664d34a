#include "mesh/mesh_plan.hpp"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "common/record_reader.hpp"
#include "mesh/probes.hpp"

namespace coastal::mesh {
namespace {

constexpr std::size_t minimum_default_tile_count = 16;
constexpr std::size_t maximum_default_tile_size = 8192;
/// The halo of a smaller tile costs several times as much as the tile.
constexpr std::size_t minimum_default_tile_size = 32;

std::size_t select_tile_count(std::size_t requested_count, std::size_t cell_count) {
  if (requested_count > cell_count) {
    throw InputError(fmt::format("tile count {} exceeds the triangle count {}", requested_count, cell_count));
  }
  if (requested_count != 0) return requested_count;
  const std::size_t tile_count = std::bit_ceil(1 + (cell_count - 1) / maximum_default_tile_size);
  return std::min(std::max(tile_count, minimum_default_tile_count), 1 + (cell_count - 1) / minimum_default_tile_size);
}

DepthRange find_depth_range(const TriangleMesh& mesh) {
  DepthRange depths{-std::numeric_limits<double>::infinity()};
  for (std::uint32_t index = 0; index < mesh.get_triangle_count(); ++index) {
    for (const std::uint32_t node : mesh.corners[index]) {
      const double depth = mesh.vertices[node].depth;
      depths.maximum = std::max(depths.maximum, depth);
      for (const Neighbor neighbor : mesh.neighbors[index]) {
        if (neighbor.triangle != Neighbor::open_boundary) continue;
        depths.open_boundary_maximum = std::max(depths.open_boundary_maximum, depth);
      }
    }
  }
  return depths;
}

}  // namespace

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

MeshPlan::MeshPlan(SourceMesh source, const Options& options) : surface_(source) {
  const Bounds bounds = compute_bounds(source);
  TriangleMesh triangles = connect_triangles(std::move(source), surface_);
  depths_ = find_depth_range(triangles);
  const std::size_t cell_count = count_refined_triangles(triangles.get_triangle_count(), options.refinement_level);
  tiling_ =
      create_tiling(std::move(triangles), options.refinement_level, select_tile_count(options.tile_count, cell_count));
  find_probes(bounds, options.stations);
  for (std::size_t tile = 0; tile < tiling_.get_tile_count(); ++tile) plan_tile(tile);
}

void MeshPlan::find_probes(const Bounds& bounds, const std::vector<Location>& stations) {
  const ProbeFinder finder(tiling_, surface_);
  transect_ = finder.find_transect(bounds);
  for (const Location& station : stations) {
    const std::optional<Probe> probe = finder.find_probe(surface_.create_vertex({station}));
    if (!probe) throw InputError(fmt::format("station ({}, {}) is outside the mesh", station.x, station.y));
    stations_.push_back(*probe);
  }
  if (stations.empty()) {
    for (std::size_t third = 0; third < 3; ++third) stations_.push_back(transect_[third * transect_.size() / 3]);
  }
}

/// Takes time in proportion to the patches and the halo, not to the cells.
void MeshPlan::plan_tile(std::size_t tile) {
  const Subdivision subdivision(tiling_.remaining_level);
  const std::uint32_t begin = tiling_.offsets[tile];
  const std::uint32_t end = tiling_.offsets[tile + 1];
  const auto get_patch = [this](std::uint32_t cell) { return cell >> (2 * tiling_.remaining_level); };
  const auto is_in_tile = [=](std::uint32_t patch) { return patch >= begin && patch < end; };
  TilePlan plan{end - begin};
  std::vector<std::uint32_t> halo;
  absl::flat_hash_set<std::uint32_t> visited_cells;
  const auto visit_neighbor = [&](Neighbor neighbor) {
    const std::uint32_t cell = neighbor.triangle;
    if (cell == Neighbor::open_boundary) ++plan.open_side_count;
    if (!neighbor.is_boundary() && !is_in_tile(get_patch(cell)) && visited_cells.insert(cell).second)
      halo.push_back(cell);
  };
  for (std::uint32_t patch = begin; patch < end; ++patch) {
    for (const Neighbor neighbor : tiling_.patches.neighbors[patch]) {
      if (is_in_tile(neighbor.triangle)) continue;
      for (std::uint32_t interval = 0; interval < subdivision.get_interval_count(); ++interval) {
        visit_neighbor(subdivision.get_side_neighbor(neighbor, interval));
      }
    }
  }
  for (std::size_t layer = 0; layer < halo_depth; ++layer) {
    std::sort(halo.begin() + plan.layer_offsets[layer], halo.end());
    plan.layer_offsets[layer + 1] = static_cast<std::uint32_t>(halo.size());
    if (layer + 1 == halo_depth) break;
    for (std::uint32_t index = plan.layer_offsets[layer]; index < plan.layer_offsets[layer + 1]; ++index) {
      const Neighbors& parent = tiling_.patches.neighbors[get_patch(halo[index])];
      for (const Neighbor neighbor : subdivision.find_child_neighbors(parent, halo[index])) visit_neighbor(neighbor);
    }
  }
  tile_plans_.push_back(plan);
  halo_offsets_.push_back(halo_cells_.size());
  halo_cells_.insert(halo_cells_.end(), halo.begin(), halo.end());
}

std::vector<Triangle> MeshPlan::pack_tile(std::size_t tile) const {
  const Subdivision subdivision(tiling_.remaining_level);
  const auto halo = std::span(halo_cells_).subspan(halo_offsets_[tile], tile_plans_[tile].layer_offsets.back());
  std::vector<Triangle> triangles;
  triangles.reserve(tile_plans_[tile].patch_count + halo.size());
  for (std::uint32_t patch = tiling_.offsets[tile]; patch < tiling_.offsets[tile + 1]; ++patch) {
    triangles.push_back(tiling_.patches.get_triangle(patch));
  }
  for (const std::uint32_t cell : halo) {
    const Triangle patch = tiling_.patches.get_triangle(cell / subdivision.get_child_count());
    triangles.push_back(subdivision.create_child(patch, cell % subdivision.get_child_count()));
  }
  return triangles;
}

}  // namespace coastal::mesh
