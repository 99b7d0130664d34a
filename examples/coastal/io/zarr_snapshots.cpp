// The variables are temporary fields, so that the checksum does not include them.
#include <memory>
#include <numeric>
#include <optional>

#include "io/connected_topology.hpp"
#include "io/dates.hpp"
#include "io/snapshots.hpp"

namespace coastal::io {
namespace {

using reprise::Read;
using reprise::Write;

/// A run that version 0.4.0 or earlier has started replays counts without this bit, and must repeat its launches. Its
/// snapshots keep repeating the nodes on the side of a tile in the adjacent tiles.
constexpr std::size_t is_connected_bit = std::size_t{1} << 63;

std::size_t count_nodes(Read<Location> patch_nodes) { return merge_nodes(patch_nodes).x.size() | is_connected_bit; }

void compute_topology(Write<FaceNodes> face_nodes, Write<double> node_x, Write<double> node_y,
                      Read<Location> patch_nodes, Read<std::uint32_t> origins,
                      std::span<const CornerIndices> patch_corners, std::span<const int> first_nodes,
                      reprise::PointIndex tile) {
  const MergedNodes nodes = merge_nodes(patch_nodes);
  std::ranges::copy(nodes.x, node_x.begin());
  std::ranges::copy(nodes.y, node_y.begin());
  compute_face_nodes(nodes, first_nodes[tile.value], {patch_corners.data(), patch_corners.size()}, origins, face_nodes);
}

class ZarrWriter {
 public:
  ZarrWriter(reprise::Runtime& runtime, const MeshFields& mesh, std::string time_units)
      : runtime_(runtime),
        mesh_(mesh),
        time_units_(std::move(time_units)),
        patch_corners_(runtime.read(mesh.patch_corners[mesh.all_patch_corners])),
        scalar_tiles_(runtime.create_partition(1, 1)),
        first_nodes_(mesh.tile_count) {
    const std::vector<std::size_t> node_counts =
        runtime.wait(runtime.gather(runtime.launch_index<count_nodes>(mesh.tile_count, mesh.nodes[mesh.node_tiles])));
    if ((node_counts[0] & is_connected_bit) != 0) {
      node_tiles_ = topology_.emplace(runtime, mesh, patch_corners_).get_node_tiles();
      return;
    }
    node_tiles_ = runtime.create_partition(node_counts);
    std::exclusive_scan(node_counts.begin(), node_counts.end(), first_nodes_.begin(), 0);
  }

  void operator()(const std::string& stem, const FlowFields& flow, reprise::Field<TracerMasses> masses) {
    add_mesh_variable();
    const auto time = add_variable<double>("time", scalar_tiles_, {"time"}, describe_time(time_units_));
    runtime_.write(time[scalar_tiles_[0]], {&flow.time, 1});
    add_topology();
    for (std::size_t variable = 0; variable < face_variable_count; ++variable) {
      add_face_variable(variable, get_face_dimensions(variable), flow, masses);
      if (variables_.back().dimensions.size() == 2) variables_.back().shape = {1, mesh_.cell_tiles.get_element_count()};
    }
    runtime_.save_fields(stem + ".zarr", variables_, describe_snapshot());
    destroy_variables(variables_);
  }

  /// Fields that do not change are neither computed nor sent again for a later record.
  void append_record(const std::string& path, const FlowFields& flow, reprise::Field<TracerMasses> masses) {
    if (constants_.empty()) {
      add_mesh_variable();
      add_topology();
      add_face_variable(0, {"face"}, flow, masses);
      constants_ = std::exchange(variables_, {});
    }
    for (std::size_t variable = 1; variable < face_variable_count; ++variable)
      add_face_variable(variable, {"face"}, flow, masses);
    runtime_.append_fields(path, variables_, flow.time,
                           {.time_units = time_units_,
                            .calendar = "proleptic_gregorian",
                            .constants = constants_,
                            .attributes = describe_snapshot()});
    destroy_variables(variables_);
  }

  void destroy_constants() { destroy_variables(constants_); }

 private:
  void add_mesh_variable() { add_variable<int>("mesh", scalar_tiles_, {"one"}, describe_mesh()); }

  void add_topology() {
    const auto face_nodes =
        add_variable<FaceNodes>("face_nodes", mesh_.cell_tiles, {"face", "face_corner"}, describe_face_nodes());
    const auto node_x =
        add_variable<double>("node_x", node_tiles_, {"node"}, describe_coordinate(true, mesh_.is_geographic));
    const auto node_y =
        add_variable<double>("node_y", node_tiles_, {"node"}, describe_coordinate(false, mesh_.is_geographic));
    if (topology_) return topology_->write_topology(face_nodes, node_x, node_y);
    const reprise::Partition& tiles = mesh_.cell_tiles;
    runtime_.launch_index<compute_topology>(
        mesh_.tile_count, face_nodes[tiles], node_x[node_tiles_], node_y[node_tiles_], mesh_.nodes[mesh_.node_tiles],
        mesh_.cell_origins[tiles], patch_corners_, first_nodes_, reprise::point_index);
  }

  void add_face_variable(std::size_t variable, const std::vector<std::string>& dimensions, const FlowFields& flow,
                         reprise::Field<TracerMasses> masses) {
    const reprise::Partition& tiles = mesh_.cell_tiles;
    const auto values =
        add_variable<float>(get_face_variable_name(variable), tiles, dimensions, describe_face_variable(variable));
    runtime_.launch_index<compute_face_values>(mesh_.tile_count, variable, flow.flow[tiles], masses[tiles],
                                               mesh_.cells[tiles], values[tiles]);
  }

  void destroy_variables(std::vector<reprise::NamedField>& variables) {
    for (const reprise::NamedField& variable : std::exchange(variables, {}))
      runtime_.destroy_dynamic_field(variable.field, reprise::CallSite::get_current());
  }

  template <class T>
  reprise::Field<T> add_variable(const std::string& name, const reprise::Partition& tiles,
                                 const std::vector<std::string>& dimensions, const reprise::Attributes& attributes) {
    const auto field = runtime_.create_field<T>("snapshot " + name, tiles);
    variables_.emplace_back(name, field, dimensions, attributes);
    return field;
  }

  reprise::Runtime& runtime_;
  const MeshFields& mesh_;
  std::string time_units_;
  std::vector<CornerIndices> patch_corners_;
  reprise::Partition scalar_tiles_;
  std::optional<ConnectedTopology> topology_;
  reprise::Partition node_tiles_;
  std::vector<int> first_nodes_;
  std::vector<reprise::NamedField> variables_;
  std::vector<reprise::NamedField> constants_;  ///< Of a history.
};

}  // namespace

SnapshotWriter create_zarr_writer(reprise::Runtime& runtime, const MeshFields& mesh, const std::string& time_units) {
  return ZarrWriter(runtime, mesh, time_units);
}

HistoryWriter create_history_writer(reprise::Runtime& runtime, const MeshFields& mesh, double start_date) {
  const auto writer = std::make_shared<ZarrWriter>(runtime, mesh, "seconds since " + format_date(start_date));
  return {std::bind_front(&ZarrWriter::append_record, writer), std::bind_front(&ZarrWriter::destroy_constants, writer)};
}

}  // namespace coastal::io
