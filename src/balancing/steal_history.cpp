#include "balancing/steal_history.hpp"

#include <algorithm>
#include <cmath>
#include <functional>

namespace reprise {
namespace {

// Time constants. A rise counts at once, and a fall only once it has lasted.
constexpr double recent_steal_seconds = 1;
constexpr double lasting_steal_seconds = 10;
/// The kernel counts in ticks of 10 ms, of which a few say little.
constexpr double prior_running_seconds = 0.1;
/// A delayed machine takes at least this many times as long as the median one.
constexpr double min_delay_factor = 1.15;
/// The other machines get at most a third more work.
constexpr double max_delayed_node_share = 0.25;
/// Even one tile is then too many.
constexpr double delayed_node_slowness = 12;

}  // namespace

void StealHistory::Times::add_totals(const NodeTotals& totals, double memory_seconds) {
  const double retention = std::exp(-totals.elapsed_seconds / memory_seconds);
  stolen_seconds = retention * stolen_seconds + totals.stolen_seconds;
  running_seconds = retention * running_seconds + totals.running_seconds;
}

double StealHistory::Times::get_ratio() const { return stolen_seconds / (running_seconds + prior_running_seconds); }

void StealHistory::add_window(const LoadWindow& window) {
  nodes_.resize(window.nodes.size());
  for (const NodeLoad& load : window.nodes) {
    nodes_[load.node].recent.add_totals(load, recent_steal_seconds);
    nodes_[load.node].lasting.add_totals(load, lasting_steal_seconds);
  }
}

void StealHistory::penalize_nodes(std::vector<CostModel::Node>& nodes) const {
  std::vector<double> factors;
  factors.reserve(nodes_.size());
  for (const Node& node : nodes_) factors.push_back(1 + std::max(node.recent.get_ratio(), node.lasting.get_ratio()));
  std::vector<double> sorted = factors;
  std::ranges::sort(sorted, std::greater());
  const double median = sorted.at(sorted.size() / 2);
  const auto max_count = static_cast<std::size_t>(max_delayed_node_share * static_cast<double>(sorted.size()));
  const double limit = std::max(min_delay_factor * median, sorted[max_count]);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    CostModel::Node& node = nodes[index];
    if (node.worker_count > 1 || factors[index] <= median) continue;
    node.is_delayed = factors[index] > limit;
    node.slowness = std::max(node.slowness, node.is_delayed ? delayed_node_slowness : factors[index] / median);
  }
}

}  // namespace reprise
