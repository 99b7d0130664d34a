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

Summary summarize_refinement(const TriangleMesh& mesh, std::uint32_t refinement_level, double maximum_depth) {
  const std::size_t triangle_count = count_refined_triangles(mesh.get_triangle_count(), refinement_level);
  std::size_t boundary_count = 0;
  for (const Neighbors& neighbors : mesh.neighbors) {
    boundary_count += std::ranges::count_if(
        neighbors, [](Neighbor neighbor) { return neighbor.is_boundary() || neighbor.is_structure; });
  }
  // Refinement preserves nodes - edges + triangles, and 2 * edges = 3 * triangles + boundary edges.
  const std::size_t added_node_count =
      (triangle_count - mesh.get_triangle_count() + (boundary_count << refinement_level) - boundary_count) / 2;
  return {mesh.vertices.size() + added_node_count, triangle_count, maximum_depth};
}

}  // namespace

MeshPlan::MeshPlan(SourceMesh source, const Options& options) {
  header_.surface = Surface(source);
  const Bounds bounds = compute_bounds(source);
  TriangleMesh triangles = connect_triangles(std::move(source), header_.surface);
  summary_ = summarize_refinement(triangles, options.refinement_level, bounds.maximum_depth);
  warnings_ = std::exchange(triangles.warnings, {});
  header_.depths = find_depth_range(triangles);
  header_.structure_counts = triangles.structure_counts;
  structures_ = std::exchange(triangles.structures, {});
  for (SourceStructure& side : structures_) side.structure.width /= static_cast<float>(1U << options.refinement_level);
  tiling_ = create_tiling(std::move(triangles), options.refinement_level,
                          select_tile_count(options.tile_count, summary_.triangle_count));
  header_.level = tiling_.remaining_level;
  header_.patch_level = options.refinement_level - header_.level;
  find_probes(bounds, options.stations);
}

void MeshPlan::find_probes(const Bounds& bounds, const std::vector<Location>& stations) {
  const ProbeFinder finder(tiling_, header_.surface);
  transect_ = finder.find_transect(bounds);
  for (const Location& station : stations) {
    const std::optional<Probe> probe = finder.find_probe(header_.surface.create_vertex({station}));
    if (!probe) throw InputError(fmt::format("station ({}, {}) is outside the mesh", station.x, station.y));
    stations_.push_back(*probe);
  }
  if (stations.empty()) {
    for (std::size_t third = 0; third < 3; ++third) stations_.push_back(transect_[third * transect_.size() / 3]);
  }
}

std::vector<std::uint32_t> MeshPlan::count_patches() const {
  std::vector<std::uint32_t> counts(tiling_.get_tile_count());
  for (std::size_t tile = 0; tile < counts.size(); ++tile)
    counts[tile] = tiling_.offsets[tile + 1] - tiling_.offsets[tile];
  return counts;
}

std::vector<Patch> MeshPlan::list_patches(std::size_t tile) const {
  const std::vector<std::uint32_t>& offsets = tiling_.offsets;
  std::vector<Patch> patches;
  const auto add_patch = [&](std::uint32_t index, std::uint32_t owner) {
    patches.push_back({index, tiling_.patch_ids[index], owner, tiling_.patches.neighbors[index]});
  };
  for (std::uint32_t index = offsets[tile]; index < offsets[tile + 1]; ++index) add_patch(index, tile);
  absl::flat_hash_set<std::uint32_t> visited;
  for (std::size_t layer = 0, ordinal = 0; layer < halo_depth; ++layer) {
    for (const std::size_t end = patches.size(); ordinal < end; ++ordinal) {
      for (const Neighbor neighbor : tiling_.patches.neighbors[patches[ordinal].index]) {
        const std::uint32_t index = neighbor.triangle;
        if (neighbor.is_boundary() || (index >= offsets[tile] && index < offsets[tile + 1])) continue;
        if (visited.insert(index).second)
          add_patch(index, std::ranges::upper_bound(offsets, index) - offsets.begin() - 1);
      }
    }
  }
  return patches;
}

std::vector<PatchGeometry> MeshPlan::list_geometry(std::size_t tile) const {
  const std::vector<Patch> patches = list_patches(tile);
  std::vector<PatchGeometry> geometry;
  geometry.reserve(patches.size());
  for (const Patch& patch : patches) {
    geometry.push_back({patch, tiling_.patches.get_corners(tiling_.patches.corners[patch.index])});
  }
  return geometry;
}

std::vector<SourceStructure> MeshPlan::list_structures(std::size_t tile) const {
  std::vector<SourceStructure> structures;
  for (const Patch& patch : list_patches(tile)) {
    const std::uint32_t triangle = Subdivision(header_.patch_level).get_parent(patch.id);
    for (std::uint32_t side = 0; side < 3; ++side) {
      if (!patch.neighbors[side].is_structure) continue;
      structures.push_back(*std::ranges::lower_bound(structures_, 3 * triangle + side, {}, &SourceStructure::side));
    }
  }
  std::ranges::sort(structures, {}, &SourceStructure::side);
  return structures;
}

}  // namespace coastal::mesh
