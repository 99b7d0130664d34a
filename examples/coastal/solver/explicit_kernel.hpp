// The arithmetic of the explicit scheme, on whole blocks so that every loop has a constant length and vectorizes.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "solver/scheme.hpp"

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

/// Consecutive cells of a tile or of its halo.
struct CellRange {
  std::uint32_t first_index = 0;  ///< Local index of the first cell.
  std::span<WorkBlock> blocks;
  const NeighborBlock* neighbors = nullptr;
  const ShapeBlock* shapes = nullptr;
};

// `states` and `next` are addressed by local index. The unused lanes of a range's last block are written too.

void load_range(const CellRange& range, std::span<const Flow> flow, const Cell* cells, State* states);
/// Advances `range` by one substep. Adds to `transports` unless it is null, or replaces them in the first substep.
void advance_range(const CellRange& range, const State* states, State* next, SideBlock<double>* transports,
                   bool is_first_substep, const Sources& sources);
void store_range(const CellRange& range, std::span<Flow> flow);

}  // namespace coastal::solver
