#include "balancing/slow_node_detector.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace reprise {
namespace {

constexpr double period_seconds = 3;
constexpr double min_slowdown = 1.5;
constexpr double max_slowdown = 1000;
constexpr std::size_t max_listed_node_count = 16;

double find_median(std::vector<double> values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return std::max(*median, 1e-9);
}

std::uint32_t to_percent(double ratio) { return std::lround(100 * std::clamp(ratio, 0.0, max_slowdown)); }

}  // namespace

void SlowNodeDetector::add_window(const LoadWindow& window, const std::vector<double>& slowness) {
  nodes_.resize(window.nodes.size());
  for (const NodeLoad& load : window.nodes) {
    Node& node = nodes_[load.node];
    node.elapsed_seconds += load.elapsed_seconds;
    node.busy_seconds += static_cast<double>(load.overhead_seconds) / load.worker_count;
    for (const TileLoad& tile : load.tiles) {
      node.busy_seconds += static_cast<double>(tile.seconds) / load.worker_count;
      node.task_count += tile.task_count;
    }
  }
  if (nodes_.front().elapsed_seconds >= period_seconds) end_period(slowness);
}

void SlowNodeDetector::end_period(const std::vector<double>& slowness) {
  std::vector<double> busy_shares(nodes_.size());
  std::vector<double> task_counts(nodes_.size());
  std::ranges::transform(nodes_, busy_shares.begin(),
                         [](const Node& node) { return node.busy_seconds / std::max(node.elapsed_seconds, 1e-9); });
  std::ranges::transform(nodes_, task_counts.begin(), &Node::task_count);
  const double median_share = find_median(busy_shares);
  const double median_task_count = find_median(task_counts);
  const auto get_slowness = [&](std::uint32_t index) { return slowness.empty() ? 1 : std::max(slowness[index], 1.0); };

  // A slow node has either given tiles away, or it is still busier than its task count explains.
  slow_nodes_.clear();
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    const double busy_ratio = busy_shares[index] / median_share / std::max(1.0, task_counts[index] / median_task_count);
    const double task_time_ratio = task_counts[index] == 0
                                       ? max_slowdown
                                       : busy_shares[index] / median_share * median_task_count / task_counts[index];
    const double slowdown = std::max(busy_ratio, std::min(get_slowness(index), task_time_ratio));
    const double lasting_slowdown = std::min(slowdown, std::exchange(nodes_[index], {.slowdown = slowdown}).slowdown);
    if (index != 0 && lasting_slowdown >= min_slowdown) slow_nodes_.push_back({index, to_percent(lasting_slowdown)});
  }
  std::ranges::stable_sort(slow_nodes_, std::greater(), &SlowNode::slowdown_percent);
  slow_nodes_.resize(std::min(slow_nodes_.size(), max_listed_node_count));

  // Every step waits for the busiest node, and added capacity shortens the busy time of all.
  const double highest_share = std::ranges::max(busy_shares);
  double added_capacity = 0;
  for (SlowNode& node : slow_nodes_) {
    // An emptied node's replacement takes its tiles from the busiest node.
    if (task_counts[node.node_index] == 0) *std::ranges::max_element(busy_shares) = median_share;
    busy_shares[node.node_index] = median_share;
    added_capacity += (1 - 1 / get_slowness(node.node_index)) / static_cast<double>(nodes_.size());
    node.gain_percent = to_percent(highest_share - std::ranges::max(busy_shares) + added_capacity * median_share);
  }
}

}  // namespace reprise
