// Wind on a grid with a time axis, as ERA5 has it, interpolated bilinearly to the cells of the mesh.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "common/fields.hpp"

namespace coastal::io {

/// Where the centroids of `block_size` cells lie in the wind's grid. Unused lanes repeat the last cell.
struct WindBlock {
  std::uint32_t is_in_one_rectangle;
  std::array<float, block_size> beds;  ///< Reading the whole cells would double the stress's memory traffic.
  std::array<float, block_size> x_weights;
  std::array<float, block_size> y_weights;
  /// Among the points of the cells' tile, which has four for each rectangle.
  std::array<std::uint32_t, block_size> first_corners;
};

/// Returns the date of the first record in the files that match `pattern`, in seconds since 1970. Blocks.
double read_first_wind_date(reprise::Runtime& runtime, const std::string& pattern);

class WindField {
 public:
  /// `runtime` and `mesh` must outlive this. `start_date` is that of model time 0, in seconds since 1970. Blocks, and
  /// throws InputError if the files do not suit the mesh.
  WindField(reprise::Runtime& runtime, const MeshFields& mesh, std::string pattern, double start_date);

  /// Call it before the launches that compute the flow. The stress of a tile can then follow them while it is cached.
  void load_wind(double time);
  /// Adds the momentum that the loaded wind gives the water in `duration`.
  void accelerate_flow(reprise::Field<Flow> flow, double duration);

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  std::string pattern_;
  reprise::ForcingOptions options_;
  double unit_factor_ = 1;
  reprise::Field<WindBlock> stencils_;
  reprise::Partition point_tiles_;  ///< The points of the grid around the cells of each tile.
  reprise::Field<float> eastward_wind_;
  reprise::Field<float> northward_wind_;
};

}  // namespace coastal::io
