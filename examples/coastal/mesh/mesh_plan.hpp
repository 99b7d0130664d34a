// The partitioned mesh, which exists on one node during set-up.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "mesh/options.hpp"
#include "mesh/tiling.hpp"

namespace coastal::mesh {

/// Throws InputError above `maximum_triangle_count`.
std::size_t count_refined_triangles(std::size_t triangle_count, std::uint32_t refinement_level);

struct PlanHeader {
  Surface surface;
  std::uint64_t level = 0;  ///< Refinements from a patch to its cells.
  DepthRange depths;
};

/// The sizes of a tile's fields.
struct TilePlan {
  std::uint32_t patch_count = 0;
  std::uint32_t open_side_count = 0;
  LayerOffsets layer_offsets{};
};

class MeshPlan {
 public:
  /// Throws InputError.
  MeshPlan(SourceMesh source, const Options& options);

  [[nodiscard]] PlanHeader get_header() const { return {surface_, tiling_.remaining_level, depths_}; }
  [[nodiscard]] const std::vector<TilePlan>& get_tile_plans() const { return tile_plans_; }
  /// The cells of all halos, tile by tile and layer by layer. Each layer is ascending.
  [[nodiscard]] const std::vector<std::uint32_t>& get_halo_cells() const { return halo_cells_; }
  [[nodiscard]] const std::vector<Probe>& get_stations() const { return stations_; }
  [[nodiscard]] const std::vector<Probe>& get_transect() const { return transect_; }
  /// The patches of `tile`, and then the cells of its halo.
  [[nodiscard]] std::vector<Triangle> pack_tile(std::size_t tile) const;

 private:
  void find_probes(const Bounds& bounds, const std::vector<Location>& stations);
  void plan_tile(std::size_t tile);

  Surface surface_;
  DepthRange depths_;
  Tiling tiling_;
  std::vector<TilePlan> tile_plans_;
  std::vector<std::uint32_t> halo_cells_;
  std::vector<std::size_t> halo_offsets_;  ///< Of each tile's first entry in `halo_cells_`.
  std::vector<Probe> stations_;
  std::vector<Probe> transect_;
};

}  // namespace coastal::mesh
