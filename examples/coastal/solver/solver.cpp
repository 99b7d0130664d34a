#include "solver/solver.hpp"

#include <algorithm>

#include "solver/scheme.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::Write;

void initialize_flow(Read<Cell> cells, Write<Flow> flow, double elevation) {
  for (std::size_t cell = 0; cell < cells.size(); ++cell) flow[cell] = {std::max<double>(elevation, cells[cell].bed)};
}

}  // namespace

Solver::Solver(reprise::Runtime& runtime, const MeshFields& mesh, const Options& options)
    : friction_(options.friction),
      fields_{runtime.create_field<Flow>("flow_0", mesh.cell_tiles),
              runtime.create_field<SideBlock<double>>("transports", mesh.block_tiles)},
      next_flow_(runtime.create_field<Flow>("flow_1", mesh.cell_tiles)),
      scheme_(options.method == Method::semi_implicit ? create_implicit_scheme(runtime, mesh)
                                                      : create_explicit_scheme(runtime, mesh)),
      step_control_(runtime, mesh, scheme_->get_wave_courant_number(), options.cfl_interval, {}) {
  runtime.launch_index<initialize_flow>(mesh.tile_count, mesh.cells[mesh.cell_tiles], fields_.flow[mesh.cell_tiles],
                                        options.initial_elevation);
}

Solver::~Solver() = default;

double Solver::choose_step_duration(std::uint64_t step, double boundary_elevation) {
  return step_control_.choose_duration(step, fields_.flow, boundary_elevation);
}

void Solver::advance_step(double duration, const Forcing& forcing, const std::function<void()>& on_first_iteration) {
  scheme_->advance_flow(fields_, next_flow_, {duration, friction_, forcing}, on_first_iteration);
  fields_.time += duration;
}

}  // namespace coastal::solver
