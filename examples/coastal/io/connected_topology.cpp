#include "io/connected_topology.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>

namespace coastal::io {
namespace {

using reprise::Read;
using reprise::Write;
using Corners = std::span<const CornerIndices>;

/// A tile's own numbering of its nodes.
struct TileNodes {
  TileNodes(Read<Location> patch_nodes, Read<std::uint32_t> origins, Corners patch_corners)
      : nodes(merge_nodes(patch_nodes)), faces(origins.size()), is_on_border(nodes.x.size()) {
    compute_face_nodes(nodes, 0, {patch_corners.data(), patch_corners.size()}, origins, faces);
    absl::flat_hash_set<std::pair<int, int>> unpaired_edges;
    for (const FaceNodes& face : faces) {
      for (std::size_t corner = 0; corner < face.size(); ++corner) {
        const std::pair<int, int> edge = std::minmax(face[corner], face[(corner + 1) % face.size()]);
        if (unpaired_edges.erase(edge) == 0) unpaired_edges.insert(edge);
      }
    }
    for (const auto& [first, second] : unpaired_edges) is_on_border[first] = is_on_border[second] = true;
  }

  MergedNodes nodes;
  std::vector<FaceNodes> faces;
  std::vector<bool> is_on_border;
};

/// Returns the numbers of inner nodes and of border nodes.
std::array<std::size_t, 2> count_tile_nodes(Read<Location> patch_nodes, Read<std::uint32_t> origins,
                                            Corners patch_corners) {
  const TileNodes tile(patch_nodes, origins, patch_corners);
  const auto border_count = static_cast<std::size_t>(std::ranges::count(tile.is_on_border, true));
  return {tile.is_on_border.size() - border_count, border_count};
}

void copy_border_nodes(Write<Location> border_nodes, Read<Location> patch_nodes, Read<std::uint32_t> origins,
                       Corners patch_corners) {
  const TileNodes tile(patch_nodes, origins, patch_corners);
  for (std::size_t node = 0, count = 0; node < tile.is_on_border.size(); ++node) {
    if (tile.is_on_border[node]) border_nodes[count++] = {tile.nodes.x[node], tile.nodes.y[node]};
  }
}

std::size_t count_border_nodes(Read<Location> border_nodes) { return merge_nodes(border_nodes).x.size(); }

void merge_border_nodes(Write<int> indices, Write<double> node_x, Write<double> node_y, Read<Location> border_nodes,
                        int first_node) {
  const MergedNodes nodes = merge_nodes(border_nodes);
  std::ranges::copy(nodes.x, node_x.begin());
  std::ranges::copy(nodes.y, node_y.begin());
  std::ranges::transform(nodes.indices, indices.begin(), [&](int index) { return first_node + index; });
}

void connect_tile(Write<FaceNodes> face_nodes, Write<double> node_x, Write<double> node_y, Read<int> border_indices,
                  Read<Location> patch_nodes, Read<std::uint32_t> origins, Corners patch_corners,
                  std::span<const int> first_nodes, reprise::PointIndex point) {
  const TileNodes tile(patch_nodes, origins, patch_corners);
  std::vector<int> indices(tile.is_on_border.size());
  for (std::size_t node = 0, inner_count = 0; node < indices.size(); ++node) {
    if (tile.is_on_border[node]) {
      indices[node] = border_indices[node - inner_count];
      continue;
    }
    node_x[inner_count] = tile.nodes.x[node];
    node_y[inner_count] = tile.nodes.y[node];
    indices[node] = first_nodes[point.value] + static_cast<int>(inner_count++);
  }
  for (std::size_t face = 0; face < tile.faces.size(); ++face)
    std::ranges::transform(tile.faces[face], face_nodes[face].begin(), [&](int node) { return indices[node]; });
}

}  // namespace

ConnectedTopology::ConnectedTopology(reprise::Runtime& runtime, const MeshFields& mesh,
                                     std::vector<CornerIndices> patch_corners)
    : runtime_(runtime), mesh_(mesh), patch_corners_(std::move(patch_corners)), first_nodes_(mesh.tile_count + 1) {
  std::vector<std::size_t> node_counts;
  std::vector<std::size_t> border_counts;
  for (const auto& [inner_count, border_count] : runtime.wait(runtime.gather(runtime.launch_index<count_tile_nodes>(
           mesh.tile_count, mesh.nodes[mesh.node_tiles], mesh.cell_origins[mesh.cell_tiles], patch_corners_)))) {
    node_counts.push_back(inner_count);
    border_counts.push_back(border_count);
  }
  border_tiles_ = runtime.create_partition(border_counts);
  const reprise::Field<Location> border_nodes = list_border_nodes();
  node_counts.push_back(runtime.wait(runtime.launch<count_border_nodes>(border_nodes[border_tiles_.get_whole()])));
  runtime.destroy(border_nodes);
  node_tiles_ = runtime.create_partition(node_counts);
  std::exclusive_scan(node_counts.begin(), node_counts.end(), first_nodes_.begin(), 0);
  std::vector<reprise::Subset> inner_tiles(mesh.tile_count);
  for (std::size_t tile = 0; tile < inner_tiles.size(); ++tile) inner_tiles[tile] = node_tiles_[tile];
  inner_tiles_ = runtime.create_subset_list(inner_tiles);
}

reprise::Field<Location> ConnectedTopology::list_border_nodes() {
  const auto border_nodes = runtime_.create_field<Location>("snapshot border nodes", border_tiles_);
  runtime_.launch_index<copy_border_nodes>(mesh_.tile_count, border_nodes[border_tiles_], mesh_.nodes[mesh_.node_tiles],
                                           mesh_.cell_origins[mesh_.cell_tiles], patch_corners_);
  return border_nodes;
}

void ConnectedTopology::write_topology(reprise::Field<FaceNodes> face_nodes, reprise::Field<double> node_x,
                                       reprise::Field<double> node_y) {
  const reprise::Field<Location> border_nodes = list_border_nodes();
  const auto border_indices = runtime_.create_field<int>("snapshot border indices", border_tiles_);
  const reprise::Subset all_borders = border_tiles_.get_whole();
  const reprise::Subset merged_borders = node_tiles_[mesh_.tile_count];
  runtime_.launch<merge_border_nodes>(border_indices[all_borders], node_x[merged_borders], node_y[merged_borders],
                                      border_nodes[all_borders], first_nodes_.back());
  runtime_.launch_index<connect_tile>(mesh_.tile_count, face_nodes[mesh_.cell_tiles], node_x[inner_tiles_],
                                      node_y[inner_tiles_], border_indices[border_tiles_],
                                      mesh_.nodes[mesh_.node_tiles], mesh_.cell_origins[mesh_.cell_tiles],
                                      patch_corners_, first_nodes_, reprise::point_index);
  runtime_.destroy(border_nodes);
  runtime_.destroy(border_indices);
}

}  // namespace coastal::io
