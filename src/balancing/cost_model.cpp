#include "balancing/cost_model.hpp"

#include <algorithm>
#include <numeric>

namespace reprise {

Assignment::Assignment(const CostModel& model, std::vector<std::uint32_t> homes)
    : model_(&model), homes_(std::move(homes)), vertex_indices_(homes_.size()), nodes_(model.nodes.size()) {
  PhaseTimes totals{};
  for (std::uint32_t vertex = 0; vertex < homes_.size(); ++vertex) {
    Node& node = nodes_[homes_[vertex]];
    vertex_indices_[vertex] = node.vertices.size();
    node.vertices.push_back(vertex);
    for (std::size_t phase = 0; phase < max_phase_count; ++phase) {
      node.work[phase] += model.work[vertex][phase];
      totals[phase] += model.work[vertex][phase];
    }
    for (const CostModel::Edge& edge : model.get_edges(vertex))
      count_edge(homes_[vertex], homes_[edge.vertex], edge, 1);
  }
  const double total = std::accumulate(totals.begin(), totals.end(), 0.0);
  for (std::size_t phase = 0; phase < max_phase_count && totals[phase] > 0; ++phase) {
    phase_shares_[phase] = totals[phase] / total;
    phase_count_ = phase + 1;
  }
}

void Assignment::count_edge(std::uint32_t node, std::uint32_t peer, const CostModel::Edge& edge, int sign) {
  if (node == peer) return;
  nodes_[node].cut_seconds += sign * edge.seconds;
  communication_seconds_ += sign * edge.seconds;
  if (!edge.is_frequent) return;
  auto& peers = nodes_[node].peers;
  const auto entry = std::ranges::find(peers, peer, &std::pair<std::uint32_t, int>::first);
  if (entry == peers.end()) {
    peers.emplace_back(peer, 1);
    communication_seconds_ += model_->peer_seconds;
  } else if ((entry->second += sign) == 0) {
    *entry = peers.back();
    peers.pop_back();
    communication_seconds_ -= model_->peer_seconds;
  }
}

void Assignment::move_vertex(std::uint32_t vertex, std::uint32_t destination) {
  const std::uint32_t source = std::exchange(homes_[vertex], destination);
  std::vector<std::uint32_t>& vertices = nodes_[source].vertices;
  vertices[vertex_indices_[vertex]] = vertices.back();
  vertex_indices_[vertices.back()] = vertex_indices_[vertex];
  vertices.pop_back();
  vertex_indices_[vertex] = nodes_[destination].vertices.size();
  nodes_[destination].vertices.push_back(vertex);
  for (std::size_t phase = 0; phase < phase_count_; ++phase) {
    nodes_[source].work[phase] -= model_->work[vertex][phase];
    nodes_[destination].work[phase] += model_->work[vertex][phase];
  }
  for (const CostModel::Edge& edge : model_->get_edges(vertex)) {
    const std::uint32_t peer = homes_[edge.vertex];
    count_edge(source, peer, edge, -1);
    count_edge(peer, source, edge, -1);
    count_edge(destination, peer, edge, 1);
    count_edge(peer, destination, edge, 1);
  }
}

double Assignment::get_phase_load(std::uint32_t node, std::size_t phase) const {
  const Node& state = nodes_[node];
  const CostModel::Node& machine = model_->nodes[node];
  const double overhead =
      machine.fixed_seconds + state.cut_seconds + model_->peer_seconds * static_cast<double>(state.peers.size());
  return (machine.slowness * state.work[phase] / phase_shares_[phase] + std::max(overhead, 0.0)) / machine.worker_count;
}

double Assignment::get_load(std::uint32_t node) const {
  double load = 0;
  for (std::size_t phase = 0; phase < phase_count_; ++phase) load = std::max(load, get_phase_load(node, phase));
  return load;
}

double Assignment::get_run_seconds() const {
  double seconds = 0;
  for (std::size_t phase = 0; phase < phase_count_; ++phase) {
    double max_load = 0;
    for (std::uint32_t node = 0; node < nodes_.size(); ++node)
      max_load = std::max(max_load, get_phase_load(node, phase));
    seconds += phase_shares_[phase] * max_load;
  }
  return seconds;
}

}  // namespace reprise
