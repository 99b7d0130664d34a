#include "io/snapshots.hpp"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "io/netcdf_file.hpp"
#include "io/table.hpp"

namespace coastal::io {
namespace {

using reprise::Read;
using CornerIndices = std::array<std::uint32_t, 3>;

constexpr std::size_t maximum_stripe_size = std::size_t{1} << 18;
constexpr float fill_value = -9999;

void add_topology(NetcdfFile& file, Read<Location> nodes, Read<CornerIndices> patch_corners,
                  Read<std::uint32_t> origins, bool is_geographic) {
  const std::size_t cell_count = origins.size();
  // Patches repeat the nodes on their sides with identical coordinates.
  absl::flat_hash_map<std::pair<double, double>, int> indices_by_location(nodes.size());
  std::vector<int> merged_indices;
  std::vector<double> node_x;
  std::vector<double> node_y;
  for (const auto& [x, y] : nodes) {
    const auto [entry, is_new] = indices_by_location.try_emplace({x, y}, node_x.size());
    merged_indices.push_back(entry->second);
    if (!is_new) continue;
    node_x.push_back(x);
    node_y.push_back(y);
  }
  const std::size_t nodes_per_patch = nodes.size() / (cell_count / patch_corners.size());
  std::vector<int> face_nodes;
  const std::uint32_t first_origin = std::ranges::min(origins);
  for (const std::uint32_t origin : origins) {
    const std::size_t first_node = (origin - first_origin) / patch_corners.size() * nodes_per_patch;
    for (const std::uint32_t corner : patch_corners[origin % patch_corners.size()]) {
      face_nodes.push_back(merged_indices[first_node + corner]);
    }
  }
  file.dimensions.insert({{"node", node_x.size()}, {"face", cell_count}, {"face_corner", 3}});
  file.variables.push_back({"mesh",
                            {},
                            std::vector{0},
                            {{"cf_role", "mesh_topology"},
                             {"topology_dimension", 2},
                             {"node_coordinates", "node_x node_y"},
                             {"face_node_connectivity", "face_nodes"},
                             {"face_dimension", "face"}}});
  const auto add_coordinate = [&](const char* name, std::vector<double>& values, const char* angle, const char* units,
                                  const char* length) {
    file.variables.push_back(
        {name,
         {"node"},
         std::move(values),
         {{"standard_name", is_geographic ? angle : length}, {"units", is_geographic ? units : "m"}}});
  };
  add_coordinate("node_x", node_x, "longitude", "degrees_east", "projection_x_coordinate");
  add_coordinate("node_y", node_y, "latitude", "degrees_north", "projection_y_coordinate");
  file.variables.push_back({"face_nodes",
                            {"face", "face_corner"},
                            std::move(face_nodes),
                            {{"cf_role", "face_node_connectivity"}, {"start_index", 0}}});
}

void write_stripe(Read<Flow> flow, Read<TracerMasses> masses, Read<Cell> cells, Read<Location> nodes,
                  Read<CornerIndices> patch_corners, Read<std::uint32_t> origins, double time,
                  std::string_view time_units, reprise::OutputFile output, bool is_geographic) {
  NetcdfFile file;
  file.attributes = {{"Conventions", "CF-1.8 UGRID-1.0"}, {"source", "Reprise coastal model"}};
  file.dimensions = {{"time", 0}};
  add_topology(file, nodes, patch_corners, origins, is_geographic);
  file.variables.push_back(
      {"time",
       {"time"},
       std::vector{time},
       {{"standard_name", "time"}, {"units", std::string(time_units)}, {"calendar", "proleptic_gregorian"}}});

  const auto add_face_variable = [&](const char* name, const char* long_name, const char* units, bool is_static,
                                     const auto& get_value) {
    std::vector<float> values(cells.size());
    for (std::size_t cell = 0; cell < cells.size(); ++cell) {
      const bool is_defined = is_static || get_depth(flow[cell], cells[cell]) > dry_depth;
      values[cell] = is_defined ? static_cast<float>(get_value(cell)) : fill_value;
    }
    file.variables.push_back({name,
                              is_static ? std::vector<std::string>{"face"} : std::vector<std::string>({"time", "face"}),
                              std::move(values),
                              {{"long_name", long_name},
                               {"units", units},
                               {"mesh", "mesh"},
                               {"location", "face"},
                               {"_FillValue", fill_value}}});
  };
  add_face_variable("depth", "bed depth below the datum", "m", true,
                    [&](std::size_t cell) { return -cells[cell].bed; });
  add_face_variable("elevation", "water surface elevation above the datum", "m", false,
                    [&](std::size_t cell) { return flow[cell].elevation; });
  add_face_variable("velocity_x", "depth-averaged eastward velocity", "m s-1", false,
                    [&](std::size_t cell) { return flow[cell].velocity_x; });
  add_face_variable("velocity_y", "depth-averaged northward velocity", "m s-1", false,
                    [&](std::size_t cell) { return flow[cell].velocity_y; });
  for (std::size_t tracer = 0; tracer < tracer_count; ++tracer) {
    const auto [name, units] = tracer_descriptions[tracer];
    add_face_variable(name, name, units, false,
                      [&](std::size_t cell) { return masses[cell][tracer] / get_volume(flow[cell], cells[cell]); });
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

SnapshotWriter::SnapshotWriter(reprise::Runtime& runtime, const MeshFields& mesh,
                               std::filesystem::path output_directory, double start_date)
    : runtime_(runtime),
      mesh_(mesh),
      output_directory_(std::move(output_directory)),
      time_units_("seconds since " + format_date(start_date)),
      cell_stripes_(create_stripes(runtime, mesh, mesh.cells_per_patch)),
      node_stripes_(create_stripes(runtime, mesh, mesh.nodes_per_patch)) {}

void SnapshotWriter::write_snapshot(std::uint64_t step, const FlowFields& flow, reprise::Field<TracerMasses> masses) {
  const std::size_t stripe_count = cell_stripes_.get_tile_count();
  for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
    const std::string suffix = stripe_count == 1 ? "" : fmt::format("_{:04}", stripe);
    const std::string path = output_directory_ / fmt::format("snapshot_{:07}{}.nc", step, suffix);
    const reprise::Subset cells = cell_stripes_[stripe];
    runtime_.launch<write_stripe>(flow.flow[cells], masses[cells], mesh_.cells[cells],
                                  mesh_.nodes[node_stripes_[stripe]], mesh_.patch_corners[mesh_.all_patch_corners],
                                  mesh_.cell_origins[cells], flow.time, time_units_, path, mesh_.is_geographic);
  }
}

}  // namespace coastal::io
