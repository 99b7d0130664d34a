#include "mesh/mesh.hpp"

#include <algorithm>
#include <utility>

#include "mesh/distribution.hpp"

namespace coastal::mesh {
namespace {

/// Only a tile in which water has moved is searched.
void classify_tile(reprise::Read<Cell> cells, reprise::Read<Flow> flow,
                   reprise::ReadWrite<std::uint32_t> dry_step_count) {
  if (dry_step_count[0] == 0) {
    for (std::size_t cell = 0; cell < cells.size(); ++cell) {
      if (may_be_wet(flow[cell], cells[cell])) return;
    }
  }
  dry_step_count[0] = std::min(dry_step_count[0] + 1, settled_step_count);
}

Probe locate_probe(reprise::Read<std::uint32_t> origins, std::uint64_t first_cell, Probe probe) {
  probe.cell = first_cell + (std::ranges::find(origins, probe.cell) - origins.begin());
  return probe;
}

/// Replaces the origin of each probe with the index of its cell.
reprise::Future<std::vector<Probe>> locate_probes(reprise::Runtime& runtime, const MeshFields& mesh,
                                                  const std::vector<Probe>& probes) {
  std::vector<reprise::Future<Probe>> results;
  for (const Probe& probe : probes) {
    std::size_t tile = 0;
    while (mesh.cell_tiles.get_offset(tile + 1) <= probe.cell) ++tile;
    results.push_back(runtime.launch<locate_probe>(mesh.cell_origins[mesh.cell_tiles[tile]],
                                                   mesh.cell_tiles.get_offset(tile), probe));
  }
  return runtime.gather(results);
}

}  // namespace

Mesh create_mesh(reprise::Runtime& runtime, const MeshInput& input, const Options& options) {
  PlanService service(runtime, input, options);
  std::vector<std::string> warnings = service.validate_input();
  auto stations = service.query<&MeshPlan::get_stations>("get_stations");
  auto transect = service.query<&MeshPlan::get_transect>("get_transect");
  MeshFields fields = distribute_mesh(runtime, service);
  stations = locate_probes(runtime, fields, runtime.wait(stations));
  transect = locate_probes(runtime, fields, runtime.wait(transect));
  return {std::move(fields), runtime.wait(stations), runtime.wait(transect), std::move(warnings)};
}

void update_wet_tiles(reprise::Runtime& runtime, const MeshFields& mesh, reprise::Field<Flow> flow) {
  runtime.launch_index<classify_tile>(mesh.tile_count, mesh.cells[mesh.cell_tiles], flow[mesh.cell_tiles],
                                      mesh.dry_step_counts[mesh.tile_elements]);
}

}  // namespace coastal::mesh
