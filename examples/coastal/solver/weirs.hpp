// The flow over a weir, which both schemes compute inside their step.
//
// A scheme's flux through an ordinary edge is linear in the level at the edge: `discharge + admittance * (level in the
// cell - level at the edge)`. A weir has a level on each face, and the weir equation links them. A steady flow thus has
// exactly the head loss of that equation, and a weir without a loss is an ordinary edge, and as stable.
#pragma once

#include "common/fields.hpp"
#include "solver/scheme.hpp"

namespace coastal::solver {

/// The water in the cell on one side of a weir.
struct WeirFace {
  double elevation = 0;
  double bed = 0;
  double normal_velocity = 0;  ///< Towards the weir.
  double length = 0;
  double area = 0;  ///< Of the cell.
};

struct Weir {
  /// `states` has a Flow, or the like, for each local index.
  Weir(const StructureSide& side, const auto& states, std::span<const Cell> cells, std::span<const ShapeBlock> shapes)
      : structure(side.structure) {
    const auto get_face = [&](std::uint32_t cell, std::uint32_t side_index) {
      const SideShape shape = shapes[cell / block_size].get_shape(cell % block_size, side_index);
      return WeirFace{states[cell].elevation, cells[cell].bed, get_normal_velocity(states[cell], shape), shape.length,
                      cells[cell].area};
    };
    inside = get_face(side.cell, side.side);
    outside = structure.has_partner() ? get_face(side.partner, structure.index) : inside;
    crest = std::max<double>({structure.crest, inside.bed, outside.bed});
  }

  Structure structure;
  WeirFace inside, outside;
  double crest;  ///< At least as high as the beds.
};

struct Overflow {
  double discharge = 0;    ///< Out of the cell, in m3/s. The two sides of a weir compute exactly opposite ones.
  double conductance = 0;  ///< About its derivative by the difference of the levels.
};

/// For a substep, in which it drains a cell no faster than an ordinary edge does.
double compute_explicit_overflow(const Weir& weir);
Overflow compute_implicit_overflow(const Weir& weir, double duration);

/// False for a river, and for a side of the last halo layer whose partner lies outside the halo.
inline bool is_active_weir(const StructureSide& side) {
  return side.structure.kind == StructureKind::external_weir || side.partner != side.cell;
}

/// Launches `WeirTask`, whose last parameter is the structure sides, for each tile of a mesh with weirs. Any other mesh
/// launches `Task`, and saves that access.
template <auto Task, auto WeirTask>
void launch_with_weirs(reprise::Runtime& runtime, const MeshFields& mesh, const auto&... arguments) {
  if (mesh.structure_counts.weir_count == 0) {
    runtime.launch_index<Task>(mesh.tile_count, arguments...);
  } else {
    runtime.launch_index<WeirTask>(mesh.tile_count, arguments..., mesh.structure_sides[mesh.structure_tiles]);
  }
}

}  // namespace coastal::solver
