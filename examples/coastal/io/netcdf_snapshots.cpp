#include <fmt/format.h>

#include <utility>

#include "io/netcdf_file.hpp"
#include "io/snapshots.hpp"
#include "io/ugrid.hpp"

namespace coastal::io {
namespace {

using reprise::Read;

void write_stripe(Read<Flow> flow, Read<TracerMasses> masses, Read<Cell> cells, Read<Location> patch_nodes,
                  Read<CornerIndices> patch_corners, Read<std::uint32_t> origins, double time,
                  std::string_view time_units, reprise::OutputFile output, bool is_geographic) {
  MergedNodes nodes = merge_nodes(patch_nodes);
  std::vector<FaceNodes> face_nodes(cells.size());
  compute_face_nodes(nodes, 0, patch_corners, origins, face_nodes);
  std::vector<int> corners;
  for (const FaceNodes& face : face_nodes) corners.insert(corners.end(), face.begin(), face.end());

  NetcdfFile file;
  file.attributes = describe_snapshot();
  file.dimensions = {{"time", 0}, {"node", nodes.x.size()}, {"face", cells.size()}, {"face_corner", 3}};
  file.variables.push_back({"mesh", {}, std::vector{0}, describe_mesh()});
  file.variables.push_back({"node_x", {"node"}, std::move(nodes.x), describe_coordinate(true, is_geographic)});
  file.variables.push_back({"node_y", {"node"}, std::move(nodes.y), describe_coordinate(false, is_geographic)});
  file.variables.push_back({"face_nodes", {"face", "face_corner"}, std::move(corners), describe_face_nodes()});
  file.variables.push_back({"time", {"time"}, std::vector{time}, describe_time(time_units)});
  for (std::size_t variable = 0; variable < face_variable_count; ++variable) {
    std::vector<float> values(cells.size());
    compute_face_values(variable, flow, masses, cells, values);
    file.variables.push_back({get_face_variable_name(variable), get_face_dimensions(variable), std::move(values),
                              describe_face_variable(variable)});
  }
  write_netcdf_file(file, output.staging_path);
}

/// A stripe is a run of whole tiles, because only those hold whole patches.
reprise::Partition create_stripes(reprise::Runtime& runtime, const MeshFields& mesh, std::size_t elements_per_patch) {
  const reprise::Partition& tiles = mesh.cell_tiles;
  std::vector<std::size_t> sizes(1 + (tiles.get_element_count() - 1) / maximum_stripe_size);
  for (std::size_t tile = 0; tile < mesh.tile_count; ++tile) {
    const std::size_t cell_count = tiles.get_offset(tile + 1) - tiles.get_offset(tile);
    if (cell_count == 0) continue;
    const std::size_t stripe = (tiles.get_offset(tile) + cell_count / 2) * sizes.size() / tiles.get_element_count();
    sizes[stripe] += cell_count / mesh.cells_per_patch * elements_per_patch;
  }
  std::erase(sizes, 0);
  return runtime.create_partition(sizes);
}

}  // namespace

SnapshotWriter create_netcdf_writer(reprise::Runtime& runtime, const MeshFields& mesh, const std::string& time_units) {
  const reprise::Partition cell_stripes = create_stripes(runtime, mesh, mesh.cells_per_patch);
  const reprise::Partition node_stripes = create_stripes(runtime, mesh, mesh.nodes_per_patch);
  return [=, &runtime, &mesh](const std::string& stem, const FlowFields& flow, reprise::Field<TracerMasses> masses) {
    const std::size_t stripe_count = cell_stripes.get_tile_count();
    for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
      const std::string path = stem + (stripe_count == 1 ? ".nc" : fmt::format("_{:04}.nc", stripe));
      const reprise::Subset cells = cell_stripes[stripe];
      runtime.launch<write_stripe>(flow.flow[cells], masses[cells], mesh.cells[cells], mesh.nodes[node_stripes[stripe]],
                                   mesh.patch_corners[mesh.all_patch_corners], mesh.cell_origins[cells], flow.time,
                                   time_units, path, mesh.is_geographic);
    }
  };
}

}  // namespace coastal::io
