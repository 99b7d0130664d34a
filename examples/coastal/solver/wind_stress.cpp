#include "solver/wind_stress.hpp"

#include "common/record_reader.hpp"
#include "common/vectorize.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;

COASTAL_VECTORIZED bool accelerate_flow(std::span<Flow> flow, const Cell* cells, const TileWind& wind) {
  bool is_finite = true;
  for (std::size_t first = 0; first < flow.size(); first += block_size) {
    const std::size_t count = std::min(block_size, flow.size() - first);
    alignas(64) FloatBlock depths{}, eastward, northward;
    for (std::size_t lane = 0; lane < count; ++lane)
      depths[lane] = static_cast<float>(flow[first + lane].elevation - cells[first + lane].bed);
    is_finite &= compute_wind_changes(wind, first / block_size, count, depths, eastward, northward);
    for (std::size_t lane = 0; lane < count; ++lane) {
      flow[first + lane].velocity_x += eastward[lane];
      flow[first + lane].velocity_y += northward[lane];
    }
  }
  return is_finite;
}

void apply_wind_stress(reprise::ReadWrite<Flow> flow, Read<Cell> cells, Read<WindBlock> stencils, Read<float> eastward,
                       Read<float> northward, float unit_factor, float duration) {
  if (!accelerate_flow(flow, cells.data(), {stencils, eastward.data(), northward.data(), unit_factor, duration}))
    throw_missing_wind();
}

}  // namespace

void throw_missing_wind() { throw InputError("--wind-field has a missing value next to a wet cell"); }

void add_wind_stress(reprise::Runtime& runtime, const MeshFields& mesh, reprise::Field<Flow> flow,
                     const WindFields& wind, double duration) {
  runtime.launch_index<apply_wind_stress>(mesh.tile_count, flow[mesh.cell_tiles], mesh.cells[mesh.cell_tiles],
                                          wind.stencils[mesh.block_tiles], wind.eastward[wind.point_tiles],
                                          wind.northward[wind.point_tiles], static_cast<float>(wind.unit_factor),
                                          static_cast<float>(duration));
}

}  // namespace coastal::solver
