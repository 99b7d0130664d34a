// Forward Euler substeps with hydrostatic reconstruction. Mass and normal momentum use the Rusanov flux; tangential
// momentum is upwinded with the mass flux, which keeps slow currents from being smeared at the wave speed.
//
// One task runs several substeps while its tile is in the cache. It advances the halo too, of which each substep leaves
// one layer less valid. A cell's arithmetic is the same in every tile that performs it, so the tiles agree bit for bit.
#include <algorithm>
#include <array>
#include <cmath>
#include <utility>
#include <vector>

#include "common/neighborhood.hpp"
#include "solver/explicit_kernel.hpp"
#include "solver/scheme.hpp"
#include "solver/weirs.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::ReadWrite;
using reprise::Write;

constexpr std::size_t substep_count = halo_depth;
/// Depths stay positive up to 4/3, and waves are stable up to 2.
constexpr double substep_courant_number = 1.2;

/// Keeps the outgoing Riemann invariant, so that the elevation on the edge is `elevation`.
State create_open_ghost(const State& inside, const SideShape& shape, double elevation) {
  const double inside_depth = get_edge_depth(inside.elevation, inside.bed);
  const double outside_depth = get_edge_depth(static_cast<float>(elevation), inside.bed);
  const double velocity =
      get_normal_velocity(inside, shape) +
      (inside_depth - outside_depth) * std::sqrt(gravity / std::max({inside_depth, outside_depth, dry_depth}));
  return {static_cast<float>(elevation), static_cast<float>(velocity * shape.normal_x),
          static_cast<float>(velocity * shape.normal_y), inside.bed};
}

/// Whether water may enter a dry tile of `cell_count` cells from its halo or from the open boundary.
bool has_wet_surroundings(std::size_t cell_count, Read<Flow> flow, Read<Cell> cells, Read<OpenSide> open_sides,
                          const Forcing& forcing) {
  for (std::size_t cell = cell_count; cell < cells.size(); ++cell) {
    if (may_be_wet(flow[cell], cells[cell])) return true;
  }
  const Flow boundary{std::max(forcing.start_elevation, forcing.end_elevation)};
  return std::ranges::any_of(open_sides, [&](const OpenSide& side) { return may_be_wet(boundary, cells[side.cell]); });
}

/// Corrects a substep that has treated `side` as a wall. `inside` is the cell's state before it. The face of a weir
/// reflects only the water that does not pass.
State apply_overflow(WorkBlock& block, const StructureSide& side, const State& inside, double volume) {
  const std::size_t lane = side.cell % block_size;
  const SideShape& shape = side.shape;
  const double fall = volume * block.inverse_area[lane];
  const double old_depth = get_edge_depth(block.elevation[lane], inside.bed);
  const double depth = get_edge_depth(block.elevation[lane] -= fall, inside.bed);
  const double normal = fall * (std::sqrt(gravity * get_edge_depth(inside.elevation, inside.bed)) +
                                std::abs(get_normal_velocity(inside, shape)));
  const double tangential =
      std::max(fall, 0.0) * (inside.velocity_y * shape.normal_x - inside.velocity_x * shape.normal_y);
  const double scale = depth > dry_depth ? 1 / depth : 0;
  double& velocity_x = block.velocity_x[lane];
  double& velocity_y = block.velocity_y[lane];
  velocity_x = scale * (old_depth * velocity_x + normal * shape.normal_x + tangential * shape.normal_y) + 0.0;
  velocity_y = scale * (old_depth * velocity_y + normal * shape.normal_y - tangential * shape.normal_x) + 0.0;
  return {static_cast<float>(block.elevation[lane]), static_cast<float>(velocity_x), static_cast<float>(velocity_y),
          inside.bed};
}

/// `flow` and `cells` are padded tiles. `wind` is null without a gridded wind.
void advance_tile(Write<Flow> next_flow, ReadWrite<SideBlock<double>> transports,
                  ReadWrite<std::uint32_t> dry_step_count, Read<Flow> flow, Read<Cell> cells,
                  Read<NeighborBlock> neighbors, Read<ShapeBlock> shapes, Read<std::uint32_t> thin_halo_size,
                  Read<OpenSide> open_sides, const Sources& step, Read<StructureSide> structure_sides,
                  const TileWind* wind) {
  const std::size_t cell_count = next_flow.size();
  if (dry_step_count[0] != 0 && !has_wet_surroundings(cell_count, flow, cells, open_sides, step.forcing)) {
    if (dry_step_count[0] < settled_step_count) std::ranges::copy(flow.first(cell_count), next_flow.begin());
    return;
  }
  const std::size_t block_count = count_blocks(cells.size() + open_sides.size());
  const std::span blocks = reprise::allocate_scratch<WorkBlock>(block_count);
  State* states = reprise::allocate_scratch<State>(block_count * block_size).data();
  State* next = reprise::allocate_scratch<State>(block_count * block_size).data();
  load_blocks(flow, cells.data(), blocks.data(), states);
  const Sources sources{step.duration / substep_count, step.friction, step.forcing};
  const std::array<std::size_t, substep_count> counts{cells.size(), cells.size(), cell_count + thin_halo_size[0],
                                                      cell_count};
  for (std::size_t substep = 0; substep < substep_count; ++substep) {
    const double boundary_elevation = std::lerp(step.forcing.start_elevation, step.forcing.end_elevation,
                                                static_cast<double>(substep) / substep_count);
    State* ghost = states + cells.size();
    for (const OpenSide& side : open_sides)
      *ghost++ = create_open_ghost(states[side.cell], side.shape, boundary_elevation);
    const std::span active_blocks = blocks.first(count_blocks(counts[substep]));
    if (wind != nullptr && substep + 1 == substep_count) {
      advance_blocks_with_wind(active_blocks, neighbors.data(), shapes.data(), states, next, transports, sources,
                               *wind);
    } else {
      advance_blocks(active_blocks, neighbors.data(), shapes.data(), states, next, transports, substep == 0, sources);
    }
    for (const StructureSide& side : structure_sides) {
      if (side.cell >= counts[substep] || !is_active_weir(side)) continue;
      const double volume = sources.duration * compute_explicit_overflow(Weir(side, states, cells, shapes));
      if (volume == 0) continue;
      next[side.cell] = apply_overflow(blocks[side.cell / block_size], side, states[side.cell], volume);
      if (side.cell < cell_count) get_side(transports, side.cell, side.side) += volume;
    }
    std::swap(states, next);
  }
  store_blocks(blocks.data(), next_flow);
  if (wind != nullptr) check_missing_wind(*wind, next_flow);
  for (std::size_t cell = cell_count; cell % block_size != 0; ++cell) {
    for (std::size_t side = 0; side < 3; ++side) get_side(transports, cell, side) = 0;
  }
  const auto has_transport = [](const SideBlock<double>& block) { return block != SideBlock<double>{}; };
  if (dry_step_count[0] != 0) dry_step_count[0] = std::ranges::any_of(transports, has_transport) ? 0 : 1;
}

void advance_substeps(Write<Flow> next_flow, ReadWrite<SideBlock<double>> transports,
                      ReadWrite<std::uint32_t> dry_step_count, Read<Flow> flow, Read<Cell> cells,
                      Read<NeighborBlock> neighbors, Read<ShapeBlock> shapes, Read<std::uint32_t> thin_halo_size,
                      Read<OpenSide> open_sides, const Sources& step) {
  advance_tile(next_flow, transports, dry_step_count, flow, cells, neighbors, shapes, thin_halo_size, open_sides, step,
               {}, nullptr);
}

void advance_substeps_with_weirs(Write<Flow> next_flow, ReadWrite<SideBlock<double>> transports,
                                 ReadWrite<std::uint32_t> dry_step_count, Read<Flow> flow, Read<Cell> cells,
                                 Read<NeighborBlock> neighbors, Read<ShapeBlock> shapes,
                                 Read<std::uint32_t> thin_halo_size, Read<OpenSide> open_sides, const Sources& step,
                                 Read<StructureSide> structure_sides) {
  advance_tile(next_flow, transports, dry_step_count, flow, cells, neighbors, shapes, thin_halo_size, open_sides, step,
               structure_sides, nullptr);
}

void advance_substeps_with_wind(Write<Flow> next_flow, ReadWrite<SideBlock<double>> transports,
                                ReadWrite<std::uint32_t> dry_step_count, Read<Flow> flow, Read<Cell> cells,
                                Read<NeighborBlock> neighbors, Read<ShapeBlock> shapes,
                                Read<std::uint32_t> thin_halo_size, Read<OpenSide> open_sides, const Sources& step,
                                Read<StructureSide> structure_sides, Read<WindBlock> stencils, Read<float> eastward,
                                Read<float> northward, float unit_factor) {
  const TileWind wind{stencils, eastward, northward, unit_factor, static_cast<float>(step.duration)};
  advance_tile(next_flow, transports, dry_step_count, flow, cells, neighbors, shapes, thin_halo_size, open_sides, step,
               structure_sides, &wind);
}

class ExplicitScheme final : public Scheme {
 public:
  ExplicitScheme(reprise::Runtime& runtime, const MeshFields& mesh) : runtime_(runtime), mesh_(mesh) {}

  [[nodiscard]] double get_wave_courant_number() const override { return substep_count * substep_courant_number; }

  void advance_flow(FlowFields& fields, reprise::Field<Flow>& next_flow, const Sources& sources, const WindFields* wind,
                    const std::function<void()>& on_first_iteration) override {
    const reprise::Partition& blocks = mesh_.local_block_tiles;
    const reprise::Partition& tiles = mesh_.tile_elements;
    const auto launch = [&](const auto&... accesses) {
      if (wind == nullptr)
        return launch_with_weirs<advance_substeps, advance_substeps_with_weirs>(runtime_, mesh_, accesses..., sources);
      runtime_.launch_index<advance_substeps_with_wind>(
          mesh_.tile_count, accesses..., sources, mesh_.structure_sides[mesh_.structure_tiles],
          wind->stencils[mesh_.block_tiles], wind->eastward[wind->point_tiles], wind->northward[wind->point_tiles],
          static_cast<float>(wind->unit_factor));
    };
    launch(next_flow[mesh_.cell_tiles], fields.transports[mesh_.block_tiles], mesh_.dry_step_counts[tiles],
           fields.flow[fields.padded_tiles], mesh_.get_padded_cells(), mesh_.neighbors[blocks], mesh_.shapes[blocks],
           mesh_.thin_halo_sizes[tiles], mesh_.open_sides[mesh_.open_side_tiles]);
    on_first_iteration();
    std::swap(fields.flow, next_flow);
  }

 private:
  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
};

}  // namespace

std::unique_ptr<Scheme> create_explicit_scheme(reprise::Runtime& runtime, const MeshFields& mesh) {
  return std::make_unique<ExplicitScheme>(runtime, mesh);
}

}  // namespace coastal::solver
