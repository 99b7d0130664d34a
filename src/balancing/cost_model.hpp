// Predicts the time of a run under an assignment of tiles to nodes. All times are seconds for each stream position.
#pragma once

#include <array>
#include <cstdint>
#include <numeric>
#include <optional>
#include <span>
#include <utility>
#include <vector>

namespace reprise {

inline constexpr std::size_t max_phase_count = 4;
using PhaseTimes = std::array<double, max_phase_count>;

inline double sum_phases(const PhaseTimes& times) { return std::accumulate(times.begin(), times.end(), 0.0); }
/// `values` are not negative, and there is at least one.
double compute_power_mean(std::span<const double> values, int exponent);

/// A graph whose vertices are tiles, and the nodes that they can be assigned to.
struct CostModel {
  struct Edge {
    std::uint32_t vertex = 0;
    bool is_frequent = false;  ///< If the edge is cut, its nodes exchange frames regularly.
    double seconds = 0;        ///< What each of the two nodes spends if the edge is cut.
  };
  struct Node {
    double slowness = 1;  ///< The factor by which tasks and messages take longer than on a typical node.
    double worker_count = 1;
    double fixed_seconds = 0;         ///< Issuing, collectives and other costs that stay when tiles move.
    double blocked_worker_count = 1;  ///< The workers that run no task while the node handles a message.
  };

  std::vector<PhaseTimes> work;  ///< By vertex.
  std::vector<std::uint32_t> edge_offsets;
  std::vector<Edge> edges;  ///< Each edge appears at both of its vertices.
  std::vector<Node> nodes;
  std::optional<std::uint32_t> pinned_vertex;
  double peer_seconds = 0;  ///< What a node spends for each peer.
  /// Speeds vary, so every busy node is sometimes the slowest. A power mean of the loads with this exponent therefore
  /// predicts a run's time better than their maximum.
  int penalty_exponent = 8;

  [[nodiscard]] std::span<const Edge> get_edges(std::uint32_t vertex) const {
    return {edges.data() + edge_offsets[vertex], edges.data() + edge_offsets[vertex + 1]};
  }
};

/// The node of each vertex, with the resulting loads. A move updates them in time proportional to the vertex's degree.
class Assignment {
 public:
  Assignment(const CostModel& model, std::vector<std::uint32_t> homes);

  void move_vertex(std::uint32_t vertex, std::uint32_t destination);

  [[nodiscard]] const CostModel& get_model() const { return *model_; }
  [[nodiscard]] const std::vector<std::uint32_t>& get_homes() const { return homes_; }
  [[nodiscard]] const std::vector<std::uint32_t>& get_vertices(std::uint32_t node) const {
    return nodes_[node].vertices;
  }
  [[nodiscard]] std::size_t get_peer_count(std::uint32_t node) const { return nodes_[node].peers.size(); }
  [[nodiscard]] double get_cut_seconds(std::uint32_t node) const { return nodes_[node].cut_seconds; }
  /// The cost of all peers and cut edges, summed over the nodes.
  [[nodiscard]] double get_communication_seconds() const { return communication_seconds_; }
  /// The time of the run if every phase were as unbalanced as `phase` is on `node`.
  [[nodiscard]] double get_phase_load(std::uint32_t node, std::size_t phase) const;
  /// The node's loads over `reference_load`, raised to `penalty_exponent` and averaged over the phases.
  [[nodiscard]] double get_penalty(std::uint32_t node, double reference_load) const;
  /// The sum over the phases of the power mean of the nodes' times.
  [[nodiscard]] double get_run_seconds() const;
  [[nodiscard]] std::size_t get_phase_count() const { return phase_count_; }

 private:
  struct Node {
    PhaseTimes work{};
    double cut_seconds = 0;
    std::vector<std::pair<std::uint32_t, int>> peers;  ///< With the number of frequent edges to each.
    std::vector<std::uint32_t> vertices;
  };

  /// Adds one end of a cut edge to `node` if `sign` is 1, and removes it if `sign` is -1.
  void count_edge(std::uint32_t node, std::uint32_t peer, const CostModel::Edge& edge, int sign);

  const CostModel* model_;
  std::vector<std::uint32_t> homes_;
  std::vector<std::uint32_t> vertex_indices_;  ///< In the `vertices` of the home.
  std::vector<Node> nodes_;
  PhaseTimes phase_shares_{1};
  std::size_t phase_count_ = 1;
  double communication_seconds_ = 0;
};

}  // namespace reprise
