// The arithmetic of the explicit scheme, on whole blocks so that every loop has a constant length and vectorizes.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "solver/scheme.hpp"
#include "solver/wind_stress.hpp"

namespace coastal::solver {

/// All that a flux needs of a neighbour, in one vector load. Fluxes are computed in single precision, which doubles the
/// width of the vectors, and accumulated in double precision, which conserves water.
struct alignas(16) State {
  float elevation, velocity_x, velocity_y, bed;
};

/// The cells of one block while a task advances them.
struct alignas(64) WorkBlock {
  std::array<double, block_size> elevation, velocity_x, velocity_y, inverse_area;
  std::array<float, block_size> bed, coriolis, curvature;
};

// All arrays are addressed by local index. The unused lanes of the last block are written too.

void load_blocks(std::span<const Flow> flow, const Cell* cells, WorkBlock* blocks, State* states);
/// Advances `blocks` by one substep. Adds to as many `transports` as there are, or replaces them in the first substep.
void advance_blocks(std::span<WorkBlock> blocks, const NeighborBlock* neighbors, const ShapeBlock* shapes,
                    const State* states, State* next, std::span<SideBlock<double>> transports, bool is_first_substep,
                    const Sources& sources);
/// For the last substep. Also applies the wind's stress of the whole step, while a block is in the first-level cache.
void advance_blocks_with_wind(std::span<WorkBlock> blocks, const NeighborBlock* neighbors, const ShapeBlock* shapes,
                              const State* states, State* next, std::span<SideBlock<double>> transports,
                              const Sources& sources, const TileWind& wind);
void store_blocks(const WorkBlock* blocks, std::span<Flow> flow);

}  // namespace coastal::solver
