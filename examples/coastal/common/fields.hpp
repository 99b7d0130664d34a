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

/// The local index of what lies across each side. Local indices count the cells of a tile, then its ghost cells, then
/// its open sides. Across a wall, and across the outer edge of the halo, lies the cell itself.
using NeighborBlock = SideBlock<std::uint32_t>;

/// The halo of a tile holds the cells that are up to this many edges away. Its first cells, the thin halo, are those in
/// the borders of their own tiles, and include all neighbours of the tile.
inline constexpr std::size_t halo_depth = 4;

/// A side on the open boundary.
struct OpenSide {
  std::uint32_t cell = 0;  ///< Local index.
  SideShape shape;
};

enum class StructureKind : std::uint32_t { river, external_weir, internal_weir, vertical_wall };

/// A river or a weir on one side of a cell.
struct Structure {
  StructureKind kind = StructureKind::river;
  std::uint32_t index = 0;  ///< Of a river in the order of the mesh file, or of the partner's side in its cell.
  float width = 0;          ///< Of a weir. For a river, the side's fraction of the discharge.
  float crest = 0;          ///< Elevation, positive upwards.
  float subcritical_coefficient = 0;
  float supercritical_coefficient = 0;

  [[nodiscard]] bool has_partner() const {
    return kind == StructureKind::internal_weir || kind == StructureKind::vertical_wall;
  }
};

/// NeighborBlock describes it as a wall.
struct StructureSide {
  std::uint32_t cell = 0;
  std::uint32_t side = 0;
  std::uint32_t partner = 0;      ///< Local index of the cell behind an internal weir, else `cell`.
  std::uint32_t source_side = 0;  ///< `3 * triangle + side` in the unrefined mesh.
  SideShape shape;
  Structure structure{};
};

struct StructureCounts {
  std::uint32_t river_count = 0;
  std::uint32_t weir_count = 0;
  double minimum_river_width = std::numeric_limits<double>::infinity();
};

/// Stands for a river in MeshFields::donor_neighbors.
inline constexpr std::uint32_t river_index = std::numeric_limits<std::uint32_t>::max();

/// The greatest depths below the datum.
struct DepthRange {
  double maximum = 0;
  double open_boundary_maximum = -std::numeric_limits<double>::infinity();  ///< Keeps this value in a closed basin.
};

/// A patch is a triangle of the partitioned mesh, and refining it gives cells. A tile is a run of patches. Its first
/// cells are its border: those with a neighbour in another tile.
struct MeshFields {
  bool is_geographic = false;
  std::size_t tile_count = 0;
  std::size_t cells_per_patch = 0;
  std::size_t nodes_per_patch = 0;
  std::vector<std::size_t> local_cell_counts;  ///< Of each tile with its halo.
  DepthRange depths;
  StructureCounts structure_counts;

  reprise::Partition cell_tiles;
  reprise::Partition block_tiles;    ///< One element for every `block_size` cells of a tile.
  reprise::Partition tile_elements;  ///< One element for each tile.
  reprise::Partition border_tiles;
  reprise::Partition patch_tiles;
  reprise::Partition node_tiles;
  reprise::Partition structure_tiles;
  reprise::Partition open_side_tiles;
  reprise::Partition local_block_tiles;  ///< As `block_tiles`, for the cells of a tile and of its halo.
  reprise::Partition deep_ghost_tiles;   ///< `cell_tiles` with the halos as ghost cells.
  reprise::Partition thin_ghost_tiles;   ///< The same with the thin halos.
  reprise::SubsetList border_halos;      ///< The thin halos in a field on `border_tiles`.

  reprise::Field<Cell> cells;                     ///< On `deep_ghost_tiles`.
  reprise::Field<float> cell_sizes;               ///< Area over perimeter.
  reprise::Field<NeighborBlock> neighbors;        ///< On `local_block_tiles`, as are the next two.
  reprise::Field<NeighborBlock> donor_neighbors;  ///< As `neighbors`, with what lies behind rivers and weirs.
  reprise::Field<ShapeBlock> shapes;
  reprise::Field<StructureSide> structure_sides;  ///< Of the tile and of its halo, as is the next one.
  reprise::Field<OpenSide> open_sides;
  reprise::Field<std::uint32_t> thin_halo_sizes;
  /// For each tile, the consecutive steps up to this one in which no water has moved, at most `settled_step_count`.
  reprise::Field<std::uint32_t> dry_step_counts;
  reprise::Field<std::uint32_t> cell_origins;  ///< `patch * cells_per_patch + child`, an index in the cell's own tile.
  /// In the mesh's own order, which no tiling changes, a cell has the index `patch id * cells_per_patch + child`.
  reprise::Field<std::uint32_t> patch_ids;
  reprise::Field<Location> nodes;  ///< Patch by patch, so a node on a side of a patch is repeated.
  reprise::Field<std::array<std::uint32_t, 3>> patch_corners;  ///< Patch-local nodes of each child of any one patch.
  reprise::Subset all_patch_corners;

  [[nodiscard]] reprise::Access<Cell> get_padded_cells() const { return cells[deep_ghost_tiles.get_padded_tiles()]; }
};

/// A tile that has been dry for this many steps has equal time levels, so its tasks have nothing to do.
inline constexpr std::uint32_t settled_step_count = 2;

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
  /// Volume that left through each side during the last step. Stale in a dry tile.
  reprise::Field<SideBlock<double>> transports;
  reprise::SubsetList padded_tiles;  ///< Of `flow`, with at least the thin halos.
  double time = 0;                   ///< Of `flow`.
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
