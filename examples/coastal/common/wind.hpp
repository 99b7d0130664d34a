// The drag law, and the gridded wind that the io library loads and the solver applies.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

#include "common/fields.hpp"

namespace coastal {

/// In m/s. Below 99, which buoy records use as a fill value.
inline constexpr double maximum_wind_speed = 95;

/// The wind stress over the water's density is this times the wind.
template <class T>
T compute_stress_factor(T wind_x, T wind_y) {
  constexpr T air_to_water_density_ratio = 1.225 / 1025;
  const T wind_speed = std::sqrt(wind_x * wind_x + wind_y * wind_y);
  const T drag_coefficient = std::min(T(0.75e-3) + T(0.067e-3) * wind_speed, T(3.5e-3));  // Garratt (1977), capped.
  return air_to_water_density_ratio * drag_coefficient * wind_speed;
}

/// Where the centroids of `block_size` cells lie in the wind's grid. Unused lanes repeat the last cell.
struct WindBlock {
  /// Of a rectangle's far corners, in multiples of 1 / UINT16_MAX: the low half for x, and the high half for y. Arrays
  /// of 16 bits would halve the width of the vectors.
  std::array<std::uint32_t, block_size> weights;
  std::uint32_t is_in_one_rectangle;
  /// Among the points of the cells' tile, which has four for each rectangle.
  std::array<std::uint32_t, block_size> first_corners;
};

struct WindFields {
  reprise::Field<WindBlock> stencils;
  reprise::Partition point_tiles;  ///< The points of the grid around the cells of each tile.
  reprise::Field<float> eastward, northward;
  double unit_factor = 1;  ///< Converts their values to m/s.
};

}  // namespace coastal
