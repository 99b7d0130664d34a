#include "solver/wind_stress.hpp"

#include <fmt/format.h>

#include "common/record_reader.hpp"
#include "common/vectorize.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;

COASTAL_VECTORIZED void accelerate_flow(std::span<Flow> flow, const Cell* cells, const TileWind& wind) {
  for (std::size_t first = 0; first < flow.size(); first += block_size) {
    const std::size_t count = std::min(block_size, flow.size() - first);
    alignas(64) FloatBlock depths{}, changes_x, changes_y;
    for (std::size_t lane = 0; lane < count; ++lane)
      depths[lane] = static_cast<float>(flow[first + lane].elevation - cells[first + lane].bed);
    compute_wind_changes(wind, first / block_size, depths, changes_x, changes_y);
    for (std::size_t lane = 0; lane < count; ++lane) {
      flow[first + lane].velocity_x += changes_x[lane];
      flow[first + lane].velocity_y += changes_y[lane];
    }
  }
}

void apply_wind_stress(reprise::ReadWrite<Flow> flow, Read<Cell> cells, Read<WindBlock> stencils, Read<float> eastward,
                       Read<float> northward, float unit_factor, float duration) {
  const TileWind wind{stencils, eastward, northward, unit_factor, duration};
  accelerate_flow(flow, cells.data(), wind);
  check_missing_wind(wind, flow);
}

}  // namespace

void check_missing_wind(const TileWind& wind, std::span<const Flow> flow) {
  const auto limit = static_cast<float>(maximum_wind_speed / wind.unit_factor);
  const auto is_valid = [limit](float value) { return std::fabs(value) <= limit; };
  if (std::ranges::all_of(wind.eastward, is_valid) && std::ranges::all_of(wind.northward, is_valid)) return;
  for (const std::span<const float> component : {wind.eastward, wind.northward}) {
    const auto value = std::ranges::find_if(component, [limit](float speed) { return std::fabs(speed) > limit; });
    if (value == component.end()) continue;
    throw InputError(
        fmt::format("--wind-field has a speed of {0:.4g} m/s, outside the range -{1} to {1} m/s; if it marks missing "
                    "values, declare "
                    "it as the missing_value of its variable",
                    *value * wind.unit_factor, maximum_wind_speed));
  }
  const auto is_finite = [](double value) { return std::isfinite(value); };
  if (!std::ranges::all_of(flow, is_finite, &Flow::velocity_x))
    throw InputError("--wind-field has a missing value next to a wet cell");
}

void add_wind_stress(reprise::Runtime& runtime, const MeshFields& mesh, reprise::Field<Flow> flow,
                     const WindFields& wind, double duration) {
  runtime.launch_index<apply_wind_stress>(mesh.tile_count, flow[mesh.cell_tiles], mesh.cells[mesh.cell_tiles],
                                          wind.stencils[mesh.block_tiles], wind.eastward[wind.point_tiles],
                                          wind.northward[wind.point_tiles], static_cast<float>(wind.unit_factor),
                                          static_cast<float>(duration));
}

}  // namespace coastal::solver
