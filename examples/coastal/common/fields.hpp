// The fields through which the five libraries communicate. No element type has padding. Units are SI.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <reprise/reprise.hpp>
#include <span>

namespace coastal {

inline constexpr double gravity = 9.81;
/// Water shallower than this is immobile.
inline constexpr double dry_depth = 1e-3;

/// Metres, or degrees of longitude and latitude.
struct Location {
  double x = 0;
  double y = 0;
};

/// A triangle. Single precision halves the memory traffic; the rounded values define the mesh, so conservation and
/// the lake at rest still hold in double precision.
struct Cell {
  float area = 0;
  float bed = 0;  ///< Elevation of the bed, positive upwards.

  float coriolis = 0;
  float curvature = 0;  ///< tan(latitude) / radius on the sphere, 0 on the plane.
};

/// The values of the sides of `block_size` consecutive cells are stored side by side, so that loops over cells
/// vectorize.
inline constexpr std::size_t block_size = 32;
template <class T>
using SideBlock = std::array<std::array<T, block_size>, 3>;

inline std::size_t count_blocks(std::size_t cell_count) { return (cell_count + block_size - 1) / block_size; }
/// `blocks` is a view of SideBlocks.
auto& get_side(const auto& blocks, std::size_t cell, std::size_t side) {
  return blocks[cell / block_size][side][cell % block_size];
}

template <class T>
double sum_sides(const SideBlock<T>& block, std::size_t lane) {
  return static_cast<double>(block[0][lane]) + block[1][lane] + block[2][lane];
}

/// Copies one member of up to `block_size` cells. A vectorized loop that skipped the other members would have to run
/// its last iterations one by one.
inline std::array<float, block_size> load_column(std::span<const Cell> cells, float Cell::*member) {
  std::array<float, block_size> column;
  for (std::size_t lane = 0; lane < cells.size(); ++lane) column[lane] = cells[lane].*member;
  return column;
}

/// The two cells of an edge hold equal lengths and exactly opposite normals.
struct SideShape {
  float normal_x = 0;  ///< Outward unit normal, in local east and north components.
  float normal_y = 0;
  float length = 0;
};

struct ShapeBlock {
  SideBlock<float> normal_x, normal_y, length;

  [[nodiscard]] SideShape get_shape(std::size_t lane, std::size_t side) const {
    return {normal_x[side][lane], normal_y[side][lane], length[side][lane]};
  }
};

/// The local index of what lies across each side. Local indices count the cells of a tile, then its halo layer by
/// layer, then its open sides. Across a wall lies the cell itself.
using NeighborBlock = SideBlock<std::uint32_t>;

/// Layer `k` of a halo holds the cells that are `k + 1` edges away from the tile.
inline constexpr std::size_t halo_depth = 4;
/// The number of halo cells in the first 0, 1, ... layers.
using LayerOffsets = std::array<std::uint32_t, halo_depth + 1>;

/// A side on the open boundary.
struct OpenSide {
  std::uint32_t cell = 0;  ///< Local index.
  SideShape shape;
};

/// Each tile's own copy of the geometry of its halo, with which it can advance its neighbours' cells.
struct HaloFields {
  reprise::Partition cell_tiles;
  reprise::Partition block_tiles;  ///< For all layers but the last.
  reprise::Partition open_side_tiles;

  reprise::Field<LayerOffsets> layer_offsets;
  reprise::Field<Cell> cells;
  reprise::Field<std::uint32_t> ordinals;  ///< Of each cell in MeshFields::deep_halos.
  reprise::Field<NeighborBlock> neighbors;
  reprise::Field<ShapeBlock> shapes;
  reprise::Field<OpenSide> open_sides;  ///< Of the tile and of all layers but the last.
};

/// The greatest depths below the datum.
struct DepthRange {
  double maximum = 0;
  double open_boundary_maximum = -std::numeric_limits<double>::infinity();  ///< Keeps this value in a closed basin.
};

/// A patch is a triangle of the partitioned mesh. Its refined cells and nodes are consecutive in their fields.
struct MeshFields {
  bool is_geographic = false;
  std::size_t tile_count = 0;
  std::size_t cells_per_patch = 0;
  std::size_t nodes_per_patch = 0;
  DepthRange depths;

  reprise::Partition cell_tiles;
  reprise::Partition block_tiles;    ///< One element for every `block_size` cells of a tile.
  reprise::Partition tile_elements;  ///< One element for each tile.
  reprise::SubsetList halos;         ///< For each tile, the first layer of its halo.
  reprise::SubsetList deep_halos;    ///< All layers, in ascending order, which the runtime copies in longer runs.

  reprise::Field<Cell> cells;
  reprise::Field<float> cell_sizes;  ///< Area over perimeter.
  reprise::Field<NeighborBlock> neighbors;
  reprise::Field<ShapeBlock> shapes;
  HaloFields halo;
  reprise::Field<std::uint32_t> is_tile_wet;  ///< Zero only if no water has moved in the tile during this step.
  reprise::Field<Location> nodes;             ///< A node on a side of a patch is repeated in the adjacent patches.
  reprise::Field<std::array<std::uint32_t, 3>> patch_corners;  ///< Patch-local nodes of each cell of any one patch.
  reprise::Subset all_patch_corners;
};

struct Flow {
  double elevation = 0;  ///< Of the water surface; equal to the bed in a cell with no water.
  double velocity_x = 0;
  double velocity_y = 0;
};

inline double get_depth(const Flow& flow, const Cell& cell) { return std::max(flow.elevation - cell.bed, 0.0); }
/// False only if the cell is dry in single precision too, in which the explicit solver computes its fluxes. A tile that
/// was skipped while its neighbour moved water across their edge would break conservation.
inline bool may_be_wet(const Flow& flow, const Cell& cell) {
  return std::max<double>(flow.elevation, static_cast<float>(flow.elevation)) - cell.bed > dry_depth;
}
inline double get_volume(const Flow& flow, const Cell& cell) { return (flow.elevation - cell.bed) * cell.area; }

/// Forcing during one step.
struct Forcing {
  double start_elevation = 0;  ///< On the open boundary.
  double end_elevation = 0;
  double stress_x = 0;  ///< Wind stress divided by the water density.
  double stress_y = 0;
};

struct FlowFields {
  reprise::Field<Flow> flow;
  /// Volume that left through each side during the last step. Stale in a tile that is not wet.
  reprise::Field<SideBlock<double>> transports;
  double time = 0;  ///< Of `flow`.
};

struct TracerDescription {
  const char* name;
  const char* units;
};
inline constexpr std::array<TracerDescription, 3> tracer_descriptions{
    {{"salinity", "1e-3"}, {"temperature", "degC"}, {"dye", "1"}}};
inline constexpr std::size_t tracer_count = tracer_descriptions.size();
/// Concentration times volume, for each tracer.
using TracerMasses = std::array<double, tracer_count>;

/// A cell selected for sampling.
struct Probe {
  std::uint64_t cell = 0;
  Location location;  ///< Of the centroid.
};

}  // namespace coastal
