#include "input_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "common/record_reader.hpp"

namespace coastal {

void check_discharge_count(const std::string& mesh_name, const StructureCounts& structures,
                           const io::ForcingOptions& forcing) {
  const std::size_t discharge_count = io::count_discharges(forcing);
  if (discharge_count == structures.river_count) return;
  throw InputError(fmt::format(
      "{}: the mesh has {} rivers, but {} discharges are given; {}", mesh_name, structures.river_count, discharge_count,
      discharge_count < structures.river_count
          ? "each river needs a discharge column in --forcing or a value in --discharge, unless "
            "--close-flux-boundaries makes it a wall"
          : "a river is a land boundary of type 22, or an open one that --open-boundaries names"));
}

std::string check_forcing_effect(const std::string& mesh_name, const DepthRange& depths,
                                 const StructureCounts& structures, const io::ForcingOptions& forcing) {
  const io::ForcingRange range = io::compute_forcing_range(forcing);
  const double boundary_depth = depths.open_boundary_maximum;
  const bool is_boundary_wet = boundary_depth + std::max(range.maximum_elevation, 0.0) > dry_depth;
  if (depths.maximum <= dry_depth && !is_boundary_wet && structures.river_count == 0) {
    throw InputError(
        fmt::format("{}: the mesh has no water: its greatest depth is {} m, and depths are positive downwards",
                    mesh_name, depths.maximum));
  }
  if (range.minimum_elevation == 0 && range.maximum_elevation == 0) {
    return range.has_wind_or_river ? "" : "the forcing is zero at all times, so the water stays at rest";
  }
  if (is_boundary_wet) return "";
  std::string problem = fmt::format(
      "{}: the tide has no effect, because {}", mesh_name,
      std::isinf(boundary_depth) ? "the mesh has no open boundary"
                                 : fmt::format("the open boundary is dry: its greatest depth is {} m", boundary_depth));
  if (!range.has_wind_or_river) throw InputError(problem + ", and there is no other forcing");
  return problem;
}

}  // namespace coastal
