// The variables are temporary fields, so that neither checkpoints nor the checksum include them.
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
  ZarrWriter(reprise::Runtime& runtime, const MeshFields& mesh, std::string time_units, bool is_history)
      : runtime_(runtime),
        is_history_(is_history),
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
    add_variable<int>("mesh", scalar_tiles_, {"one"}, describe_mesh());
    if (!is_history_) {
      const auto time = add_variable<double>("time", scalar_tiles_, {"time"}, describe_time(time_units_));
      runtime_.write(time[scalar_tiles_[0]], {&flow.time, 1});
    }
    const auto face_nodes =
        add_variable<FaceNodes>("face_nodes", mesh_.cell_tiles, {"face", "face_corner"}, describe_face_nodes());
    const auto node_x =
        add_variable<double>("node_x", node_tiles_, {"node"}, describe_coordinate(true, mesh_.is_geographic));
    const auto node_y =
        add_variable<double>("node_y", node_tiles_, {"node"}, describe_coordinate(false, mesh_.is_geographic));
    const reprise::Partition& tiles = mesh_.cell_tiles;
    if (topology_) {
      topology_->write_topology(face_nodes, node_x, node_y);
    } else {
      runtime_.launch_index<compute_topology>(
          mesh_.tile_count, face_nodes[tiles], node_x[node_tiles_], node_y[node_tiles_], mesh_.nodes[mesh_.node_tiles],
          mesh_.cell_origins[tiles], patch_corners_, first_nodes_, reprise::point_index);
    }
    for (std::size_t variable = 0; variable < face_variable_count; ++variable) {
      const auto values = add_variable<float>(get_face_variable_name(variable), tiles, get_face_dimensions(variable),
                                              describe_face_variable(variable));
      if (variables_.back().dimensions.size() == 2) variables_.back().shape = {1, tiles.get_element_count()};
      runtime_.launch_index<compute_face_values>(mesh_.tile_count, variable, flow.flow[tiles], masses[tiles],
                                                 mesh_.cells[tiles], values[tiles]);
    }
    is_history_ ? append_record(stem, flow.time)
                : runtime_.save_fields(stem + ".zarr", variables_, describe_snapshot());
    for (const reprise::NamedField& variable : std::exchange(variables_, {})) {
      runtime_.destroy_dynamic_field(variable.field, reprise::CallSite::get_current());
    }
  }

 private:
  void append_record(const std::string& path, double time) {
    reprise::HistoryOptions options{
        .time_units = time_units_, .calendar = "proleptic_gregorian", .attributes = describe_snapshot()};
    std::vector<reprise::NamedField> fields;
    for (reprise::NamedField variable : variables_) {
      const bool has_time = std::erase(variable.dimensions, "time") != 0;
      variable.shape.clear();
      (has_time ? fields : options.constants).push_back(std::move(variable));
    }
    runtime_.append_fields(path, fields, time, options);
  }

  template <class T>
  reprise::Field<T> add_variable(const std::string& name, const reprise::Partition& tiles,
                                 const std::vector<std::string>& dimensions, const reprise::Attributes& attributes) {
    const auto field = runtime_.create_field<T>("snapshot " + name, tiles);
    variables_.emplace_back(name, field, dimensions, attributes);
    return field;
  }

  reprise::Runtime& runtime_;
  bool is_history_;
  const MeshFields& mesh_;
  std::string time_units_;
  std::vector<CornerIndices> patch_corners_;
  reprise::Partition scalar_tiles_;
  std::optional<ConnectedTopology> topology_;
  reprise::Partition node_tiles_;
  std::vector<int> first_nodes_;
  std::vector<reprise::NamedField> variables_;
};

}  // namespace

SnapshotWriter create_zarr_writer(reprise::Runtime& runtime, const MeshFields& mesh, const std::string& time_units) {
  return ZarrWriter(runtime, mesh, time_units, false);
}

SnapshotWriter create_history_writer(reprise::Runtime& runtime, const MeshFields& mesh, double start_date) {
  return ZarrWriter(runtime, mesh, "seconds since " + format_date(start_date), true);
}

}  // namespace coastal::io
