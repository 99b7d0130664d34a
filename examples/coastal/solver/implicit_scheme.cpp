// Backward Euler for the gravity waves and explicit upwind advection. A linear system gives the elevation increments,
// and the increments give the transports. The new elevation is the sum of the transports, so water is conserved
// whatever the residual of the solve.
#include <algorithm>
#include <cmath>
#include <utility>

#include "common/edge_loop.hpp"
#include "solver/conjugate_gradient.hpp"
#include "solver/scheme.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::ReadWrite;
using reprise::Write;

/// Twice the step of the explicit scheme, or eight of its substeps.
constexpr double wave_courant_number = 9.6;

struct EdgeColumn {
  double depth = 0;  ///< 0 if both sides are dry.
  double rise = 0;   ///< Of the surface, from left to right.
  double minimum_depth = 0;
};

EdgeColumn compute_edge_column(const Flow& left, const Flow& right, const EdgeShape& shape) {
  const double left_depth = get_edge_depth(left.elevation, shape.bed);
  const double right_depth = get_edge_depth(right.elevation, shape.bed);
  if (std::max(left_depth, right_depth) <= dry_depth) return {};
  // The difference of the reconstructed depths would hide the bed slope from a thin film, which would then not drain.
  return {(left_depth + right_depth) / 2, right.elevation - left.elevation, std::min(left_depth, right_depth)};
}

/// Writes the transports that would occur with no change of elevation, and the system for that change.
void assemble_system(Write<KrylovCell> krylov, Write<double> preconditioned, Write<double> increments,
                     Write<double> conductances, Write<double> transports, Read<Flow> flow, Read<Flow> halo,
                     Read<Cell> cells, Read<EdgeRanges> ranges, Read<Edge> edges, Read<EdgeShape> shapes,
                     Read<float> distances, Read<Clock> clock, Read<Forcing> forcing, Friction friction) {
  const double duration = clock[0].step_duration;
  for (std::size_t cell = 0; cell < cells.size(); ++cell) krylov[cell] = {.inverse_diagonal = cells[cell].area};
  const auto add_edge = [&](std::size_t edge, std::uint32_t left, RightCell right, const Flow& right_flow) {
    const EdgeShape shape = shapes[edge];
    const auto [depth, rise, minimum_depth] = compute_edge_column(flow[left], right_flow, shape);
    const Flow& moving_flow = edge < ranges[0].open_begin ? right_flow : flow[left];
    const Flow mean{0, (flow[left].velocity_x + moving_flow.velocity_x) / 2,
                    (flow[left].velocity_y + moving_flow.velocity_y) / 2};
    const double speed = std::sqrt(mean.velocity_x * mean.velocity_x + mean.velocity_y * mean.velocity_y);
    const double weight =
        duration * shape.length * depth /
        (std::max(depth, dry_depth) * (1 + duration * friction.linear) + duration * friction.quadratic * speed);
    const double stress = forcing[0].stress_x * shape.normal_x + forcing[0].stress_y * shape.normal_y;
    const double conductance = weight * depth * gravity * duration / distances[edge];
    const double transport =
        weight * (depth * get_normal_velocity(mean, shape) + duration * stress) - conductance * rise;
    conductances[edge] = conductance;
    transports[edge] = transport;
    krylov[left].residual -= transport;
    krylov[left].inverse_diagonal += conductance;
    if (!right) return;
    krylov[*right].residual += transport;
    krylov[*right].inverse_diagonal += conductance;
  };
  visit_edges(ranges[0], edges, add_edge, Neighborhood<Flow>{flow, halo, {forcing[0].end_elevation}});
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    krylov[cell].inverse_diagonal = 1 / krylov[cell].inverse_diagonal;
    preconditioned[cell] = krylov[cell].inverse_diagonal * krylov[cell].residual;
    increments[cell] = 0;
  }
}

/// Adds the implicit part to the transports, and finds the fraction of its outflow that each cell can supply.
void correct_transports(Write<double> supply_fractions, ReadWrite<double> transports, Read<double> increments,
                        Read<double> halo, Read<double> conductances, Read<Flow> flow, Read<Cell> cells,
                        Read<EdgeRanges> ranges, Read<Edge> edges) {
  const std::span<double> outflows = supply_fractions;
  std::ranges::fill(outflows, 0.0);
  const auto correct_edge = [&](std::size_t edge, std::uint32_t left, RightCell right, double right_increment) {
    const double transport = transports[edge] -= conductances[edge] * (right_increment - increments[left]);
    outflows[left] += std::max(transport, 0.0);
    if (right) outflows[*right] -= std::min(transport, 0.0);
  };
  visit_edges(ranges[0], edges, correct_edge, Neighborhood<double>{increments, halo});
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    const double volume = get_depth(flow[cell], cells[cell]) * cells[cell].area;
    supply_fractions[cell] = outflows[cell] > volume ? volume / outflows[cell] : 1;
  }
}

/// The volume per metre of edge with which a cell's normal velocity relaxes towards its neighbour's in one step. It is
/// the dissipation of an upwind flux, limited to what is stable. Without it, velocities next to a boundary or in an
/// irregular mesh keep an error that refinement does not reduce.
double compute_damping(double cell_size, double depth, double duration) {
  return depth * std::min(duration * std::sqrt(gravity * depth), cell_size) / 2;
}

void update_flow(Write<Flow> next, ReadWrite<double> transports, ReadWrite<std::uint32_t> is_wet, Read<Flow> flow,
                 Read<Flow> flow_halo, Read<double> increments, Read<double> increment_halo, Read<double> fractions,
                 Read<double> fraction_halo, Read<Cell> cells, Read<float> sizes, Read<EdgeRanges> ranges,
                 Read<Edge> edges, Read<EdgeShape> shapes, Read<Clock> clock, Read<Forcing> forcing,
                 Friction friction) {
  const Sources sources{clock[0].step_duration, friction, forcing[0]};
  // Until the last loop, `next` holds each cell's change of volume and of discharge times area.
  std::ranges::fill(next, Flow{});
  const auto add_side = [&](std::uint32_t cell, const EdgeShape& shape, double inflow, const Flow& source,
                            double impulse) {
    next[cell].elevation += inflow;
    next[cell].velocity_x +=
        impulse * shape.length * shape.normal_x + std::max(inflow, 0.0) * (source.velocity_x - flow[cell].velocity_x);
    next[cell].velocity_y +=
        impulse * shape.length * shape.normal_y + std::max(inflow, 0.0) * (source.velocity_y - flow[cell].velocity_y);
  };
  const auto add_edge = [&](std::size_t edge, std::uint32_t left, RightCell right, const Flow& right_flow,
                            double right_increment, double right_fraction) {
    const EdgeShape shape = shapes[edge];
    const double transport = transports[edge] *= transports[edge] > 0 ? fractions[left] : right_fraction;
    const auto [depth, rise, minimum_depth] = compute_edge_column(flow[left], right_flow, shape);
    const bool is_open = edge >= ranges[0].open_begin;
    const double pressure =
        (is_open ? -1 : -0.5) * gravity * sources.duration * depth * (rise + (right_increment - increments[left]));
    const double jump = is_open ? 0 : get_normal_velocity(right_flow, shape) - get_normal_velocity(flow[left], shape);
    add_side(left, shape, -transport, right_flow,
             pressure + jump * compute_damping(sizes[left], minimum_depth, sources.duration));
    if (right) {
      add_side(*right, shape, transport, flow[left],
               pressure - jump * compute_damping(sizes[*right], minimum_depth, sources.duration));
    }
    if (!right && depth > 0) is_wet[0] = 1;
  };
  visit_edges(ranges[0], edges, add_edge, Neighborhood<Flow>{flow, flow_halo, {forcing[0].end_elevation}},
              Neighborhood<double>{increments, increment_halo}, Neighborhood<double>{fractions, fraction_halo, 1});
  for (std::size_t wall = ranges[0].wall_begin; wall < ranges[0].end; ++wall) {
    const std::uint32_t cell = edges[wall].left;
    const double damping = compute_damping(sizes[cell], get_depth(flow[cell], cells[cell]), sources.duration);
    add_side(cell, shapes[wall], 0, {}, -2 * damping * get_normal_velocity(flow[cell], shapes[wall]));
  }
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    const double inverse_area = 1.0 / cells[cell].area;
    const double elevation = flow[cell].elevation + inverse_area * next[cell].elevation;
    const double depth = elevation - cells[cell].bed;
    next[cell] = apply_sources(sources, cells[cell], flow[cell].velocity_x, elevation,
                               depth * flow[cell].velocity_x + inverse_area * next[cell].velocity_x,
                               depth * flow[cell].velocity_y + inverse_area * next[cell].velocity_y);
  }
}

class ImplicitScheme final : public Scheme {
 public:
  ImplicitScheme(reprise::Runtime& runtime, const MeshFields& mesh, Friction friction)
      : runtime_(runtime),
        mesh_(mesh),
        friction_(friction),
        system_{runtime.create_field<double>("conductances", mesh.edge_tiles),
                runtime.create_field<KrylovCell>("krylov", mesh.cell_tiles),
                runtime.create_field<double>("preconditioned_residuals", mesh.cell_tiles),
                runtime.create_field<double>("elevation_increments", mesh.cell_tiles)},
        supply_fractions_(runtime.create_field<double>("supply_fractions", mesh.cell_tiles)) {}

  [[nodiscard]] double get_wave_courant_number() const override { return wave_courant_number; }

  void advance_flow(FlowFields& fields, reprise::Field<Flow>& next_flow, reprise::Field<Forcing> forcing,
                    const std::function<void()>& on_first_iteration) override {
    const reprise::Partition& cells = mesh_.cell_tiles;
    const reprise::Partition& edges = mesh_.edge_tiles;
    const reprise::Partition& tiles = mesh_.tile_elements;
    const reprise::SubsetList halos = mesh_.halos;
    runtime_.launch_index<assemble_system>(
        mesh_.tile_count, system_.krylov[cells], system_.preconditioned[cells], system_.solution[cells],
        system_.conductances[edges], fields.transports[edges], fields.flow[cells], fields.flow[halos],
        mesh_.cells[cells], mesh_.edge_ranges[tiles], mesh_.edges[edges], mesh_.edge_shapes[edges],
        mesh_.edge_distances[edges], fields.clocks[tiles], forcing[tiles], friction_);
    solve_system(runtime_, mesh_, system_, on_first_iteration);
    runtime_.launch_index<correct_transports>(mesh_.tile_count, supply_fractions_[cells], fields.transports[edges],
                                              system_.solution[cells], system_.solution[halos],
                                              system_.conductances[edges], fields.flow[cells], mesh_.cells[cells],
                                              mesh_.edge_ranges[tiles], mesh_.edges[edges]);
    runtime_.launch_index<update_flow>(
        mesh_.tile_count, next_flow[cells], fields.transports[edges], mesh_.is_tile_wet[tiles], fields.flow[cells],
        fields.flow[halos], system_.solution[cells], system_.solution[halos], supply_fractions_[cells],
        supply_fractions_[halos], mesh_.cells[cells], mesh_.cell_sizes[cells], mesh_.edge_ranges[tiles],
        mesh_.edges[edges], mesh_.edge_shapes[edges], fields.clocks[tiles], forcing[tiles], friction_);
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
