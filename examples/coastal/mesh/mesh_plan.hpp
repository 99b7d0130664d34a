// The partitioned mesh, which exists on a few nodes during set-up.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "mesh/options.hpp"
#include "mesh/tiling.hpp"

namespace coastal::mesh {

/// Of the refined mesh.
struct Summary {
  std::size_t node_count = 0;
  std::size_t triangle_count = 0;
  double maximum_depth = 0;
};

struct PlanHeader {
  Surface surface;
  std::uint32_t patch_level = 0;  ///< Refinements from a triangle of the source to its patches.
  std::uint32_t level = 0;        ///< Refinements from a patch to its cells.
  DepthRange depths;
  StructureCounts structure_counts;
};

struct Patch {
  std::uint32_t index = 0;
  std::uint32_t id = 0;  ///< See MeshFields::patch_ids.
  std::uint32_t tile = 0;
  Neighbors neighbors;
};

struct PatchGeometry {
  Patch patch;
  Corners corners;
};

/// Its time and memory follow the patches, not the cells.
class MeshPlan {
 public:
  /// Throws InputError.
  MeshPlan(SourceMesh source, const Options& options);

  [[nodiscard]] const PlanHeader& get_header() const { return header_; }
  [[nodiscard]] const Summary& get_summary() const { return summary_; }
  [[nodiscard]] const std::vector<std::string>& get_warnings() const { return warnings_; }
  /// For each tile.
  [[nodiscard]] std::vector<std::uint32_t> count_patches() const;
  [[nodiscard]] const std::vector<Probe>& get_stations() const { return stations_; }
  [[nodiscard]] const std::vector<Probe>& get_transect() const { return transect_; }
  /// The patches of `tile`, and then all that may hold a cell of its halo.
  [[nodiscard]] std::vector<Patch> list_patches(std::size_t tile) const;
  /// The same patches with their corners.
  [[nodiscard]] std::vector<PatchGeometry> list_geometry(std::size_t tile) const;
  /// Those on the same patches, ordered by side, with the width of one cell's side.
  [[nodiscard]] std::vector<SourceStructure> list_structures(std::size_t tile) const;

 private:
  void find_probes(const Bounds& bounds, const std::vector<Location>& stations);

  PlanHeader header_;
  Summary summary_;
  std::vector<std::string> warnings_;
  Tiling tiling_;
  std::vector<SourceStructure> structures_;
  std::vector<Probe> stations_;
  std::vector<Probe> transect_;
};

}  // namespace coastal::mesh
