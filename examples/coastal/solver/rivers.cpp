#include "solver/rivers.hpp"

#include <algorithm>
#include <cmath>

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::ReadWrite;

/// A river enters at the speed that its discharge has in the cell, at most the critical one.
void apply_discharges(ReadWrite<Flow> flow, ReadWrite<SideBlock<double>> transports,
                      ReadWrite<std::uint32_t> dry_step_count, Read<StructureSide> sides, Read<Cell> cells,
                      double duration, std::span<const double> discharges) {
  for (const StructureSide& side : sides) {
    if (side.structure.kind != StructureKind::river || side.cell >= cells.size()) continue;
    const double volume = discharges[side.structure.index] * side.structure.width * duration;
    if (volume == 0) continue;
    if (std::exchange(dry_step_count[0], 0) != 0) std::ranges::fill(transports, SideBlock<double>{});
    const Cell& cell = cells[side.cell];
    Flow& state = flow[side.cell];
    get_side(transports, side.cell, side.side) -= volume;
    const double rise = volume / cell.area;
    state.elevation += rise;
    const double depth = get_depth(state, cell);
    if (depth <= dry_depth) {
      state.velocity_x = state.velocity_y = 0;
      continue;
    }
    const double speed = std::min(volume / (duration * side.shape.length * depth), std::sqrt(gravity * depth));
    const double fraction = std::min(rise / depth, 1.0);
    state.velocity_x = std::lerp(state.velocity_x, -speed * side.shape.normal_x, fraction);
    state.velocity_y = std::lerp(state.velocity_y, -speed * side.shape.normal_y, fraction);
  }
}

}  // namespace

void add_river_water(reprise::Runtime& runtime, const MeshFields& mesh, const FlowFields& fields, double duration,
                     std::span<const double> discharges) {
  const reprise::Partition& cells = mesh.cell_tiles;
  runtime.launch_index<apply_discharges>(mesh.tile_count, fields.flow[cells], fields.transports[mesh.block_tiles],
                                         mesh.dry_step_counts[mesh.tile_elements],
                                         mesh.structure_sides[mesh.structure_tiles], mesh.cells[cells], duration,
                                         discharges);
}

}  // namespace coastal::solver
