#include "balancing/steal_policy.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "balancing/node_selector.hpp"

namespace reprise {
namespace {

constexpr double recent_memory_seconds = 1.5;
constexpr double loaded_memory_seconds = 10;
/// An empty machine is tried again when its steal time has faded, since nothing else shows that this has ended.
constexpr double empty_memory_seconds = 120;
/// The first windows of a loop also wait for connections and for the analysis.
constexpr double calibration_seconds = 0.8;
/// The kernel counts in ticks of 10 ms, so a machine that has hardly run shows no share.
constexpr double min_runnable_seconds = 0.1;
constexpr double max_steal_share = 0.9;
/// Smaller differences between two steal shares come and go faster than tiles move.
constexpr double min_share_difference = 0.25;
/// Node 0 plans the migrations and is the root of the trees, so it is the first of similar nodes to be left empty.
constexpr double root_share = 0.05;
/// The empty nodes that must be as good as the selected ones, for each of those.
constexpr double reserve_share = 0.12;
/// Of the predicted time, for a new partition.
constexpr double min_count_gain = 0.12;
/// From a machine with steal time.
constexpr double migration_bytes_per_second = 75e6;
constexpr double migration_fixed_seconds = 0.1;
/// Steal time that has lasted a second mostly lasts ten, so a migration is due when this share of its cost is lost.
constexpr double due_cost_share = 0.3;
/// A new partition costs this many times a replacement, and discards what the Balancer has measured.
constexpr double partition_cost_factor = 4;
/// If the fields need this many times the selected nodes, more are selected whatever the predicted time.
constexpr double max_memory_overload = 1.5;

}  // namespace

void StealPolicy::Average::add_window(const NodeLoad& node, double memory_seconds) {
  const double retention = std::exp(-node.elapsed_seconds / memory_seconds);
  steal_seconds = retention * steal_seconds + node.machine_steal_seconds;
  runnable_seconds = retention * runnable_seconds + node.machine_steal_seconds + node.machine_busy_seconds;
}

double StealPolicy::Average::get_share() const {
  return std::min(steal_seconds / std::max(runnable_seconds, min_runnable_seconds), max_steal_share);
}

double StealPolicy::Node::get_expected_share() const { return std::max(recent.get_share(), loaded.get_share()); }

void StealPolicy::add_window(const LoadWindow& window, const Nodes& selected, bool is_set_up) {
  nodes_.resize(window.nodes.size());
  window_seconds_ = window.elapsed_seconds;
  worker_count_ = 0;
  double busy_node_count = 0;
  for (const NodeLoad& load : window.nodes) {
    Node& node = nodes_[load.node];
    node.recent.add_window(load, recent_memory_seconds);
    has_high_latency_ |= load.round_trip_seconds > 0;
    worker_count_ += static_cast<double>(load.worker_count) / static_cast<double>(nodes_.size());
    if (std::ranges::count(selected, load.node) == 0) {
      node.loaded.steal_seconds *= std::exp(-load.elapsed_seconds / empty_memory_seconds);
      continue;
    }
    node.loaded.add_window(load, loaded_memory_seconds);
    const double busy_share =
        load.busy_seconds / std::max(load.elapsed_seconds, 1e-9F) / static_cast<float>(load.worker_count);
    busy_node_count += busy_share * (1 - node.recent.get_share());
  }
  if (is_set_up) return;
  const double wait_share = 1 - get_max_recent_share(selected) - busy_node_count / static_cast<double>(selected.size());
  const double retention = is_calibrated() ? std::exp(-window_seconds_ / recent_memory_seconds) : 0;
  busy_node_count_ = std::lerp(busy_node_count, busy_node_count_, retention);
  wait_share_ = std::lerp(std::max(wait_share, 0.0), wait_share_, retention);
  loop_seconds_ += window_seconds_;
}

void StealPolicy::distrust_node(std::uint32_t node) {
  if (node < nodes_.size()) nodes_[node].loaded.steal_seconds = nodes_[node].loaded.runnable_seconds;
}

bool StealPolicy::has_uneven_steal() const {
  if (!has_high_latency_) return false;
  const auto [best, worst] = std::ranges::minmax(nodes_, {}, &Node::get_expected_share);
  return worst.get_expected_share() - best.get_expected_share() >= min_share_difference;
}

bool StealPolicy::is_calibrated() const { return loop_seconds_ >= calibration_seconds; }

double StealPolicy::get_max_recent_share(const Nodes& nodes) const {
  double share = 0;
  for (const std::uint32_t node : nodes) share = std::max(share, nodes_[node].recent.get_share());
  return share;
}

StealPolicy::Nodes StealPolicy::rank_nodes() const {
  Nodes ranking(nodes_.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::stable_sort(ranking, {}, [this](std::uint32_t node) {
    return nodes_[node].get_expected_share() + (node == 0 ? root_share : 0);
  });
  return ranking;
}

StealPolicy::Nodes StealPolicy::replace_nodes(Nodes selected) const {
  const auto get_recent_share = [this](std::uint32_t node) { return nodes_[node].recent.get_share(); };
  Nodes reserve = rank_nodes();
  std::erase_if(reserve, [&](std::uint32_t node) { return std::ranges::count(selected, node) != 0; });
  for (const std::uint32_t node : reserve) {
    const auto worst = std::ranges::max_element(selected, {}, get_recent_share);
    if (get_recent_share(*worst) - nodes_[node].get_expected_share() >= min_share_difference) *worst = node;
  }
  return selected;
}

double StealPolicy::predict_time(std::size_t node_count, double max_share) const {
  return (busy_node_count_ / static_cast<double>(node_count) + wait_share_) / (1 - max_share);
}

bool StealPolicy::add_loss(double& loss_seconds, double lost_share, double bytes) const {
  loss_seconds = lost_share > 0 ? loss_seconds + lost_share * window_seconds_ : 0;
  return loss_seconds >= due_cost_share * (migration_fixed_seconds + bytes / migration_bytes_per_second);
}

std::optional<StealPolicy::Nodes> StealPolicy::choose_replacements(const Nodes& selected, double field_bytes) {
  Nodes nodes = replace_nodes(selected);
  const double gain = 1 - (1 - get_max_recent_share(selected)) / (1 - get_max_recent_share(nodes));
  if (!add_loss(replacement_loss_seconds_, gain >= min_share_difference / 2 ? gain : 0,
                field_bytes / static_cast<double>(selected.size())))
    return std::nullopt;
  return nodes;
}

std::optional<StealPolicy::Nodes> StealPolicy::choose_other_count(const Nodes& selected, double field_bytes,
                                                                  bool is_first_map) {
  if (!is_calibrated()) return std::nullopt;
  Nodes nodes = rank_nodes();
  const auto predict_time_of_best = [&](std::size_t count) {
    const auto reserve_count = static_cast<std::size_t>(reserve_share * static_cast<double>(count));
    return predict_time(count, nodes_[nodes[std::min(count + reserve_count, nodes.size()) - 1]].get_expected_share());
  };
  const auto node_count = static_cast<double>(nodes.size());
  const double memory_count = field_bytes / NodeSelector::max_field_bytes_per_worker / worker_count_;
  const double min_count = std::max(NodeSelector::min_kept_node_share * node_count, memory_count);
  const bool is_overloaded =
      std::min(memory_count, node_count) > max_memory_overload * static_cast<double>(selected.size());
  std::size_t best_count = nodes.size();
  for (std::size_t count = nodes.size(); static_cast<double>(count) >= min_count; --count) {
    if (predict_time_of_best(count) < predict_time_of_best(best_count)) best_count = count;
  }
  const double old_time = std::min(1.0, predict_time(selected.size(), get_max_recent_share(replace_nodes(selected))));
  double gain = old_time - predict_time_of_best(best_count);
  // Without steal time, the Balancer may as well have all nodes.
  if (!has_uneven_steal()) {
    best_count = nodes.size();
    gain = min_count_gain;
  }
  if (best_count == selected.size() || gain < min_count_gain) gain = 0;
  const double bytes = partition_cost_factor * field_bytes / static_cast<double>(best_count);
  if (!add_loss(count_loss_seconds_, gain, bytes) && !(is_first_map && gain > 0) && !is_overloaded) return std::nullopt;
  nodes.resize(best_count);
  std::ranges::sort(nodes);
  return nodes;
}

}  // namespace reprise
