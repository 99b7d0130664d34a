// Wind on a grid with a time axis, as ERA5 has it, interpolated bilinearly to the cells of the mesh.
#pragma once

#include <cstdint>
#include <string>

#include "common/fields.hpp"

namespace coastal::io {

/// Where the centroid of a cell lies in the wind's grid.
struct WindStencil {
  std::uint32_t first_corner = 0;  ///< Among the points of the cell's tile, which has four for each rectangle.
  float x_weight = 0;
  float y_weight = 0;
};

/// Returns the date of the first record in the files that match `pattern`, in seconds since 1970. Blocks.
double read_first_wind_date(reprise::Runtime& runtime, const std::string& pattern);

class WindField {
 public:
  /// `runtime` and `mesh` must outlive this. `start_date` is that of model time 0, in seconds since 1970. Blocks, and
  /// throws InputError if the files do not suit the mesh.
  WindField(reprise::Runtime& runtime, const MeshFields& mesh, std::string pattern, double start_date);

  /// Adds the momentum that the wind at `time` gives the water in `duration`.
  void accelerate_flow(reprise::Field<Flow> flow, double time, double duration);

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  std::string pattern_;
  reprise::ForcingOptions options_;
  double unit_factor_ = 1;
  reprise::Field<WindStencil> stencils_;
  reprise::Partition point_tiles_;  ///< The points of the grid around the cells of each tile.
  reprise::Field<float> eastward_wind_;
  reprise::Field<float> northward_wind_;
};

}  // namespace coastal::io
