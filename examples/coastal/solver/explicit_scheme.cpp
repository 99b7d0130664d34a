// Forward Euler substeps with hydrostatic reconstruction. Mass and normal momentum use the Rusanov flux; tangential
// momentum is upwinded with the mass flux, which keeps slow currents from being smeared at the wave speed.
//
// One task runs several substeps while its tile is in the cache. It advances the halo too, one layer less in each
// substep. A cell's arithmetic is the same in every tile that performs it, so the tiles agree bit for bit.
#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <utility>
#include <vector>

#include "common/neighborhood.hpp"
#include "common/vectorize.hpp"
#include "solver/scheme.hpp"

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::ReadWrite;
using reprise::Write;

constexpr std::size_t substep_count = 4;
static_assert(substep_count % halo_depth == 0, "a task runs halo_depth substeps");
/// Depths stay positive up to 4/3, and waves are stable up to 2.
constexpr double substep_courant_number = 1.2;
constexpr float minimum_flux_depth = dry_depth;

/// All that a flux needs of a cell, in one vector load. Fluxes are computed in single precision, which doubles the
/// width of the vectors, and accumulated in double precision, which conserves water.
struct alignas(16) State {
  float elevation, velocity_x, velocity_y, bed;

  /// GCC 12 does not vectorize a loop that copies a whole structure.
  [[nodiscard]] State copy_members() const { return {elevation, velocity_x, velocity_y, bed}; }
};

State create_state(const Flow& flow, float bed) {
  return {static_cast<float>(flow.elevation), static_cast<float>(flow.velocity_x), static_cast<float>(flow.velocity_y),
          bed};
}

/// What crosses a side during a substep.
struct Flux {
  float transport = 0;  ///< Volume that leaves the cell.
  float impulse_x = 0;  ///< Change of the cell's discharge times its area.
  float impulse_y = 0;
};

/// Both cells of an edge compute its flux, which costs less than scattering it. Their transports are exactly opposite.
Flux compute_flux(State inside, State outside, bool is_wall, const SideShape& shape, float duration) {
  constexpr float acceleration = gravity;
  // Hydrostatic reconstruction. The rise is taken from the levels, because a deep bed would round it away.
  const float bed = std::max(inside.bed, outside.bed);
  const float inside_level = std::max(inside.elevation, bed);
  const float outside_level = std::max(outside.elevation, bed);
  const float rise = outside_level - inside_level;
  const float inside_depth = inside_level - bed;
  const float outside_depth = outside_level - bed;
  const float inside_velocity = get_normal_velocity(inside, shape);
  const float unreflected_velocity = get_normal_velocity(outside, shape);
  const float outside_velocity = is_wall ? -unreflected_velocity : unreflected_velocity;
  const float inside_discharge = inside_depth * inside_velocity;
  const float outside_discharge = outside_depth * outside_velocity;
  const float depth = std::max(inside_depth, outside_depth);
  const float speed = std::sqrt(acceleration * depth) + std::max(std::abs(inside_velocity), std::abs(outside_velocity));
  const float weight = (depth > minimum_flux_depth ? duration / 2 : 0.0F) * shape.length;

  const float transport = weight * (inside_discharge + outside_discharge - speed * rise);
  const float normal = weight * (inside_discharge * inside_velocity + outside_discharge * outside_velocity -
                                 speed * (outside_discharge - inside_discharge) +
                                 acceleration / 2 * rise * (outside_depth + inside_depth));
  const float upwind_x = transport > 0 ? inside.velocity_x : outside.velocity_x;
  const float upwind_y = transport > 0 ? inside.velocity_y : outside.velocity_y;
  const float tangential = transport * (upwind_y * shape.normal_x - upwind_x * shape.normal_y);
  return {transport, tangential * shape.normal_y - normal * shape.normal_x,
          -(tangential * shape.normal_x + normal * shape.normal_y)};
}

/// Consecutive cells of a tile or of its halo.
struct CellRange {
  std::uint32_t first_index = 0;  ///< Local index of `cells[0]`.
  std::span<const Cell> cells;
  const NeighborBlock* neighbors = nullptr;
  const ShapeBlock* shapes = nullptr;
};

struct alignas(64) FluxBlock {
  SideBlock<float> transports, impulse_x, impulse_y;
};

void compute_fluxes(const CellRange& range, const State* __restrict states, float duration,
                    FluxBlock& __restrict fluxes) {
  const NeighborBlock& neighbors = *range.neighbors;
  const std::uint32_t count = range.cells.size();
  // The copy separates the indexed accesses from the vectorizable arithmetic.
  alignas(64) SideBlock<State> outside;
  for (std::size_t lane = 0; lane < count; ++lane) {
    for (std::size_t side = 0; side < 3; ++side)
      std::memcpy(&outside[side][lane], &states[neighbors[side][lane]], sizeof(State));
  }
  const State* inside = states + range.first_index;
  for (std::uint32_t lane = 0; lane < count; ++lane) {
#pragma GCC unroll 3
    for (std::size_t side = 0; side < 3; ++side) {
      const Flux flux = compute_flux(inside[lane].copy_members(), outside[side][lane].copy_members(),
                                     neighbors[side][lane] == range.first_index + lane,
                                     range.shapes->get_shape(lane, side), duration);
      fluxes.transports[side][lane] = flux.transport;
      fluxes.impulse_x[side][lane] = flux.impulse_x;
      fluxes.impulse_y[side][lane] = flux.impulse_y;
    }
  }
}

/// Advances `flow`, which belongs to the cells of `range`, and adds to their `transports`. They fit into one block.
COASTAL_VECTORIZED void advance_block(const CellRange& range, Flow* __restrict flow, const State* __restrict states,
                                      State* __restrict next, SideBlock<double>& __restrict transports,
                                      const Sources& sources) {
  FluxBlock fluxes;
  compute_fluxes(range, states, static_cast<float>(sources.duration), fluxes);
  next += range.first_index;
  for (std::size_t lane = 0; lane < range.cells.size(); ++lane) {
#pragma GCC unroll 3
    for (std::size_t side = 0; side < 3; ++side) transports[side][lane] += fluxes.transports[side][lane];
    const Cell& cell = range.cells[lane];
    const double inverse_area = 1.0 / cell.area;
    const double depth = get_depth(flow[lane], cell);
    const Flow result = apply_sources(sources, cell, flow[lane].velocity_x,
                                      flow[lane].elevation - inverse_area * sum_sides(fluxes.transports, lane),
                                      depth * flow[lane].velocity_x + inverse_area * sum_sides(fluxes.impulse_x, lane),
                                      depth * flow[lane].velocity_y + inverse_area * sum_sides(fluxes.impulse_y, lane));
    flow[lane] = {result.elevation, result.velocity_x, result.velocity_y};
    next[lane] = create_state(result, cell.bed);
  }
}

COASTAL_VECTORIZED void load_states(std::span<const Cell> cells, const Flow* __restrict flow,
                                    State* __restrict states) {
  for (std::size_t cell = 0; cell < cells.size(); ++cell) states[cell] = create_state(flow[cell], cells[cell].bed);
}

template <class T>
void prefetch_object(const T& object) {
  constexpr std::size_t cache_line_size = 64;
  for (std::size_t offset = 0; offset < sizeof(T); offset += cache_line_size) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset);
  }
}

/// `transports` is empty if they are not needed.
void advance_range(const CellRange& range, Flow* flow, const State* states, State* next,
                   std::span<SideBlock<double>> transports, const Sources& sources) {
  SideBlock<double> discarded_transports{};
  for (std::uint32_t first = 0; first < range.cells.size(); first += block_size) {
    const std::size_t block = first / block_size;
    // A block is read in an order that the hardware prefetcher does not follow.
    if (first + block_size < range.cells.size()) {
      prefetch_object(range.neighbors[block + 1]);
      prefetch_object(range.shapes[block + 1]);
    }
    advance_block(
        {range.first_index + first, range.cells.subspan(first, std::min(block_size, range.cells.size() - first)),
         range.neighbors + block, range.shapes + block},
        flow + first, states, next, transports.empty() ? discarded_transports : transports[block], sources);
  }
}

/// Keeps the outgoing Riemann invariant, so that the elevation on the edge is `elevation`.
State create_open_ghost(const State& inside, const SideShape& shape, double elevation) {
  const double inside_depth = get_edge_depth(inside.elevation, inside.bed);
  const double outside_depth = get_edge_depth(static_cast<float>(elevation), inside.bed);
  const double velocity =
      get_normal_velocity(inside, shape) +
      (inside_depth - outside_depth) * std::sqrt(gravity / std::max({inside_depth, outside_depth, dry_depth}));
  return create_state({elevation, velocity * shape.normal_x, velocity * shape.normal_y}, inside.bed);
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
                      Read<ShapeBlock> halo_shapes, Read<OpenSide> open_sides, const Sources& step,
                      std::uint64_t first_substep) {
  std::ranges::copy(flow, next_flow.begin());
  if (dry_step_count[0] != 0 && !has_wet_surroundings(halo, cells, halo_cells, halo_ordinals, open_sides, step.forcing))
    return;
  if (first_substep == 0 || dry_step_count[0] != 0) std::ranges::fill(transports, SideBlock<double>{});
  const auto cell_count = static_cast<std::uint32_t>(cells.size());
  const std::size_t state_count = cell_count + halo.size() + open_sides.size();
  thread_local std::vector<State> buffer;
  buffer.resize(std::max(buffer.size(), 2 * state_count));
  State* states = buffer.data();
  State* next = states + state_count;
  thread_local std::vector<Flow> halo_flow;
  halo_flow.resize(halo.size());
  for (std::size_t index = 0; index < halo.size(); ++index) halo_flow[index] = halo[halo_ordinals[index]];
  load_states(cells, flow.data(), states);
  load_states(halo_cells, halo_flow.data(), states + cell_count);
  const Sources sources{step.duration / substep_count, step.friction, step.forcing};
  for (std::size_t substep = 0; substep < halo_depth; ++substep) {
    const std::uint32_t halo_count = layer_offsets[0][halo_depth - 1 - substep];
    const double boundary_elevation = std::lerp(step.forcing.start_elevation, step.forcing.end_elevation,
                                                static_cast<double>(first_substep + substep) / substep_count);
    State* ghost = states + cell_count + halo.size();
    for (const OpenSide& side : open_sides)
      *ghost++ = create_open_ghost(states[side.cell], side.shape, boundary_elevation);
    advance_range({0, cells, neighbors.data(), shapes.data()}, next_flow.data(), states, next, transports, sources);
    advance_range({cell_count, halo_cells.first(halo_count), halo_neighbors.data(), halo_shapes.data()},
                  halo_flow.data(), states, next, {}, sources);
    std::swap(states, next);
  }
  const auto has_transport = [](const SideBlock<double>& block) { return block != SideBlock<double>{}; };
  if (dry_step_count[0] != 0 && std::ranges::any_of(transports, has_transport)) dry_step_count[0] = 0;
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
    for (std::uint64_t substep = 0; substep < substep_count; substep += halo_depth) {
      runtime_.launch_index<advance_substeps>(
          mesh_.tile_count, next_flow[cells], fields.transports[blocks], mesh_.dry_step_counts[tiles],
          fields.flow[cells], fields.flow[mesh_.halos], mesh_.cells[cells], mesh_.neighbors[blocks],
          mesh_.shapes[blocks], halo.layer_offsets[tiles], halo.cells[halo.cell_tiles], halo.ordinals[halo.cell_tiles],
          halo.neighbors[halo.block_tiles], halo.shapes[halo.block_tiles], halo.open_sides[halo.open_side_tiles],
          sources, substep);
      if (substep == 0) on_first_iteration();
      std::swap(fields.flow, next_flow);
    }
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
