#include "balancing/cost_model.hpp"

#include <algorithm>
#include <cmath>

namespace reprise {
namespace {

/// Several times faster than std::pow, which would take most of the planning time.
double raise_to_power(double base, int exponent) {
  double power = 1;
  for (; exponent != 0; exponent /= 2, base *= base) power *= exponent % 2 != 0 ? base : 1;
  return power;
}

}  // namespace

double compute_power_mean(std::span<const double> values, int exponent) {
  const double max_value = std::ranges::max(values);
  if (max_value <= 0) return 0;
  double total = 0;
  for (const double value : values) total += raise_to_power(value / max_value, exponent);
  return max_value * std::pow(total / static_cast<double>(values.size()), 1.0 / exponent);
}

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
  const double total = sum_phases(totals);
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
  const double message_seconds =
      machine.blocked_worker_count *
      (std::max(0.0, state.cut_seconds) + model_->peer_seconds * static_cast<double>(state.peers.size()));
  return (machine.slowness * (state.work[phase] / phase_shares_[phase] + message_seconds) + machine.fixed_seconds) /
         machine.worker_count;
}

double Assignment::get_penalty(std::uint32_t node, double reference_load) const {
  double penalty = 0;
  for (std::size_t phase = 0; phase < phase_count_; ++phase)
    penalty +=
        phase_shares_[phase] * raise_to_power(get_phase_load(node, phase) / reference_load, model_->penalty_exponent);
  return penalty;
}

double Assignment::get_run_seconds() const {
  double seconds = 0;
  std::vector<double> loads(nodes_.size());
  for (std::size_t phase = 0; phase < phase_count_; ++phase) {
    for (std::uint32_t node = 0; node < nodes_.size(); ++node) loads[node] = get_phase_load(node, phase);
    seconds += phase_shares_[phase] * compute_power_mean(loads, model_->penalty_exponent);
  }
  return seconds;
}

}  // namespace reprise
