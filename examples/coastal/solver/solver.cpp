#include "solver/solver.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <stdexcept>

#include "common/vectorize.hpp"
#include "solver/scheme.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::ReadWrite;
using reprise::Write;

/// Resolves the semidiurnal tide with 75 steps.
constexpr double maximum_step_duration = 600;
/// With 2, a uniform current would empty a cell in one step.
constexpr double advective_courant_number = 1.6;
/// Added to every depth, because a cell may be flooded between the estimate and the step that uses it.
constexpr double depth_margin = 0.5;
/// A step's duration comes from the flow this many steps earlier, so no task waits for the reduction.
constexpr std::size_t duration_lag = 2;

void initialize_flow(Read<Cell> cells, Write<Flow> flow, double elevation) {
  for (std::size_t cell = 0; cell < cells.size(); ++cell) flow[cell] = {std::max<double>(elevation, cells[cell].bed)};
}

/// Compares the rates as integers: non-negative floats have the same order, NaN ranks highest, and the loop vectorizes.
COASTAL_VECTORIZED float find_maximum_rate(Read<Cell> cells, Read<float> sizes, Read<Flow> flow,
                                           double wave_courant_number) {
  const auto wave_weight = static_cast<float>(1 / wave_courant_number);
  std::uint32_t maximum_bits = 0;
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    const auto& [elevation, velocity_x, velocity_y] = flow[cell];
    const float speed = std::sqrt(static_cast<float>(velocity_x * velocity_x + velocity_y * velocity_y));
    const float celerity = std::sqrt(static_cast<float>(gravity * (elevation - cells[cell].bed + depth_margin)));
    const float rate =
        std::max((speed + celerity) * wave_weight, speed * static_cast<float>(1 / advective_courant_number));
    maximum_bits = std::max(maximum_bits, std::bit_cast<std::uint32_t>(rate / sizes[cell]));
  }
  return std::bit_cast<float>(maximum_bits);
}

double estimate_step_duration(Read<Cell> cells, Read<float> sizes, Read<Flow> flow, reprise::PointIndex tile,
                              double wave_courant_number) {
  const double rate = find_maximum_rate(cells, sizes, flow, wave_courant_number);
  if (!std::isfinite(rate)) {
    throw std::runtime_error(fmt::format("the solver is unstable: tile {} has a negative depth or NaN", tile.value));
  }
  return 1 / std::max(rate, 1 / maximum_step_duration);
}

void advance_clock(ReadWrite<Clock> clock, double next_duration) {
  clock[0] = {clock[0].time + clock[0].step_duration, next_duration};
}

}  // namespace

Solver::Solver(reprise::Runtime& runtime, const MeshFields& mesh, const Options& options)
    : runtime_(runtime),
      mesh_(mesh),
      fields_{runtime.create_field<Flow>("flow_0", mesh.cell_tiles),
              runtime.create_field<SideBlock<double>>("transports", mesh.block_tiles),
              runtime.create_field<Clock>("clocks", mesh.tile_elements)},
      next_flow_(runtime.create_field<Flow>("flow_1", mesh.cell_tiles)),
      scheme_(options.method == Method::semi_implicit ? create_implicit_scheme(runtime, mesh, options.friction)
                                                      : create_explicit_scheme(runtime, mesh, options.friction)) {
  runtime.launch_index<initialize_flow>(mesh.tile_count, mesh.cells[mesh.cell_tiles], fields_.flow[mesh.cell_tiles],
                                        options.initial_elevation);
  step_durations_.assign(duration_lag, compute_step_duration());
  runtime.launch_index<advance_clock>(mesh.tile_count, fields_.clocks[mesh.tile_elements], step_durations_.front());
  step_durations_.pop_front();
}

Solver::~Solver() = default;

reprise::Future<double> Solver::compute_step_duration() {
  return runtime_.reduce(reprise::Reduction::min,
                         runtime_.launch_index<estimate_step_duration>(
                             mesh_.tile_count, mesh_.cells[mesh_.cell_tiles], mesh_.cell_sizes[mesh_.cell_tiles],
                             fields_.flow[mesh_.cell_tiles], reprise::point_index, scheme_->get_wave_courant_number()));
}

void Solver::advance_step(reprise::Field<Forcing> forcing, const std::function<void()>& on_first_iteration) {
  scheme_->advance_flow(fields_, next_flow_, forcing, on_first_iteration);
  step_durations_.push_back(compute_step_duration());
  runtime_.launch_index<advance_clock>(mesh_.tile_count, fields_.clocks[mesh_.tile_elements], step_durations_.front());
  step_durations_.pop_front();
}

}  // namespace coastal::solver
