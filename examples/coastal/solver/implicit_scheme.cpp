// Backward Euler for the gravity waves and explicit upwind advection. A linear system gives the elevation increments,
// and the increments give the transports. The new elevation is the sum of the transports, so water is conserved
// whatever the residual of the solve.
#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "common/neighborhood.hpp"
#include "solver/conjugate_gradient.hpp"
#include "solver/scheme.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::ReadWrite;
using reprise::Write;

/// Twice the step of the explicit scheme, or eight of its substeps.
constexpr double wave_courant_number = 9.6;

/// Takes the bed of the cell inside, and adds nothing to the distance from its centroid.
constexpr Cell open_boundary_cell{.area = 0, .bed = std::numeric_limits<float>::lowest()};

struct EdgeColumn {
  double depth = 0;  ///< 0 if both sides are dry.
  double rise = 0;   ///< Of the surface, from inside to outside.
  double minimum_depth = 0;
};

EdgeColumn compute_edge_column(const Flow& inside, const Flow& outside, double bed) {
  const double inside_depth = get_edge_depth(inside.elevation, bed);
  const double outside_depth = get_edge_depth(outside.elevation, bed);
  if (std::max(inside_depth, outside_depth) <= dry_depth) return {};
  // The difference of the reconstructed depths would hide the bed slope from a thin film, which would then not drain.
  return {(inside_depth + outside_depth) / 2, outside.elevation - inside.elevation,
          std::min(inside_depth, outside_depth)};
}

/// Writes the transports that would occur with no change of elevation, and the system for that change.
void assemble_system(Write<KrylovCell> krylov, Write<double> residuals, Write<double> preconditioned,
                     Write<double> increments, Write<SideBlock<float>> conductances,
                     Write<SideBlock<double>> transports, Read<Flow> flow, Read<Flow> halo, Read<Cell> cells,
                     Read<Cell> halo_cells, Read<NeighborBlock> neighbors, Read<ShapeBlock> shapes, Read<Clock> clock,
                     Read<Forcing> forcing, Friction friction) {
  const double duration = clock[0].step_duration;
  const Neighborhood<Flow> all_flow{flow, halo, {forcing[0].end_elevation}};
  const Neighborhood<Cell> all_cells{cells, halo_cells, open_boundary_cell};
  // Returns the conductance and the transport.
  const auto evaluate_side = [&](std::size_t cell, std::size_t side) -> std::pair<float, double> {
    const std::uint32_t neighbor = get_side(neighbors, cell, side);
    const Cell& outside = all_cells[neighbor];
    const auto [depth, rise, minimum_depth] =
        compute_edge_column(flow[cell], all_flow[neighbor], std::max(cells[cell].bed, outside.bed));
    if (neighbor == cell || depth == 0) return {};
    const SideShape shape = shapes[cell / block_size].get_shape(cell % block_size, side);
    const Flow& moving_flow = all_flow.is_open_boundary(neighbor) ? flow[cell] : all_flow[neighbor];
    const Flow mean{0, (flow[cell].velocity_x + moving_flow.velocity_x) / 2,
                    (flow[cell].velocity_y + moving_flow.velocity_y) / 2};
    const double speed = std::sqrt(mean.velocity_x * mean.velocity_x + mean.velocity_y * mean.velocity_y);
    const double weight =
        duration * shape.length * depth /
        (std::max(depth, dry_depth) * (1 + duration * friction.linear) + duration * friction.quadratic * speed);
    const double stress = forcing[0].stress_x * shape.normal_x + forcing[0].stress_y * shape.normal_y;
    // Along the normal, between the centroids or from the centroid to the open boundary.
    const float inverse_distance = 3 * shape.length / (2 * (cells[cell].area + outside.area));
    const auto conductance = static_cast<float>(weight * depth * gravity * duration * inverse_distance);
    return {conductance, weight * (depth * get_normal_velocity(mean, shape) + duration * stress) - conductance * rise};
  };
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    double residual = 0;
    double diagonal = cells[cell].area;
    for (std::size_t side = 0; side < 3; ++side) {
      const auto [conductance, transport] = evaluate_side(cell, side);
      get_side(conductances, cell, side) = conductance;
      get_side(transports, cell, side) = transport;
      residual -= transport;
      diagonal += conductance;
    }
    krylov[cell] = {.inverse_diagonal = 1 / diagonal};
    residuals[cell] = residual;
    preconditioned[cell] = krylov[cell].inverse_diagonal * residual;
    increments[cell] = 0;
  }
}

/// Adds the implicit part to the transports, and finds the fraction of its outflow that each cell can supply.
void correct_transports(Write<double> supply_fractions, ReadWrite<SideBlock<double>> transports,
                        Read<double> increments, Read<double> halo, Read<SideBlock<float>> conductances,
                        Read<Flow> flow, Read<Cell> cells, Read<NeighborBlock> neighbors) {
  const Neighborhood<double> all_increments{increments, halo};
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    double outflow = 0;
    for (std::size_t side = 0; side < 3; ++side) {
      double& transport = get_side(transports, cell, side);
      transport -=
          get_side(conductances, cell, side) * (all_increments[get_side(neighbors, cell, side)] - increments[cell]);
      outflow += (transport + std::abs(transport)) / 2;
    }
    const double volume = get_depth(flow[cell], cells[cell]) * cells[cell].area;
    supply_fractions[cell] = outflow > volume ? volume / outflow : 1;
  }
}

/// The volume per metre of edge with which a cell's normal velocity relaxes towards its neighbour's in one step. It is
/// the dissipation of an upwind flux, limited to what is stable. Without it, velocities next to a boundary or in an
/// irregular mesh keep an error that refinement does not reduce.
double compute_damping(double cell_size, double depth, double duration) {
  return depth * std::min(duration * std::sqrt(gravity * depth), cell_size) / 2;
}

void update_flow(Write<Flow> next, ReadWrite<SideBlock<double>> transports, ReadWrite<std::uint32_t> is_wet,
                 Read<Flow> flow, Read<Flow> flow_halo, Read<double> increments, Read<double> increment_halo,
                 Read<double> fractions, Read<double> fraction_halo, Read<Cell> cells, Read<Cell> halo_cells,
                 Read<float> sizes, Read<NeighborBlock> neighbors, Read<ShapeBlock> shapes, Read<Clock> clock,
                 Read<Forcing> forcing, Friction friction) {
  const Sources sources{clock[0].step_duration, friction, forcing[0]};
  const Neighborhood<Flow> all_flow{flow, flow_halo, {forcing[0].end_elevation}};
  const Neighborhood<double> all_increments{increments, increment_halo};
  const Neighborhood<double> all_fractions{fractions, fraction_halo, 1};
  const Neighborhood<Cell> all_cells{cells, halo_cells, open_boundary_cell};
  // Returns the change of the cell's discharge times its area, along the normal and for each metre of the side.
  const auto compute_impulse = [&](std::size_t cell, std::uint32_t neighbor, const SideShape& shape) {
    const double velocity = get_normal_velocity(flow[cell], shape);
    if (neighbor == cell) {
      return -2 * velocity * compute_damping(sizes[cell], get_depth(flow[cell], cells[cell]), sources.duration);
    }
    const auto [depth, rise, minimum_depth] =
        compute_edge_column(flow[cell], all_flow[neighbor], std::max(cells[cell].bed, all_cells[neighbor].bed));
    const double pressure =
        -gravity * sources.duration * depth * (rise + (all_increments[neighbor] - increments[cell]));
    if (all_flow.is_open_boundary(neighbor)) return pressure;
    const double jump = get_normal_velocity(all_flow[neighbor], shape) - velocity;
    return pressure / 2 + jump * compute_damping(sizes[cell], minimum_depth, sources.duration);
  };
  for (std::uint32_t cell = 0; cell < cells.size(); ++cell) {
    const Flow& inside = flow[cell];
    Flow change;  // Of the volume, and of the discharge times the area.
    for (std::size_t side = 0; side < 3; ++side) {
      const std::uint32_t neighbor = get_side(neighbors, cell, side);
      const SideShape shape = shapes[cell / block_size].get_shape(cell % block_size, side);
      double& transport = get_side(transports, cell, side);
      const std::uint32_t donor = get_donor(cell, neighbor, transport);
      transport *= all_fractions[donor];
      if (neighbor >= cells.size() && transport != 0) is_wet[0] = 1;
      const double impulse = compute_impulse(cell, neighbor, shape) * shape.length;
      change.elevation -= transport;
      change.velocity_x += impulse * shape.normal_x - transport * (all_flow[donor].velocity_x - inside.velocity_x);
      change.velocity_y += impulse * shape.normal_y - transport * (all_flow[donor].velocity_y - inside.velocity_y);
    }
    const double inverse_area = 1.0 / cells[cell].area;
    const double elevation = inside.elevation + inverse_area * change.elevation;
    const double depth = elevation - cells[cell].bed;
    next[cell] = apply_sources(sources, cells[cell], inside.velocity_x, elevation,
                               depth * inside.velocity_x + inverse_area * change.velocity_x,
                               depth * inside.velocity_y + inverse_area * change.velocity_y);
  }
}

class ImplicitScheme final : public Scheme {
 public:
  ImplicitScheme(reprise::Runtime& runtime, const MeshFields& mesh, Friction friction)
      : runtime_(runtime),
        mesh_(mesh),
        friction_(friction),
        system_{runtime.create_field<SideBlock<float>>("conductances", mesh.block_tiles),
                runtime.create_field<KrylovCell>("krylov", mesh.cell_tiles),
                runtime.create_field<double>("residuals", mesh.cell_tiles),
                runtime.create_field<double>("preconditioned_residuals", mesh.cell_tiles),
                runtime.create_field<double>("matrix_products", mesh.cell_tiles),
                runtime.create_field<double>("elevation_increments", mesh.cell_tiles)},
        supply_fractions_(runtime.create_field<double>("supply_fractions", mesh.cell_tiles)) {}

  [[nodiscard]] double get_wave_courant_number() const override { return wave_courant_number; }

  void advance_flow(FlowFields& fields, reprise::Field<Flow>& next_flow, reprise::Field<Forcing> forcing,
                    const std::function<void()>& on_first_iteration) override {
    const reprise::Partition& cells = mesh_.cell_tiles;
    const reprise::Partition& blocks = mesh_.block_tiles;
    const reprise::Partition& tiles = mesh_.tile_elements;
    const reprise::SubsetList halos = mesh_.halos;
    const auto halo_cells = mesh_.halo.cells[mesh_.halo.cell_tiles];
    runtime_.launch_index<assemble_system>(mesh_.tile_count, system_.krylov[cells], system_.residuals[cells],
                                           system_.preconditioned[cells], system_.solution[cells],
                                           system_.conductances[blocks], fields.transports[blocks], fields.flow[cells],
                                           fields.flow[halos], mesh_.cells[cells], halo_cells, mesh_.neighbors[blocks],
                                           mesh_.shapes[blocks], fields.clocks[tiles], forcing[tiles], friction_);
    solve_system(runtime_, mesh_, system_, on_first_iteration);
    runtime_.launch_index<correct_transports>(mesh_.tile_count, supply_fractions_[cells], fields.transports[blocks],
                                              system_.solution[cells], system_.solution[halos],
                                              system_.conductances[blocks], fields.flow[cells], mesh_.cells[cells],
                                              mesh_.neighbors[blocks]);
    runtime_.launch_index<update_flow>(
        mesh_.tile_count, next_flow[cells], fields.transports[blocks], mesh_.is_tile_wet[tiles], fields.flow[cells],
        fields.flow[halos], system_.solution[cells], system_.solution[halos], supply_fractions_[cells],
        supply_fractions_[halos], mesh_.cells[cells], halo_cells, mesh_.cell_sizes[cells], mesh_.neighbors[blocks],
        mesh_.shapes[blocks], fields.clocks[tiles], forcing[tiles], friction_);
    std::swap(fields.flow, next_flow);
  }

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  Friction friction_;
  LinearSystem system_;
  reprise::Field<double> supply_fractions_;
};

}  // namespace

std::unique_ptr<Scheme> create_implicit_scheme(reprise::Runtime& runtime, const MeshFields& mesh, Friction friction) {
  return std::make_unique<ImplicitScheme>(runtime, mesh, friction);
}

}  // namespace coastal::solver
