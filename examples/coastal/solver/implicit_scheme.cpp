// Backward Euler for the gravity waves and explicit upwind advection. A linear system gives the elevation increments,
// and the increments give the transports. The new elevation is the sum of the transports, so water is conserved
// whatever the residual of the solve.
#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "common/neighborhood.hpp"
#include "common/vectorize.hpp"
#include "solver/conjugate_gradient.hpp"
#include "solver/scheme.hpp"
#include "solver/weirs.hpp"
#include "solver/wind_stress.hpp"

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
  const double wet_factor = std::max(inside_depth, outside_depth) > dry_depth ? 1 : 0;
  // The difference of the reconstructed depths would hide the bed slope from a thin film, which would then not drain.
  return {wet_factor * (inside_depth + outside_depth) / 2, outside.elevation - inside.elevation,
          wet_factor * std::min(inside_depth, outside_depth)};
}

/// One block of a tile with a copy of what lies across its sides. The copy separates the indexed accesses from the
/// vectorizable arithmetic.
struct Stencil {
  std::uint32_t first_cell = 0;
  std::uint32_t cell_count = 0;
  std::uint32_t first_open_index = 0;
  const Flow* flow = nullptr;
  const Cell* cells = nullptr;
  const NeighborBlock* neighbors = nullptr;
  const ShapeBlock* shapes = nullptr;
  alignas(64) SideBlock<double> elevation, velocity_x, velocity_y;
  SideBlock<float> edge_bed, area_sum;

  void load_block(std::size_t block, std::size_t tile_size, const Neighborhood<Flow>& all_flow,
                  const Neighborhood<Cell>& all_cells, Read<NeighborBlock> tile_neighbors,
                  Read<ShapeBlock> tile_shapes) {
    first_cell = block * block_size;
    cell_count = std::min(block_size, tile_size - first_cell);
    first_open_index = all_flow.values.size();
    flow = &all_flow[first_cell];
    cells = &all_cells[first_cell];
    neighbors = &tile_neighbors[block];
    shapes = &tile_shapes[block];
    visit_sides([&](std::size_t lane, std::size_t side, std::uint32_t neighbor) {
      const Flow& outside = all_flow[neighbor];
      const Cell& outside_cell = all_cells[neighbor];
      elevation[side][lane] = outside.elevation;
      velocity_x[side][lane] = outside.velocity_x;
      velocity_y[side][lane] = outside.velocity_y;
      edge_bed[side][lane] = std::max(cells[lane].bed, outside_cell.bed);
      area_sum[side][lane] = cells[lane].area + outside_cell.area;
    });
  }
  /// Calls `visit(lane, side, neighbor)`.
  [[gnu::flatten]] void visit_sides(const auto& visit) const {
    for (std::size_t side = 0; side < 3; ++side) {
      for (std::size_t lane = 0, count = cell_count; lane < count; ++lane) visit(lane, side, (*neighbors)[side][lane]);
    }
  }
  [[nodiscard]] Flow get_inside(std::size_t lane) const {
    return {flow[lane].elevation, flow[lane].velocity_x, flow[lane].velocity_y};
  }
  [[nodiscard]] Flow get_outside(std::size_t lane, std::size_t side) const {
    return {elevation[side][lane], velocity_x[side][lane], velocity_y[side][lane]};
  }
  [[nodiscard]] bool is_wall(std::uint32_t lane, std::uint32_t neighbor) const { return neighbor == first_cell + lane; }
  [[nodiscard]] bool is_open(std::uint32_t neighbor) const { return neighbor >= first_open_index; }
};

/// The transports are those that would occur with no change of elevation.
COASTAL_VECTORIZED void assemble_sides(const Stencil& __restrict stencil, Sources sources,
                                       SideBlock<float>& __restrict conductances,
                                       SideBlock<double>& __restrict transports) {
  const double duration = sources.duration;
  stencil.visit_sides([&](std::size_t lane, std::size_t side, std::uint32_t neighbor) {
    const Flow inside = stencil.get_inside(lane);
    const Flow outside = stencil.get_outside(lane, side);
    const SideShape shape = stencil.shapes->get_shape(lane, side);
    const auto [depth, rise, minimum_depth] = compute_edge_column(inside, outside, stencil.edge_bed[side][lane]);
    const double mean_weight =
        stencil.is_open(neighbor) ? 1 : 0.5;  // The velocity outside the boundary is stored as 0.
    const Flow mean{0, mean_weight * (inside.velocity_x + outside.velocity_x),
                    mean_weight * (inside.velocity_y + outside.velocity_y)};
    const double speed = std::sqrt(mean.velocity_x * mean.velocity_x + mean.velocity_y * mean.velocity_y);
    const double weight = (stencil.is_wall(lane, neighbor) ? 0 : duration) * shape.length * depth /
                          (std::max(depth, dry_depth) * (1 + duration * sources.friction.linear) +
                           duration * sources.friction.quadratic * speed);
    const double stress = sources.forcing.stress_x * shape.normal_x + sources.forcing.stress_y * shape.normal_y;
    // Along the normal, between the centroids or from the centroid to the open boundary.
    const float inverse_distance = 3 * shape.length / (2 * stencil.area_sum[side][lane]);
    const auto conductance = static_cast<float>(weight * depth * gravity * duration * inverse_distance);
    conductances[side][lane] = conductance;
    transports[side][lane] =
        weight * (depth * get_normal_velocity(mean, shape) + duration * stress) - conductance * rise;
  });
}

/// Writes the system for the change of elevation.
void assemble_system(Write<Equation> equations, Write<SideBlock<double>> transports, Read<Flow> flow, Read<Cell> cells,
                     Read<NeighborBlock> neighbors, Read<ShapeBlock> shapes, const Sources& sources) {
  Stencil stencil;
  for (std::size_t block = 0; block < transports.size(); ++block) {
    stencil.load_block(block, equations.size(), {flow, {sources.forcing.end_elevation}}, {cells, open_boundary_cell},
                       neighbors, shapes);
    alignas(64) SideBlock<float> conductances;
    assemble_sides(stencil, sources, conductances, transports[block]);
    for (std::size_t lane = 0, cell = stencil.first_cell; lane < stencil.cell_count; ++lane, ++cell) {
      equations[cell] = {-sum_sides(transports[block], lane),
                         {conductances[0][lane], conductances[1][lane], conductances[2][lane]},
                         cells[cell].area};
    }
  }
}

void assemble_system_with_weirs(Write<Equation> equations, Write<SideBlock<double>> transports, Read<Flow> flow,
                                Read<Cell> cells, Read<NeighborBlock> neighbors, Read<ShapeBlock> shapes,
                                const Sources& sources, Read<StructureSide> sides) {
  assemble_system(equations, transports, flow, cells, neighbors, shapes, sources);
  for (const StructureSide& side : sides) {
    if (side.cell >= equations.size() || !is_active_weir(side)) continue;
    const auto [discharge, conductance] = compute_implicit_overflow(Weir(side, flow, cells, shapes), sources.duration);
    equations[side.cell].right_side -= get_side(transports, side.cell, side.side) = discharge * sources.duration;
    equations[side.cell].conductances[side.side] = static_cast<float>(conductance * sources.duration);
  }
}

/// In the linear system, an internal weir joins its cells, and an external one is like the open boundary.
void connect_weirs(Write<NeighborBlock> coupled_neighbors, Read<NeighborBlock> neighbors, Read<StructureSide> sides) {
  std::ranges::copy(neighbors, coupled_neighbors.begin());
  for (const StructureSide& side : sides) {
    get_side(coupled_neighbors, side.cell, side.side) =
        side.structure.kind == StructureKind::external_weir ? UINT32_MAX : side.partner;
  }
}

/// Adds the implicit part to the transports, and finds the fraction of its outflow that each cell can supply.
void correct_transports(Write<double> supply_fractions, ReadWrite<SideBlock<double>> transports,
                        Read<double> increments, Read<Equation> equations, Read<Flow> flow, Read<Cell> cells,
                        Read<NeighborBlock> neighbors) {
  const Neighborhood<double> all_increments{increments};
  for (std::size_t cell = 0; cell < cells.size(); ++cell) {
    double outflow = 0;
    for (std::size_t side = 0; side < 3; ++side) {
      double& transport = get_side(transports, cell, side);
      transport -=
          equations[cell].conductances[side] * (all_increments[get_side(neighbors, cell, side)] - increments[cell]);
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

/// `differences` are those of the elevation increments, from inside to outside.
COASTAL_VECTORIZED void update_block(const Stencil& __restrict stencil, const SideBlock<double>& __restrict differences,
                                     const SideBlock<double>& __restrict transports, const float* __restrict sizes,
                                     Sources sources, Flow* __restrict next) {
  alignas(64) SideBlock<double> impulse_x;  // Change of the cell's discharge times its area.
  alignas(64) SideBlock<double> impulse_y;
  stencil.visit_sides([&](std::size_t lane, std::size_t side, std::uint32_t neighbor) {
    const Flow inside = stencil.get_inside(lane);
    const Flow outside = stencil.get_outside(lane, side);
    const SideShape shape = stencil.shapes->get_shape(lane, side);
    const auto [depth, rise, minimum_depth] = compute_edge_column(inside, outside, stencil.edge_bed[side][lane]);
    const double open_factor = stencil.is_open(neighbor) ? 1 : 0;
    const double pressure =
        -(1 + open_factor) / 2 * gravity * sources.duration * depth * (rise + differences[side][lane]);
    const double reflection = stencil.is_wall(lane, neighbor) ? -1 : 1;
    const double jump =
        (1 - open_factor) * (reflection * get_normal_velocity(outside, shape) - get_normal_velocity(inside, shape));
    const double impulse =
        (pressure + jump * compute_damping(sizes[lane], minimum_depth, sources.duration)) * shape.length;
    const double transport = transports[side][lane];
    const double inflow = std::max(-transport, 0.0);
    impulse_x[side][lane] = impulse * shape.normal_x + inflow * (outside.velocity_x - inside.velocity_x);
    impulse_y[side][lane] = impulse * shape.normal_y + inflow * (outside.velocity_y - inside.velocity_y);
  });
  for (std::size_t lane = 0; lane < stencil.cell_count; ++lane) {
    const Flow inside = stencil.get_inside(lane);
    const Cell& cell = stencil.cells[lane];
    const double inverse_area = 1.0 / cell.area;
    const double elevation = inside.elevation - inverse_area * sum_sides(transports, lane);
    const double depth = elevation - cell.bed;
    next[lane] = apply_sources(sources, cell, inside.velocity_x, elevation,
                               depth * inside.velocity_x + inverse_area * sum_sides(impulse_x, lane),
                               depth * inside.velocity_y + inverse_area * sum_sides(impulse_y, lane));
  }
}

/// The stencil has a weir as a wall, which damps the normal velocity towards zero. Returns the difference of elevation
/// whose pressure makes that the velocity of `transport` instead.
double compute_face_difference(double transport, double depth, double length, double cell_size, double duration) {
  if (depth <= dry_depth) return 0;
  const double celerity = std::sqrt(gravity * depth);
  const double velocity = std::clamp(transport / (duration * length * depth), -celerity, celerity);
  return -4 * velocity * compute_damping(cell_size, depth, duration) / (gravity * duration * depth);
}

/// `sides` are ordered by cell.
void update_flow_with_weirs(Write<Flow> next, ReadWrite<SideBlock<double>> transports,
                            ReadWrite<std::uint32_t> dry_step_count, Read<Flow> flow, Read<double> increments,
                            Read<double> fractions, Read<Cell> cells, Read<float> sizes, Read<NeighborBlock> neighbors,
                            Read<ShapeBlock> shapes, const Sources& sources, Read<StructureSide> sides) {
  auto weir = sides.begin();
  const Neighborhood<double> all_increments{increments};
  const Neighborhood<double> all_fractions{fractions, 1};
  Stencil stencil;
  alignas(64) SideBlock<double> differences;
  SideBlock<double> unlimited_transports;
  for (std::size_t block = 0; block < transports.size(); ++block) {
    stencil.load_block(block, next.size(), {flow, {sources.forcing.end_elevation}}, {cells, open_boundary_cell},
                       neighbors, shapes);
    const auto has_weir = [&] { return weir != sides.end() && weir->cell < stencil.first_cell + stencil.cell_count; };
    if (has_weir()) unlimited_transports = transports[block];
    stencil.visit_sides([&](std::size_t lane, std::size_t side, std::uint32_t neighbor) {
      const std::uint32_t cell = block * block_size + lane;
      differences[side][lane] = all_increments[neighbor] - increments[cell];
      double& transport = transports[block][side][lane];
      transport *= all_fractions[get_donor(cell, neighbor, transport)];
      if (neighbor >= next.size() && transport != 0) dry_step_count[0] = 0;
    });
    for (; has_weir(); ++weir) {
      const auto& [cell, side, partner, source_side, shape, structure] = *weir;
      const std::size_t lane = cell % block_size;
      const std::uint32_t donor = get_donor(cell, partner, unlimited_transports[side][lane]);
      // The linearized flow may have reversed.
      const bool is_possible = (partner != cell || unlimited_transports[side][lane] > 0) &&
                               flow[donor].elevation > Weir(*weir, flow, cells, shapes).crest;
      const double transport = transports[block][side][lane] =
          is_possible ? unlimited_transports[side][lane] * fractions[donor] : 0;
      differences[side][lane] = compute_face_difference(transport, get_depth(flow[cell], cells[cell]), shape.length,
                                                        sizes[cell], sources.duration);
      if (transport != 0) dry_step_count[0] = 0;
    }
    update_block(stencil, differences, transports[block], &sizes[stencil.first_cell], sources,
                 &next[stencil.first_cell]);
  }
}

void update_flow(Write<Flow> next, ReadWrite<SideBlock<double>> transports, ReadWrite<std::uint32_t> dry_step_count,
                 Read<Flow> flow, Read<double> increments, Read<double> fractions, Read<Cell> cells, Read<float> sizes,
                 Read<NeighborBlock> neighbors, Read<ShapeBlock> shapes, const Sources& sources) {
  update_flow_with_weirs(next, transports, dry_step_count, flow, increments, fractions, cells, sizes, neighbors, shapes,
                         sources, {});
}

class ImplicitScheme final : public Scheme {
 public:
  ImplicitScheme(reprise::Runtime& runtime, const MeshFields& mesh)
      : runtime_(runtime),
        mesh_(mesh),
        linear_solver_(runtime, mesh),
        equations_(runtime.create_field<Equation>("equations", mesh.deep_ghost_tiles)),
        supply_fractions_(runtime.create_field<double>("supply_fractions", mesh.thin_ghost_tiles)),
        coupled_neighbors_(mesh.neighbors) {
    if (mesh.structure_counts.weir_count == 0) return;
    const reprise::Partition& blocks = mesh.local_block_tiles;
    coupled_neighbors_ = runtime.create_field<NeighborBlock>("coupled_neighbors", blocks);
    runtime.launch_index<connect_weirs>(mesh.tile_count, coupled_neighbors_[blocks], mesh.neighbors[blocks],
                                        mesh.structure_sides[mesh.structure_tiles]);
  }

  [[nodiscard]] double get_wave_courant_number() const override { return wave_courant_number; }

  void advance_flow(FlowFields& fields, reprise::Field<Flow>& next_flow, const Sources& sources, const WindFields* wind,
                    const std::function<void()>& on_first_iteration) override {
    const reprise::Partition& cells = mesh_.cell_tiles;
    const reprise::Partition& blocks = mesh_.block_tiles;
    const reprise::Partition& tiles = mesh_.tile_elements;
    const auto flow = fields.flow[fields.padded_tiles];
    const auto neighbors = mesh_.neighbors[mesh_.local_block_tiles];
    const auto shapes = mesh_.shapes[mesh_.local_block_tiles];
    launch_with_weirs<assemble_system, assemble_system_with_weirs>(
        runtime_, mesh_, equations_[cells], fields.transports[blocks], flow, mesh_.get_padded_cells(), neighbors,
        shapes, sources);
    linear_solver_.solve_system(equations_, coupled_neighbors_, on_first_iteration);
    runtime_.launch_index<correct_transports>(mesh_.tile_count, supply_fractions_[cells], fields.transports[blocks],
                                              linear_solver_.get_solution(), equations_[cells], fields.flow[cells],
                                              mesh_.cells[cells], coupled_neighbors_[mesh_.local_block_tiles]);
    launch_with_weirs<update_flow, update_flow_with_weirs>(
        runtime_, mesh_, next_flow[cells], fields.transports[blocks], mesh_.dry_step_counts[tiles], flow,
        linear_solver_.get_solution(), supply_fractions_[fields.padded_tiles], mesh_.get_padded_cells(),
        mesh_.cell_sizes[cells], neighbors, shapes, sources);
    if (wind != nullptr) add_wind_stress(runtime_, mesh_, next_flow, *wind, sources.duration);
    std::swap(fields.flow, next_flow);
  }

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  ConjugateGradient linear_solver_;
  reprise::Field<Equation> equations_;
  reprise::Field<double> supply_fractions_;
  reprise::Field<NeighborBlock> coupled_neighbors_;
};

}  // namespace

std::unique_ptr<Scheme> create_implicit_scheme(reprise::Runtime& runtime, const MeshFields& mesh) {
  return std::make_unique<ImplicitScheme>(runtime, mesh);
}

}  // namespace coastal::solver
