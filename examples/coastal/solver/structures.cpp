#include "solver/structures.hpp"

#include <algorithm>
#include <cmath>

namespace coastal::solver {
namespace {

using reprise::Read;
using reprise::ReadWrite;

/// The volume that flows over a broad-crested weir, whose crest is at least as high as the beds. It at most equalizes
/// the levels, and takes at most a third of the head, because a cell has three sides.
double compute_overflow(const Structure& weir, double crest, double upper_elevation, double lower_elevation,
                        double area, double duration) {
  const double upper_head = upper_elevation - crest;
  const double lower_head = std::max(lower_elevation - crest, 0.0);
  if (upper_head <= dry_depth) return 0;
  const double critical_depth = 2 * upper_head / 3;
  const double discharge =
      lower_head < critical_depth
          ? weir.supercritical_coefficient * critical_depth * std::sqrt(gravity * critical_depth)
          : weir.subcritical_coefficient * lower_head * std::sqrt(2 * gravity * (upper_head - lower_head));
  return std::min({discharge * weir.width * duration, (upper_head - lower_head) * area / 2, upper_head * area / 3});
}

/// The two sides of an internal weir compute exactly opposite volumes.
void compute_volumes(reprise::Write<double> volumes, Read<StructureSide> sides, Read<Flow> flow, Read<Cell> cells,
                     double duration, std::span<const double> discharges) {
  for (std::size_t index = 0; index < sides.size(); ++index) {
    const StructureSide& side = sides[index];
    const Structure& structure = side.structure;
    const Cell& cell = cells[side.cell];
    const double inside = flow[side.cell].elevation;
    if (structure.kind == StructureKind::river) {
      volumes[index] = -discharges[structure.river] * structure.width * duration;
    } else if (structure.kind == StructureKind::external_weir) {
      const double crest = std::max(structure.crest, cell.bed);
      volumes[index] = compute_overflow(structure, crest, inside, crest, cell.area, duration);
    } else {
      const Cell& partner = cells[side.partner];
      const double outside = flow[side.partner].elevation;
      const double volume =
          compute_overflow(structure, std::max({structure.crest, cell.bed, partner.bed}), std::max(inside, outside),
                           std::min(inside, outside), std::min(cell.area, partner.area), duration);
      volumes[index] = inside > outside ? volume : -volume;
    }
  }
}

/// A river enters at the speed that its discharge has in the cell, at most the critical one. An overflow has none.
void apply_volumes(ReadWrite<Flow> flow, ReadWrite<SideBlock<double>> transports,
                   ReadWrite<std::uint32_t> dry_step_count, Read<double> volumes, Read<StructureSide> sides,
                   Read<Cell> cells, double duration) {
  for (std::size_t index = 0; index < sides.size(); ++index) {
    if (volumes[index] == 0) continue;
    if (std::exchange(dry_step_count[0], 0) != 0) std::ranges::fill(transports, SideBlock<double>{});
    const StructureSide& side = sides[index];
    const Cell& cell = cells[side.cell];
    Flow& state = flow[side.cell];
    get_side(transports, side.cell, side.side) += volumes[index];
    const double rise = -volumes[index] / cell.area;
    state.elevation += rise;
    const double depth = get_depth(state, cell);
    if (depth <= dry_depth) {
      state.velocity_x = state.velocity_y = 0;
    } else if (rise > 0) {
      const double speed =
          side.structure.kind != StructureKind::river
              ? 0
              : std::min(-volumes[index] / (duration * side.shape.length * depth), std::sqrt(gravity * depth));
      const double fraction = std::min(rise / depth, 1.0);
      state.velocity_x = std::lerp(state.velocity_x, -speed * side.shape.normal_x, fraction);
      state.velocity_y = std::lerp(state.velocity_y, -speed * side.shape.normal_y, fraction);
    }
  }
}

}  // namespace

Structures::Structures(reprise::Runtime& runtime, const MeshFields& mesh)
    : runtime_(runtime),
      mesh_(mesh),
      volumes_(runtime.create_field<double>("structure_volumes", mesh.structure_tiles)) {}

void Structures::exchange_water(const FlowFields& fields, double duration, std::span<const double> discharges) {
  const reprise::Partition& cells = mesh_.cell_tiles;
  const reprise::Partition& sides = mesh_.structure_tiles;
  // Only internal weirs need a second halo exchange.
  const auto flow =
      mesh_.structure_counts.internal_weir_count > 0 ? fields.flow[fields.padded_tiles] : fields.flow[cells];
  runtime_.launch_index<compute_volumes>(mesh_.tile_count, volumes_[sides], mesh_.structure_sides[sides], flow,
                                         mesh_.get_padded_cells(), duration, discharges);
  runtime_.launch_index<apply_volumes>(mesh_.tile_count, fields.flow[cells], fields.transports[mesh_.block_tiles],
                                       mesh_.dry_step_counts[mesh_.tile_elements], volumes_[sides],
                                       mesh_.structure_sides[sides], mesh_.cells[cells], duration);
}

}  // namespace coastal::solver
