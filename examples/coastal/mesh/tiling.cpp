#include "mesh/tiling.hpp"

#include <fmt/format.h>
#include <metis.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <deque>
#include <mutex>
#include <numeric>
#include <stdexcept>
#include <utility>

namespace coastal::mesh {
namespace {

/// With fewer patches in a part, METIS balances poorly and leaves parts empty.
constexpr std::size_t minimum_patches_per_part = 16;

/// METIS needs about 2 microseconds and 150 bytes for each vertex, so a larger graph is coarsened first.
constexpr std::size_t minimum_cluster_count = std::size_t{1} << 16;
constexpr std::size_t minimum_clusters_per_part = 128;

/// Connected groups of patches, which are the vertices of the graph that METIS partitions.
struct Clusters {
  std::vector<std::uint32_t> members;
  std::vector<std::uint32_t> offsets{0};  ///< Of each cluster's first member, and then the patch count.
  std::vector<idx_t> indices_by_patch;

  [[nodiscard]] std::size_t get_count() const { return offsets.size() - 1; }
  [[nodiscard]] std::span<const std::uint32_t> get_members(std::size_t cluster) const {
    return std::span(members).subspan(offsets[cluster], offsets[cluster + 1] - offsets[cluster]);
  }
};

/// Grows each cluster breadth first, from a patch that borders on the earlier clusters. The order of the members is
/// therefore local, whatever the order of the file.
Clusters grow_clusters(const TriangleMesh& patches, std::size_t maximum_size) {
  constexpr idx_t unassigned = -1;
  Clusters clusters;
  clusters.members.reserve(patches.get_triangle_count());
  clusters.indices_by_patch.assign(patches.get_triangle_count(), unassigned);
  std::deque<std::uint32_t> seeds;
  const auto add_patch = [&](std::uint32_t patch) {
    if (clusters.indices_by_patch[patch] != unassigned) return;
    if (clusters.members.size() - clusters.offsets.back() == maximum_size) return seeds.push_back(patch);
    clusters.indices_by_patch[patch] = static_cast<idx_t>(clusters.get_count());
    clusters.members.push_back(patch);
  };
  for (std::uint32_t patch = 0; patch < patches.get_triangle_count(); ++patch) {
    for (seeds.push_back(patch); !seeds.empty(); seeds.pop_front()) {
      if (clusters.indices_by_patch[seeds.front()] != unassigned) continue;
      add_patch(seeds.front());
      for (std::size_t member = clusters.offsets.back(); member < clusters.members.size(); ++member) {
        for (const Neighbor neighbor : patches.neighbors[clusters.members[member]]) {
          if (!neighbor.is_boundary()) add_patch(neighbor.triangle);
        }
      }
      clusters.offsets.push_back(static_cast<std::uint32_t>(clusters.members.size()));
    }
  }
  return clusters;
}

/// In the compressed row format of METIS.
struct Graph {
  std::vector<idx_t> row_offsets{0};
  std::vector<idx_t> adjacency;
  std::vector<idx_t> edge_weights;
  std::vector<idx_t> vertex_weights;
};

Graph create_graph(const TriangleMesh& patches, const Clusters& clusters) {
  Graph graph;
  std::vector<idx_t> adjacent;
  for (idx_t cluster = 0; cluster < static_cast<idx_t>(clusters.get_count()); ++cluster) {
    adjacent.clear();
    for (const std::uint32_t patch : clusters.get_members(cluster)) {
      for (const Neighbor neighbor : patches.neighbors[patch]) {
        const idx_t other = neighbor.is_boundary() ? cluster : clusters.indices_by_patch[neighbor.triangle];
        if (other != cluster) adjacent.push_back(other);
      }
    }
    std::ranges::sort(adjacent);
    for (std::size_t index = 0; index < adjacent.size(); ++index) {
      if (index == 0 || adjacent[index] != adjacent[index - 1]) {
        graph.adjacency.push_back(adjacent[index]);
        graph.edge_weights.push_back(0);
      }
      ++graph.edge_weights.back();
    }
    graph.row_offsets.push_back(static_cast<idx_t>(graph.adjacency.size()));
    graph.vertex_weights.push_back(static_cast<idx_t>(clusters.get_members(cluster).size()));
  }
  return graph;
}

std::vector<idx_t> compute_parts(Graph graph, idx_t part_count) {
  std::vector<idx_t> parts(graph.vertex_weights.size());
  if (part_count == 1) return parts;  // METIS divides by zero for one part.
  std::array<idx_t, METIS_NOPTIONS> options{};
  METIS_SetDefaultOptions(options.data());
  options[METIS_OPTION_SEED] = 1;
  auto vertex_count = static_cast<idx_t>(parts.size());
  idx_t constraint_count = 1;
  idx_t cut_size = 0;
  static std::mutex random_state_mutex;  // The random state of METIS is global.
  const std::scoped_lock lock(random_state_mutex);
  // METIS traps SIGABRT and reinstalls the previous handler with signal(), which drops SA_SIGINFO and SA_ONSTACK.
  struct sigaction abort_action {};
  sigaction(SIGABRT, nullptr, &abort_action);
  const int status = METIS_PartGraphRecursive(
      &vertex_count, &constraint_count, graph.row_offsets.data(), graph.adjacency.data(), graph.vertex_weights.data(),
      nullptr, graph.edge_weights.data(), &part_count, nullptr, nullptr, options.data(), &cut_size, parts.data());
  sigaction(SIGABRT, &abort_action, nullptr);
  if (status != METIS_OK) {
    throw std::runtime_error(
        fmt::format("METIS returned {} for {} vertices in {} parts", status, vertex_count, part_count));
  }
  return parts;
}

/// Recursive bisection leaves the order of two halves open, so a run of parts may jump across the mesh. This puts
/// first the half that is closer to the parts before, and farther from those after, as a space-filling curve does.
class PartSequencer {
 public:
  PartSequencer(const TriangleMesh& patches, const Clusters& clusters, const std::vector<idx_t>& parts,
                std::size_t part_count)
      : centres_(part_count), new_parts_(part_count) {
    std::vector<double> counts(part_count);
    for (std::uint32_t patch = 0; patch < patches.get_triangle_count(); ++patch) {
      const idx_t part = parts[clusters.indices_by_patch[patch]];
      const double weight = 1 / ++counts[part];
      centres_[part] = interpolate_vertex(
          {centres_[part], compute_centroid(patches.get_corners(patches.corners[patch]))}, 1 - weight, weight, 0);
    }
    append_parts(centres_, {});
  }

  [[nodiscard]] idx_t get_new_part(idx_t part) const { return new_parts_[part]; }

 private:
  using Centres = std::span<const Vertex>;

  static double compute_distance(Centres centres, const Vertex& point) {
    return Surface().compute_distance(find_nearest(centres, point), point);
  }
  static const Vertex& find_nearest(Centres centres, const Vertex& point) {
    return *std::ranges::min_element(centres, {},
                                     [&](const Vertex& centre) { return Surface().compute_distance(centre, point); });
  }
  /// Approximates the least distance between two groups.
  static double compute_gap(Centres first, Centres second) {
    if (second.empty()) return 0;
    return compute_distance(second, find_nearest(first, find_nearest(second, first[0])));
  }

  void append_parts(Centres group, Centres following) {
    if (group.size() == 1) {
      new_parts_[group.data() - centres_.data()] = appended_count_++;
      last_ = group;
      return;
    }
    Centres first = group.first(group.size() / 2);  // As METIS splits.
    Centres second = group.subspan(first.size());
    if (compute_gap(second, last_) + compute_gap(first, following) <
        compute_gap(first, last_) + compute_gap(second, following)) {
      std::swap(first, second);
    }
    append_parts(first, second);
    append_parts(second, following);
  }

  std::vector<Vertex> centres_;
  std::vector<idx_t> new_parts_;
  Centres last_;
  idx_t appended_count_ = 0;
};

/// Returns the new index of each patch. `offsets` receives the first index of each part, and then the patch count.
std::vector<std::uint32_t> number_by_part(const TriangleMesh& patches, std::size_t part_count,
                                          std::vector<std::uint32_t>& offsets) {
  const std::size_t cluster_count = std::max(minimum_cluster_count, minimum_clusters_per_part * part_count);
  const Clusters clusters =
      grow_clusters(patches, std::max<std::size_t>(patches.get_triangle_count() / cluster_count, 1));
  std::vector<idx_t> parts = compute_parts(create_graph(patches, clusters), static_cast<idx_t>(part_count));
  const PartSequencer sequencer(patches, clusters, parts, part_count);
  for (idx_t& part : parts) part = sequencer.get_new_part(part);
  offsets.assign(part_count + 1, 0);
  for (std::size_t cluster = 0; cluster < parts.size(); ++cluster) {
    offsets[parts[cluster] + 1] += clusters.get_members(cluster).size();
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<std::uint32_t> next_indices = offsets;
  std::vector<std::uint32_t> new_indices(patches.get_triangle_count());
  for (std::size_t cluster = 0; cluster < parts.size(); ++cluster) {
    for (const std::uint32_t patch : clusters.get_members(cluster)) new_indices[patch] = next_indices[parts[cluster]]++;
  }
  return new_indices;
}

template <class T>
void permute_values(std::vector<T>& values, const std::vector<std::uint32_t>& new_indices) {
  std::vector<T> permuted(values.size());
  for (std::size_t index = 0; index < values.size(); ++index) permuted[new_indices[index]] = values[index];
  values = std::move(permuted);
}

void renumber_triangles(TriangleMesh& mesh, const std::vector<std::uint32_t>& new_indices) {
  for (Neighbors& neighbors : mesh.neighbors) {
    for (Neighbor& neighbor : neighbors) {
      if (!neighbor.is_boundary()) neighbor.triangle = new_indices[neighbor.triangle];
    }
  }
  permute_values(mesh.corners, new_indices);
  permute_values(mesh.neighbors, new_indices);
}

}  // namespace

Tiling create_tiling(TriangleMesh triangles, std::uint32_t refinement_level, std::size_t tile_count) {
  std::uint32_t level = 0;
  std::size_t patch_count = triangles.get_triangle_count();
  for (; level < refinement_level && patch_count < minimum_patches_per_part * tile_count; ++level) patch_count *= 4;
  if (level > 0) triangles = Subdivision(level).refine_mesh(triangles);

  const std::size_t part_count = std::clamp<std::size_t>(patch_count / minimum_patches_per_part, 1, tile_count);
  std::vector<std::uint32_t> offsets;
  const std::vector<std::uint32_t> new_indices = number_by_part(triangles, part_count, offsets);
  renumber_triangles(triangles, new_indices);
  std::vector<std::uint32_t> patch_ids(patch_count);
  for (std::uint32_t id = 0; id < patch_count; ++id) patch_ids[new_indices[id]] = id;
  if (part_count < tile_count) {
    offsets.clear();
    for (std::size_t tile = 0; tile <= tile_count; ++tile) offsets.push_back(tile * patch_count / tile_count);
  }
  return {std::move(triangles), std::move(offsets), std::move(patch_ids), refinement_level - level};
}

}  // namespace coastal::mesh
