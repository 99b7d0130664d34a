// Both functions throw InputError unless a saved state fits the mesh.
#pragma once

#include <fmt/format.h>

#include <cmath>
#include <string>

#include "common/fields.hpp"
#include "common/record_reader.hpp"

namespace coastal::state {

inline void check_cell_count(const std::string& path, std::size_t saved_count, const MeshFields& mesh) {
  if (saved_count == mesh.cell_tiles.get_element_count()) return;
  throw InputError(
      fmt::format("{} has {} triangles, but the mesh has {}; give the --mesh and --refine of the saved run", path,
                  saved_count, mesh.cell_tiles.get_element_count()));
}

inline void check_cell(const Cell& cell, double saved_area, double saved_bed, const Flow& flow,
                       const TracerMasses& masses) {
  const double bed_tolerance = 1e-6 * (1 + std::abs(cell.bed));
  if (!(std::abs(saved_area / cell.area - 1) < 1e-6 && std::abs(saved_bed - cell.bed) < bed_tolerance)) {
    throw InputError(
        fmt::format("the initial state is of another mesh: a triangle of area {} m2 and depth {} m has {:.7g} m2 and "
                    "{:.7g} m there",
                    cell.area, -cell.bed, saved_area, -saved_bed));
  }
  const double sum = flow.elevation + flow.velocity_x + flow.velocity_y + masses[0] + masses[1] + masses[2];
  if (!std::isfinite(sum) || flow.elevation < cell.bed - 0.5) {
    throw InputError(fmt::format(
        "the initial state has a value that is not finite, or an elevation below the bed: elevation {} m, bed {} m",
        flow.elevation, cell.bed));
  }
}

}  // namespace coastal::state
