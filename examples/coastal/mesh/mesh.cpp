#include "mesh/mesh.hpp"

#include <algorithm>
#include <utility>

#include "mesh/distribution.hpp"

namespace coastal::mesh {
namespace {

void classify_tile(reprise::Read<Cell> cells, reprise::Read<Flow> flow, reprise::Write<std::uint32_t> is_wet) {
  std::size_t cell = 0;
  while (cell < cells.size() && !may_be_wet(flow[cell], cells[cell])) ++cell;
  is_wet[0] = cell < cells.size() ? 1 : 0;
}

}  // namespace

Mesh create_mesh(reprise::Runtime& runtime, const MeshInput& input, const Options& options) {
  PlanService service(runtime, input, options);
  service.validate_input();
  Mesh mesh{distribute_mesh(runtime, service), {}, {}};
  mesh.stations = runtime.wait(service.query<&MeshPlan::get_stations>("get_stations"));
  mesh.transect = runtime.wait(service.query<&MeshPlan::get_transect>("get_transect"));
  return mesh;
}

void update_wet_tiles(reprise::Runtime& runtime, const MeshFields& mesh, reprise::Field<Flow> flow) {
  runtime.launch_index<classify_tile>(mesh.tile_count, mesh.cells[mesh.cell_tiles], flow[mesh.cell_tiles],
                                      mesh.is_tile_wet[mesh.tile_elements]);
}

Summary check_mesh(SourceMesh source, std::uint32_t refinement_level) {
  if (source.coordinates == Coordinates::automatic) source.coordinates = Surface::guess_coordinates(source);
  const Surface surface(source);
  const double maximum_depth = compute_bounds(source).maximum_depth;
  const TriangleMesh mesh = connect_triangles(std::move(source), surface);
  const std::size_t triangle_count = count_refined_triangles(mesh.get_triangle_count(), refinement_level);
  std::size_t boundary_count = 0;
  for (const Neighbors& neighbors : mesh.neighbors) {
    boundary_count += std::ranges::count_if(neighbors, &Neighbor::is_boundary);
  }
  // Refinement preserves nodes - edges + triangles, and 2 * edges = 3 * triangles + boundary edges.
  const std::size_t added_node_count =
      (triangle_count - mesh.get_triangle_count() + (boundary_count << refinement_level) - boundary_count) / 2;
  return {mesh.vertices.size() + added_node_count, triangle_count, maximum_depth};
}

}  // namespace coastal::mesh
