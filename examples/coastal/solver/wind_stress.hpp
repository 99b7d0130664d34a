// The stress of a gridded wind, which follows the other terms of a step.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <span>

#include "common/vectorize.hpp"
#include "common/wind.hpp"

namespace coastal::solver {

using FloatBlock = std::array<float, block_size>;

/// The wind of one tile during one step.
struct TileWind {
  std::span<const WindBlock> stencils;
  std::span<const float> eastward, northward;
  float unit_factor = 1;
  float duration = 0;
};

/// `corners` are the four values around a cell.
inline float interpolate_corners(const float* corners, std::uint32_t weights) {
  constexpr float weight_unit = 1.0F / UINT16_MAX;
  const float x_weight = weight_unit * static_cast<float>(static_cast<std::int32_t>(weights & UINT16_MAX));
  const float y_weight = weight_unit * static_cast<float>(static_cast<std::int32_t>(weights >> 16U));
  const float south = corners[0] + x_weight * (corners[1] - corners[0]);
  const float north = corners[2] + x_weight * (corners[3] - corners[2]);
  return south + y_weight * (north - south);
}

/// Computes the changes of the velocity in the block with the index `block`. A missing wind gives a wet cell NaN.
inline void compute_wind_changes(const TileWind& wind, std::size_t block, const FloatBlock& __restrict depths,
                                 FloatBlock& __restrict changes_x, FloatBlock& __restrict changes_y) {
  // A step's friction would not hold back a thinner film of water.
  constexpr float minimum_driven_depth = 0.25;
  const WindBlock& stencil = wind.stencils[block];
  prefetch_object(wind.stencils[std::min(block + 2, wind.stencils.size() - 1)]);
  const auto compute_changes = [&, unit_factor = wind.unit_factor, duration = wind.duration](const auto& get_corners) {
    for (std::uint32_t lane = 0; lane < block_size; ++lane) {
      const float eastward = unit_factor * interpolate_corners(get_corners(lane, 0), stencil.weights[lane]);
      const float northward = unit_factor * interpolate_corners(get_corners(lane, 1), stencil.weights[lane]);
      const bool is_wet = depths[lane] > static_cast<float>(dry_depth);
      const float wind_x = is_wet ? eastward : 0;
      const float wind_y = is_wet ? northward : 0;
      const float scale =
          duration * compute_stress_factor(wind_x, wind_y) / std::max(depths[lane], minimum_driven_depth);
      changes_x[lane] = scale * wind_x;
      changes_y[lane] = scale * wind_y;
    }
  };
  using Corners = std::array<float, 4>;
  if (stencil.is_in_one_rectangle != 0) {
    const std::array corners{wind.eastward.data() + stencil.first_corners[0],
                             wind.northward.data() + stencil.first_corners[0]};
    return compute_changes([&](std::size_t, std::size_t component) { return corners[component]; });
  }
  // The copy separates the indexed accesses from the vectorizable arithmetic.
  alignas(64) std::array<std::array<Corners, block_size>, 2> corners;
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < block_size; ++lane) {
    std::memcpy(&corners[0][lane], wind.eastward.data() + stencil.first_corners[lane], sizeof(Corners));
    std::memcpy(&corners[1][lane], wind.northward.data() + stencil.first_corners[lane], sizeof(Corners));
  }
  compute_changes([&](std::size_t lane, std::size_t component) { return corners[component][lane].data(); });
}

/// Throws InputError if `wind` has an impossible speed, or a missing value that has reached `flow`.
void check_missing_wind(const TileWind& wind, std::span<const Flow> flow);

/// Applies the stress in a launch of its own, which costs a further pass over the flow.
void add_wind_stress(reprise::Runtime& runtime, const MeshFields& mesh, reprise::Field<Flow> flow,
                     const WindFields& wind, double duration);

}  // namespace coastal::solver
