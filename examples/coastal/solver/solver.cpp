#include "solver/solver.hpp"

#include <algorithm>
#include <cmath>

#include "solver/rivers.hpp"
#include "solver/scheme.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::Write;

void initialize_flow(Read<Cell> cells, Write<Flow> flow, double elevation) {
  for (std::size_t cell = 0; cell < cells.size(); ++cell) flow[cell] = {std::max<double>(elevation, cells[cell].bed)};
}

const reprise::Partition& get_flow_tiles(const MeshFields& mesh, Method method) {
  return method == Method::semi_implicit ? mesh.thin_ghost_tiles : mesh.deep_ghost_tiles;
}

}  // namespace

Solver::Solver(reprise::Runtime& runtime, const MeshFields& mesh, const Options& options)
    : runtime_(runtime),
      mesh_(mesh),
      friction_(options.friction),
      fields_{runtime.create_field<Flow>("flow_0", get_flow_tiles(mesh, options.method)),
              runtime.create_field<SideBlock<double>>("transports", mesh.block_tiles),
              get_flow_tiles(mesh, options.method).get_padded_tiles()},
      next_flow_(runtime.create_field<Flow>("flow_1", get_flow_tiles(mesh, options.method))),
      scheme_(options.method == Method::semi_implicit ? create_implicit_scheme(runtime, mesh)
                                                      : create_explicit_scheme(runtime, mesh)),
      step_control_(runtime, mesh, scheme_->get_wave_courant_number(), options.cfl_interval) {
  runtime.launch_index<initialize_flow>(mesh.tile_count, mesh.cells[mesh.cell_tiles], fields_.flow[mesh.cell_tiles],
                                        options.initial_elevation);
}

Solver::~Solver() = default;

double Solver::choose_step_duration(std::uint64_t step, double boundary_elevation, std::span<const double> discharges) {
  // A change of discharge disturbs the flow too. A river of q m2/s is about sqrt(q) metres deep.
  for (const double discharge : discharges)
    boundary_elevation += std::sqrt(discharge / mesh_.structure_counts.minimum_river_width);
  return step_control_.choose_duration(step, fields_.flow, boundary_elevation);
}

void Solver::advance_step(double duration, const Forcing& forcing, std::span<const double> discharges,
                          const WindFields* wind, const std::function<void()>& on_first_iteration) {
  scheme_->advance_flow(fields_, next_flow_, {duration, friction_, forcing}, wind, on_first_iteration);
  if (!discharges.empty()) add_river_water(runtime_, mesh_, fields_, duration, discharges);
  fields_.time += duration;
}

}  // namespace coastal::solver
