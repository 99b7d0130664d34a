#include "balancing/steal_history.hpp"

#include <algorithm>
#include <cmath>

#include "platform/experiment.hpp"

namespace reprise {
namespace {

// Time constants. A rise counts at once, and a fall only once it has lasted.
constexpr double recent_steal_seconds = 1;
constexpr double lasting_steal_seconds = 10;
/// The kernel counts in ticks of 10 ms, of which a few say little.
constexpr double prior_running_seconds = 0.1;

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

std::vector<double> StealHistory::list_min_slownesses() const {
  std::vector<double> factors;
  for (const Node& node : nodes_) factors.push_back(1 + std::max(node.recent.get_ratio(), node.lasting.get_ratio()));
  std::vector<double> sorted = factors;
  std::ranges::sort(sorted);
  const experiment::Mode mode = experiment::mode_index < 0 ? experiment::Mode{0, 0, 0} : experiment::get_modes()[experiment::mode_index];
  const double median = sorted[sorted.size() / 2];
  const double limit = std::max(1.15 * median, sorted[std::min<std::size_t>(sorted.size() * (1 - mode.node_share), sorted.size() - 1)]);
  for (double& factor : factors) factor = factor > limit ? 12 : mode.swap_threshold != 0 && factor > median ? std::min(12.0, std::pow(factor / median, mode.swap_threshold)) : 0;
  if (mode.is_balanced != 0) factors[0] = 12;
  return factors;
}

}  // namespace reprise
