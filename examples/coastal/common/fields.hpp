// The fields through which the five libraries communicate. No element type has padding. Units are SI.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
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

/// Tile-local cell indices. In a halo edge, `right` indexes the halo; in a boundary edge it is unused.
struct Edge {
  std::uint32_t left = 0;
  std::uint32_t right = 0;
};

struct EdgeShape {
  float normal_x = 0;  ///< Unit normal from left to right, in local east and north components.
  float normal_y = 0;
  float length = 0;
  float bed = 0;  ///< The higher bed of the two cells.
};

/// A tile's edges are ordered: interior, halo, open boundary, wall. Both tiles hold a copy of an edge between them.
struct EdgeRanges {
  std::uint32_t halo_begin = 0;
  std::uint32_t open_begin = 0;
  std::uint32_t wall_begin = 0;
  std::uint32_t end = 0;
};

/// A patch is a triangle of the partitioned mesh. Its refined cells and nodes are consecutive in their fields.
struct MeshFields {
  bool is_geographic = false;
  std::size_t tile_count = 0;
  std::size_t cells_per_patch = 0;
  std::size_t nodes_per_patch = 0;

  reprise::Partition cell_tiles;
  reprise::Partition edge_tiles;
  reprise::Partition tile_elements;  ///< One element for each tile.
  reprise::SubsetList halos;         ///< For each tile, the right cell of each of its halo edges.

  reprise::Field<Cell> cells;
  reprise::Field<float> cell_sizes;  ///< Area over perimeter.
  reprise::Field<Edge> edges;
  reprise::Field<EdgeShape> edge_shapes;
  reprise::Field<float> edge_distances;  ///< Along the normal, between the centroids or from centroid to boundary.
  reprise::Field<EdgeRanges> edge_ranges;
  reprise::Field<std::uint32_t> is_tile_wet;  ///< Zero only if no cell of the tile has been wet during this step.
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
inline double get_volume(const Flow& flow, const Cell& cell) { return (flow.elevation - cell.bed) * cell.area; }

/// The current time and the duration of the step that starts at it.
struct Clock {
  double time = 0;
  double step_duration = 0;
};

/// Forcing during one step.
struct Forcing {
  double start_elevation = 0;  ///< On the open boundary.
  double end_elevation = 0;
  double stress_x = 0;  ///< Wind stress divided by the water density.
  double stress_y = 0;
};

/// Every tile advances its own copy of the clock, so reading the time costs no message.
struct FlowFields {
  reprise::Field<Flow> flow;
  reprise::Field<double> transports;  ///< Volume that crossed each edge from left to right during the last step.
  reprise::Field<Clock> clocks;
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
