#include "solver/explicit_kernel.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "common/vectorize.hpp"

namespace coastal::solver {
namespace {

constexpr float minimum_flux_depth = dry_depth;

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

struct alignas(64) StateBlock {
  std::array<float, block_size> elevation, velocity_x, velocity_y, bed;

  [[nodiscard]] State get_state(std::size_t lane) const {
    return {elevation[lane], velocity_x[lane], velocity_y[lane], bed[lane]};
  }
};

struct alignas(64) FluxBlock {
  SideBlock<float> transports, impulse_x, impulse_y;
};

void round_states(const WorkBlock& __restrict block, StateBlock& __restrict states) {
  for (std::size_t lane = 0; lane < block_size; ++lane) {
    states.elevation[lane] = static_cast<float>(block.elevation[lane]);
    states.velocity_x[lane] = static_cast<float>(block.velocity_x[lane]);
    states.velocity_y[lane] = static_cast<float>(block.velocity_y[lane]);
    states.bed[lane] = block.bed[lane];
  }
}

void store_states(const WorkBlock& __restrict block, State* __restrict states) {
  StateBlock rounded;
  round_states(block, rounded);
  for (std::size_t lane = 0; lane < block_size; ++lane) states[lane] = rounded.get_state(lane);
}

void compute_fluxes(std::uint32_t first_index, const WorkBlock& __restrict block,
                    const NeighborBlock& __restrict neighbors, const ShapeBlock& __restrict shapes,
                    const State* __restrict states, float duration, FluxBlock& __restrict fluxes) {
  // The copy separates the indexed accesses from the vectorizable arithmetic.
  alignas(64) SideBlock<State> gathered;
  for (std::size_t side = 0; side < 3; ++side) {
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < block_size; ++lane)
      std::memcpy(&gathered[side][lane], &states[neighbors[side][lane]], sizeof(State));
  }
  StateBlock inside;
  round_states(block, inside);
  for (std::uint32_t lane = 0; lane < block_size; ++lane) {
#pragma GCC unroll 3
    for (std::size_t side = 0; side < 3; ++side) {
      // GCC 12 does not vectorize a loop that copies a whole structure.
      const State& outside = gathered[side][lane];
      const Flux flux =
          compute_flux(inside.get_state(lane), {outside.elevation, outside.velocity_x, outside.velocity_y, outside.bed},
                       neighbors[side][lane] == first_index + lane, shapes.get_shape(lane, side), duration);
      fluxes.transports[side][lane] = flux.transport;
      fluxes.impulse_x[side][lane] = flux.impulse_x;
      fluxes.impulse_y[side][lane] = flux.impulse_y;
    }
  }
}

void apply_fluxes(WorkBlock& __restrict block, const FluxBlock& __restrict fluxes, Sources sources) {
  for (std::size_t lane = 0; lane < block_size; ++lane) {
    const Cell cell{0, block.bed[lane], block.coriolis[lane], block.curvature[lane]};
    const double inverse_area = block.inverse_area[lane];
    const double depth = get_depth({block.elevation[lane]}, cell);
    const Flow result =
        apply_sources(sources, cell, block.velocity_x[lane],
                      block.elevation[lane] - inverse_area * sum_sides(fluxes.transports, lane),
                      depth * block.velocity_x[lane] + inverse_area * sum_sides(fluxes.impulse_x, lane),
                      depth * block.velocity_y[lane] + inverse_area * sum_sides(fluxes.impulse_y, lane));
    block.elevation[lane] = result.elevation;
    block.velocity_x[lane] = result.velocity_x;
    block.velocity_y[lane] = result.velocity_y;
  }
}

void add_transports(SideBlock<double>& __restrict transports, const FluxBlock& __restrict fluxes,
                    bool is_first_substep) {
  for (std::size_t side = 0; side < 3; ++side) {
    if (is_first_substep) {
      for (std::size_t lane = 0; lane < block_size; ++lane) transports[side][lane] = fluxes.transports[side][lane];
    } else {
      for (std::size_t lane = 0; lane < block_size; ++lane) transports[side][lane] += fluxes.transports[side][lane];
    }
  }
}

void load_block(WorkBlock& __restrict block, const Flow* __restrict flow, const Cell* __restrict cells,
                std::size_t count) {
  for (std::size_t lane = 0; lane < count; ++lane) {
    block.elevation[lane] = flow[lane].elevation;
    block.velocity_x[lane] = flow[lane].velocity_x;
    block.velocity_y[lane] = flow[lane].velocity_y;
    block.inverse_area[lane] = 1.0 / cells[lane].area;
    block.bed[lane] = cells[lane].bed;
    block.coriolis[lane] = cells[lane].coriolis;
    block.curvature[lane] = cells[lane].curvature;
  }
}

void store_block(const WorkBlock& __restrict block, Flow* __restrict flow, std::size_t count) {
  for (std::size_t lane = 0; lane < count; ++lane)
    flow[lane] = {block.elevation[lane], block.velocity_x[lane], block.velocity_y[lane]};
}

void advance_each_block(std::span<WorkBlock> blocks, const NeighborBlock* neighbors, const ShapeBlock* shapes,
                        const State* states, State* next, std::span<SideBlock<double>> transports,
                        bool is_first_substep, const Sources& sources, const auto& after_block) {
  for (std::uint32_t index = 0; index < blocks.size(); ++index) {
    // A block is read in an order that the hardware prefetcher does not follow.
    if (index + 1 < blocks.size()) {
      prefetch_object(neighbors[index + 1]);
      prefetch_object(shapes[index + 1]);
    }
    const std::uint32_t first_index = index * block_size;
    WorkBlock& block = blocks[index];
    FluxBlock fluxes;
    compute_fluxes(first_index, block, neighbors[index], shapes[index], states, static_cast<float>(sources.duration),
                   fluxes);
    if (index < transports.size()) add_transports(transports[index], fluxes, is_first_substep);
    apply_fluxes(block, fluxes, sources);
    store_states(block, next + first_index);
    after_block(index);
  }
}

void accelerate_block(WorkBlock& __restrict block, const TileWind& wind, std::size_t index) {
  alignas(64) FloatBlock depths, changes_x, changes_y;
  for (std::size_t lane = 0; lane < block_size; ++lane)
    depths[lane] = static_cast<float>(block.elevation[lane]) - block.bed[lane];
  compute_wind_changes(wind, index, depths, changes_x, changes_y);
  for (std::size_t lane = 0; lane < block_size; ++lane) {
    block.velocity_x[lane] += changes_x[lane];
    block.velocity_y[lane] += changes_y[lane];
  }
}

}  // namespace

COASTAL_VECTORIZED void load_blocks(std::span<const Flow> flow, const Cell* cells, WorkBlock* blocks, State* states) {
  for (std::size_t first = 0; first < flow.size(); first += block_size) {
    WorkBlock& block = blocks[first / block_size];
    if (flow.size() - first < block_size) block = {};
    load_block(block, &flow[first], cells + first, std::min(block_size, flow.size() - first));
    store_states(block, states + first);
  }
}

COASTAL_VECTORIZED void advance_blocks(std::span<WorkBlock> blocks, const NeighborBlock* neighbors,
                                       const ShapeBlock* shapes, const State* states, State* next,
                                       std::span<SideBlock<double>> transports, bool is_first_substep,
                                       const Sources& sources) {
  advance_each_block(blocks, neighbors, shapes, states, next, transports, is_first_substep, sources,
                     [](std::size_t) {});
}

COASTAL_VECTORIZED void advance_blocks_with_wind(std::span<WorkBlock> blocks, const NeighborBlock* neighbors,
                                                 const ShapeBlock* shapes, const State* states, State* next,
                                                 std::span<SideBlock<double>> transports, const Sources& sources,
                                                 const TileWind& wind) {
  advance_each_block(blocks, neighbors, shapes, states, next, transports, false, sources,
                     [&](std::size_t index) { accelerate_block(blocks[index], wind, index); });
}

COASTAL_VECTORIZED void store_blocks(const WorkBlock* blocks, std::span<Flow> flow) {
  for (std::size_t first = 0; first < flow.size(); first += block_size) {
    store_block(blocks[first / block_size], &flow[first], std::min(block_size, flow.size() - first));
  }
}

}  // namespace coastal::solver
