// Uses Scotch because METIS calls srand() and rand(), which would change the program's random numbers on one node.
#include "balancing/partitioner.hpp"

// scotch.h needs these two first.
#include <cstdint>
#include <cstdio>
//
#include <sched.h>
#include <scotch.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <numeric>

namespace reprise {
namespace {

constexpr std::uint32_t no_node = ~std::uint32_t{0};
/// This share of a node's messages grows with its tile count. Without it, one node would get all tiles with no work.
constexpr double vertex_communication_share = 0.25;

/// Positive integers in the proportions of `values`, whose sum fits in 32 bits.
std::vector<SCOTCH_Num> convert_to_weights(const std::vector<double>& values) {
  const double total = std::accumulate(values.begin(), values.end(), 0.0);
  const double scale = total > 0 ? std::min(100.0 * static_cast<double>(values.size()), 1e8) / total : 0;
  std::vector<SCOTCH_Num> weights(values.size());
  std::ranges::transform(values, weights.begin(), [=](double value) { return 1 + static_cast<int>(value * scale); });
  return weights;
}

/// Scotch 7.0.11 restores a CPU affinity that it has not saved.
void destroy_context(SCOTCH_Context& context) {
  std::array<cpu_set_t, 8> affinity{};  // Linux supports 8,192 CPUs.
  sched_getaffinity(0, sizeof(affinity), affinity.data());
  SCOTCH_contextExit(&context);
  sched_setaffinity(0, sizeof(affinity), affinity.data());
}

/// Returns no parts if Scotch fails.
std::vector<SCOTCH_Num> compute_parts(const Assignment& current, SCOTCH_Num part_count) {
  const CostModel& model = current.get_model();
  // The builds with 32-bit and 64-bit integers have one SONAME, and the program's own solver may need the other.
  if (SCOTCH_numSizeof() != sizeof(SCOTCH_Num)) return {};
  std::vector<double> work;
  work.reserve(model.work.size());
  const double message_seconds =
      vertex_communication_share * current.get_communication_seconds() / static_cast<double>(model.work.size());
  for (const PhaseTimes& times : model.work) work.push_back(sum_phases(times) + message_seconds);
  std::vector<double> edge_seconds;
  std::vector<SCOTCH_Num> neighbors;
  for (const CostModel::Edge& edge : model.edges) {
    neighbors.push_back(static_cast<SCOTCH_Num>(edge.vertex));
    edge_seconds.push_back(edge.seconds + (edge.is_frequent ? model.peer_seconds / 4 : 0));
  }
  const std::vector<SCOTCH_Num> offsets(model.edge_offsets.begin(), model.edge_offsets.end());
  const std::vector<SCOTCH_Num> vertex_weights = convert_to_weights(work);
  const std::vector<SCOTCH_Num> edge_weights = convert_to_weights(edge_seconds);
  std::vector<SCOTCH_Num> parts(work.size());

  static std::mutex mutex;  // Scotch's strategy parser is not reentrant, and tests run several nodes in one process.
  const std::scoped_lock lock(mutex);
  SCOTCH_Context context{};
  SCOTCH_Graph graph{};
  SCOTCH_Graph bound_graph{};
  SCOTCH_Strat strategy{};
  SCOTCH_contextInit(&context);
  SCOTCH_graphInit(&graph);
  SCOTCH_graphInit(&bound_graph);
  SCOTCH_stratInit(&strategy);
  bool has_failed = SCOTCH_contextRandomClone(&context) != 0;
  if (!has_failed) SCOTCH_contextRandomSeed(&context, 1);
  has_failed = has_failed || SCOTCH_contextThreadImport1(&context, 1) != 0 ||
               SCOTCH_contextThreadImport2(&context, 0) != 0 ||
               SCOTCH_graphBuild(&graph, 0, std::ssize(work), offsets.data(), nullptr, vertex_weights.data(), nullptr,
                                 std::ssize(neighbors), neighbors.data(), edge_weights.data()) != 0 ||
               SCOTCH_contextBindGraph(&context, &graph, &bound_graph) != 0 ||
               SCOTCH_stratGraphMapBuild(&strategy, SCOTCH_STRATSPEED | SCOTCH_STRATRECURSIVE, part_count, 0.03) != 0 ||
               SCOTCH_graphPart(&bound_graph, part_count, &strategy, parts.data()) != 0;
  SCOTCH_stratExit(&strategy);
  SCOTCH_graphExit(&bound_graph);
  SCOTCH_graphExit(&graph);
  destroy_context(context);
  if (has_failed) parts.clear();
  return parts;
}

}  // namespace

Assignment partition_graph(const Assignment& current) {
  std::vector<std::uint32_t> nodes(current.get_model().nodes.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  return partition_graph(current, nodes);
}

Assignment partition_graph(const Assignment& current, std::span<const std::uint32_t> nodes) {
  const CostModel& model = current.get_model();
  const std::vector<SCOTCH_Num> parts = compute_parts(current, static_cast<SCOTCH_Num>(nodes.size()));
  if (parts.empty()) return current;
  using PartAndNode = std::pair<std::uint32_t, std::uint32_t>;
  std::map<PartAndNode, int> common_counts;
  for (std::size_t vertex = 0; vertex < parts.size(); ++vertex)
    ++common_counts[{parts[vertex], current.get_homes()[vertex]}];
  std::vector<std::pair<PartAndNode, int>> overlaps(common_counts.begin(), common_counts.end());
  std::ranges::stable_sort(overlaps, std::greater(), &std::pair<PartAndNode, int>::second);

  std::vector<std::uint32_t> part_nodes(nodes.size(), no_node);
  std::vector<bool> is_assigned(model.nodes.size(), true);
  for (const std::uint32_t node : nodes) is_assigned[node] = false;
  for (const auto& [key, count] : overlaps) {
    if (part_nodes[key.first] != no_node || is_assigned[key.second]) continue;
    part_nodes[key.first] = key.second;
    is_assigned[key.second] = true;
  }
  std::uint32_t free_node = 0;
  for (std::uint32_t& node : part_nodes) {
    if (node != no_node) continue;
    while (is_assigned[free_node]) ++free_node;
    node = free_node++;
  }
  std::vector<std::uint32_t> homes(parts.size());
  std::ranges::transform(parts, homes.begin(), [&](SCOTCH_Num part) { return part_nodes[part]; });
  if (const auto vertex = model.pinned_vertex) homes[*vertex] = current.get_homes()[*vertex];
  return {model, std::move(homes)};
}

}  // namespace reprise
