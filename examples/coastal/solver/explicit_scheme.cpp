// Forward Euler substeps with hydrostatic reconstruction. Mass and normal momentum use the Rusanov flux; tangential
// momentum is upwinded with the mass flux, which keeps slow currents from being smeared at the wave speed.
//
// One task runs several substeps while its tile is in the cache. It advances the halo too, one layer less in each
// substep. A cell's arithmetic is the same in every tile that performs it, so the tiles agree bit for bit.
#include <algorithm>
#include <array>
#include <cmath>
#include <utility>
#include <vector>

#include "common/neighborhood.hpp"
#include "solver/explicit_kernel.hpp"
#include "solver/scheme.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::ReadWrite;
using reprise::Write;

constexpr std::size_t substep_count = halo_depth;
/// Depths stay positive up to 4/3, and waves are stable up to 2.
constexpr double substep_courant_number = 1.2;

struct alignas(64) AlignedStates {
  std::array<State, block_size> states;
};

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

/// Whether water may enter a dry tile from its halo or from the open boundary.
bool has_wet_surroundings(Read<Flow> halo, Read<Cell> cells, Read<Cell> halo_cells, Read<std::uint32_t> ordinals,
                          Read<OpenSide> open_sides, const Forcing& forcing) {
  for (std::size_t index = 0; index < halo.size(); ++index) {
    if (may_be_wet(halo[ordinals[index]], halo_cells[index])) return true;
  }
  const Flow boundary{std::max(forcing.start_elevation, forcing.end_elevation)};
  return std::ranges::any_of(open_sides, [&](const OpenSide& side) {
    return may_be_wet(boundary, Neighborhood<Cell>{cells, halo_cells}[side.cell]);
  });
}

void advance_substeps(Write<Flow> next_flow, ReadWrite<SideBlock<double>> transports,
                      ReadWrite<std::uint32_t> dry_step_count, Read<Flow> flow, Read<Flow> halo, Read<Cell> cells,
                      Read<NeighborBlock> neighbors, Read<ShapeBlock> shapes, Read<LayerOffsets> layer_offsets,
                      Read<Cell> halo_cells, Read<std::uint32_t> halo_ordinals, Read<NeighborBlock> halo_neighbors,
                      Read<ShapeBlock> halo_shapes, Read<OpenSide> open_sides, const Sources& step) {
  if (dry_step_count[0] != 0 &&
      !has_wet_surroundings(halo, cells, halo_cells, halo_ordinals, open_sides, step.forcing)) {
    if (dry_step_count[0] < settled_step_count) std::ranges::copy(flow, next_flow.begin());
    return;
  }
  const auto cell_count = static_cast<std::uint32_t>(cells.size());
  thread_local std::vector<AlignedStates> state_buffer;
  thread_local std::vector<WorkBlock> blocks;
  thread_local std::vector<Flow> halo_flow;
  const std::size_t state_block_count = count_blocks(cell_count + halo.size() + open_sides.size()) + 1;
  state_buffer.resize(std::max(state_buffer.size(), 2 * state_block_count));
  blocks.resize(std::max(blocks.size(), state_block_count));
  halo_flow.resize(halo.size());
  auto* states = reinterpret_cast<State*>(state_buffer.data());
  State* next = states + state_block_count * block_size;
  for (std::size_t index = 0; index < halo.size(); ++index) halo_flow[index] = halo[halo_ordinals[index]];
  const CellRange own_range{0, std::span(blocks).first(neighbors.size()), neighbors.data(), shapes.data()};
  CellRange halo_range{cell_count, std::span(blocks).subspan(neighbors.size()), halo_neighbors.data(),
                       halo_shapes.data()};
  load_range(own_range, flow, cells.data(), states);
  load_range(halo_range, halo_flow, halo_cells.data(), states);
  const Sources sources{step.duration / substep_count, step.friction, step.forcing};
  for (std::size_t substep = 0; substep < substep_count; ++substep) {
    const double boundary_elevation = std::lerp(step.forcing.start_elevation, step.forcing.end_elevation,
                                                static_cast<double>(substep) / substep_count);
    State* ghost = states + cell_count + halo.size();
    for (const OpenSide& side : open_sides)
      *ghost++ = create_open_ghost(states[side.cell], side.shape, boundary_elevation);
    halo_range.blocks = halo_range.blocks.first(count_blocks(layer_offsets[0][halo_depth - 1 - substep]));
    advance_range(own_range, states, next, transports.data(), substep == 0, sources);
    advance_range(halo_range, states, next, nullptr, substep == 0, sources);
    std::swap(states, next);
  }
  store_range(own_range, next_flow);
  const auto has_transport = [](const SideBlock<double>& block) { return block != SideBlock<double>{}; };
  if (dry_step_count[0] != 0) dry_step_count[0] = std::ranges::any_of(transports, has_transport) ? 0 : 1;
}

class ExplicitScheme final : public Scheme {
 public:
  ExplicitScheme(reprise::Runtime& runtime, const MeshFields& mesh) : runtime_(runtime), mesh_(mesh) {}

  [[nodiscard]] double get_wave_courant_number() const override { return substep_count * substep_courant_number; }

  void advance_flow(FlowFields& fields, reprise::Field<Flow>& next_flow, const Sources& sources,
                    const std::function<void()>& on_first_iteration) override {
    const reprise::Partition& cells = mesh_.cell_tiles;
    const reprise::Partition& blocks = mesh_.block_tiles;
    const reprise::Partition& tiles = mesh_.tile_elements;
    const HaloFields& halo = mesh_.halo;
    runtime_.launch_index<advance_substeps>(
        mesh_.tile_count, next_flow[cells], fields.transports[blocks], mesh_.dry_step_counts[tiles], fields.flow[cells],
        fields.flow[mesh_.halos], mesh_.cells[cells], mesh_.neighbors[blocks], mesh_.shapes[blocks],
        halo.layer_offsets[tiles], halo.cells[halo.cell_tiles], halo.ordinals[halo.cell_tiles],
        halo.neighbors[halo.block_tiles], halo.shapes[halo.block_tiles], halo.open_sides[halo.open_side_tiles],
        sources);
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
