#include "io/ugrid.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace coastal::io {
namespace {

using reprise::Read;

struct FaceVariable {
  const char* name;
  const char* long_name;
  const char* units;
};

constexpr std::array<FaceVariable, 4> flow_variables{{{"depth", "bed depth below the datum", "m"},
                                                      {"elevation", "water surface elevation above the datum", "m"},
                                                      {"velocity_x", "depth-averaged eastward velocity", "m s-1"},
                                                      {"velocity_y", "depth-averaged northward velocity", "m s-1"}}};

FaceVariable get_face_variable(std::size_t variable) {
  if (variable < flow_variables.size()) return flow_variables[variable];
  const auto [name, units] = tracer_descriptions[variable - flow_variables.size()];
  return {name, name, units};
}

}  // namespace

MergedNodes merge_nodes(Read<Location> nodes) {
  absl::flat_hash_map<std::pair<double, double>, int> indices_by_location(nodes.size());
  MergedNodes merged;
  for (const auto& [x, y] : nodes) {
    const auto [entry, is_new] = indices_by_location.try_emplace({x, y}, merged.x.size());
    merged.indices.push_back(entry->second);
    if (!is_new) continue;
    merged.x.push_back(x);
    merged.y.push_back(y);
  }
  return merged;
}

void compute_face_nodes(const MergedNodes& nodes, int first_index, Read<CornerIndices> patch_corners,
                        Read<std::uint32_t> origins, std::span<FaceNodes> face_nodes) {
  if (origins.empty()) return;
  const auto cells_per_patch = static_cast<std::uint32_t>(patch_corners.size());
  const std::size_t nodes_per_patch = nodes.indices.size() / (origins.size() / cells_per_patch);
  const std::uint32_t first_origin = std::ranges::min(origins);
  for (std::size_t cell = 0; cell < origins.size(); ++cell) {
    const std::size_t first_node = (origins[cell] - first_origin) / cells_per_patch * nodes_per_patch;
    std::ranges::transform(patch_corners[origins[cell] % cells_per_patch], face_nodes[cell].begin(),
                           [&](std::uint32_t corner) { return first_index + nodes.indices[first_node + corner]; });
  }
}

void compute_face_values(std::size_t variable, Read<Flow> flow, Read<TracerMasses> masses, Read<Cell> cells,
                         reprise::Write<float> values) {
  const auto assign_wet_cells = [&](const auto& get_value) {
    for (std::size_t cell = 0; cell < cells.size(); ++cell) {
      values[cell] = get_depth(flow[cell], cells[cell]) > dry_depth ? static_cast<float>(get_value(cell)) : fill_value;
    }
  };
  if (variable == 0) {
    std::ranges::transform(cells, values.begin(), [](const Cell& cell) { return -cell.bed; });
  } else if (variable < flow_variables.size()) {
    const auto member = std::array{&Flow::elevation, &Flow::velocity_x, &Flow::velocity_y}[variable - 1];
    assign_wet_cells([&](std::size_t cell) { return flow[cell].*member; });
  } else {
    const std::size_t tracer = variable - flow_variables.size();
    assign_wet_cells([&](std::size_t cell) { return masses[cell][tracer] / get_volume(flow[cell], cells[cell]); });
  }
}

const char* get_face_variable_name(std::size_t variable) { return get_face_variable(variable).name; }

std::vector<std::string> get_face_dimensions(std::size_t variable) {
  return variable == 0 ? std::vector<std::string>{"face"} : std::vector<std::string>({"time", "face"});
}

reprise::Attributes describe_face_variable(std::size_t variable) {
  const auto [name, long_name, units] = get_face_variable(variable);
  return {{"long_name", long_name},
          {"units", units},
          {"mesh", "mesh"},
          {"location", "face"},
          {"_FillValue", double{fill_value}}};
}

reprise::Attributes describe_coordinate(bool is_x, bool is_geographic) {
  if (!is_geographic)
    return {{"standard_name", is_x ? "projection_x_coordinate" : "projection_y_coordinate"}, {"units", "m"}};
  return {{"standard_name", is_x ? "longitude" : "latitude"}, {"units", is_x ? "degrees_east" : "degrees_north"}};
}

reprise::Attributes describe_time(std::string_view units) {
  return {{"standard_name", "time"}, {"units", std::string(units)}, {"calendar", "proleptic_gregorian"}};
}

reprise::Attributes describe_face_nodes() { return {{"cf_role", "face_node_connectivity"}, {"start_index", 0}}; }

reprise::Attributes describe_mesh() {
  return {{"cf_role", "mesh_topology"},
          {"topology_dimension", 2},
          {"node_coordinates", "node_x node_y"},
          {"face_node_connectivity", "face_nodes"},
          {"face_dimension", "face"}};
}

reprise::Attributes describe_snapshot() {
  return {{"Conventions", "CF-1.8 UGRID-1.0"}, {"source", "Reprise coastal model"}};
}

}  // namespace coastal::io
