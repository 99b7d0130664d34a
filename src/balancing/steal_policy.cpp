#include "balancing/steal_policy.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "balancing/node_selector.hpp"

namespace reprise {
namespace {

constexpr double recent_memory_seconds = 1;
constexpr double lasting_memory_seconds = 15;
/// The kernel counts in ticks of 10 ms, so a machine that has hardly run shows no share.
constexpr double min_runnable_seconds = 0.1;
// A share is a machine's steal time over the time for which it wanted to run. A run loses about that of its worst one.
constexpr double max_healthy_share = 0.15;
constexpr double min_share_difference = 0.2;
/// Node 0 plans the migrations and is the root of the trees, so it is the first of equal nodes to be left empty.
constexpr double root_share = 0.1;
/// Of the healthy nodes.
const double reserve_share = getenv("EXP_RESERVE") ? atof(getenv("EXP_RESERVE")) : 0.2;
/// The selected nodes must do the present work in this share of the present time.
const double max_busy_share = getenv("EXP_BUSY") ? atof(getenv("EXP_BUSY")) : 0.5;
/// A selection grows by at least this factor, or to all nodes.
constexpr double min_growth_factor = 1.25;
constexpr double migration_bytes_per_second = 150e6;
constexpr double migration_fixed_seconds = 0.1;
/// Steal time that has lasted a second mostly lasts ten, so a migration is due when this share of its cost is lost.
constexpr double due_cost_share = 0.25;
/// A new partition costs this many times a replacement, and forgets what the Balancer has learned.
constexpr double partition_cost_factor = 4;

}  // namespace

void StealPolicy::Average::add_window(const NodeLoad& node, double memory_seconds) {
  const double retention = std::exp(-node.elapsed_seconds / memory_seconds);
  steal_seconds = retention * steal_seconds + node.machine_steal_seconds;
  runnable_seconds = retention * runnable_seconds + node.machine_steal_seconds + node.machine_busy_seconds;
}

double StealPolicy::Average::get_share() const {
  return steal_seconds / std::max(runnable_seconds, min_runnable_seconds);
}

void StealPolicy::add_window(const LoadWindow& window) {
  nodes_.resize(window.nodes.size());
  window_seconds_ = window.elapsed_seconds;
  double busy_node_count = 0;
  worker_count_ = 0;
  for (const NodeLoad& node : window.nodes) {
    nodes_[node.node].recent.add_window(node, recent_memory_seconds);
    nodes_[node.node].lasting.add_window(node, lasting_memory_seconds);
    has_high_latency_ |= node.round_trip_seconds > 0;
    worker_count_ += static_cast<double>(node.worker_count) / static_cast<double>(nodes_.size());
    if (!node.tiles.empty())
      busy_node_count += node.busy_seconds / std::max(node.elapsed_seconds, 1e-9F) / node.worker_count;
  }
  busy_node_count_ = std::lerp(busy_node_count, busy_node_count_,
                               busy_node_count_ == 0 ? 0 : std::exp(-window_seconds_ / recent_memory_seconds));
}

bool StealPolicy::has_uneven_steal() const {
  if (!has_high_latency_) return false;
  const auto [best, worst] = std::ranges::minmax(nodes_, {}, [](const Node& node) { return node.recent.get_share(); });
  return worst.recent.get_share() - best.recent.get_share() >= min_share_difference;
}

double StealPolicy::get_max_share(const Nodes& nodes) const {
  return get_share(std::ranges::max(nodes, {}, [this](std::uint32_t node) { return get_share(node); }));
}

StealPolicy::Nodes StealPolicy::rank_nodes() const {
  Nodes ranking(nodes_.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::stable_sort(ranking, {}, [this](std::uint32_t node) {
    return get_share(node) + nodes_[node].lasting.get_share() + (node == 0 ? root_share : 0);
  });
  return ranking;
}

StealPolicy::Nodes StealPolicy::replace_nodes(Nodes selected) const {
  Nodes reserve = rank_nodes();
  std::erase_if(reserve, [&](std::uint32_t node) { return std::ranges::count(selected, node) != 0; });
  for (const std::uint32_t node : reserve) {
    const auto worst = std::ranges::max_element(selected, {}, [this](std::uint32_t other) { return get_share(other); });
    if (get_share(*worst) - std::max(get_share(node), nodes_[node].lasting.get_share()) >= min_share_difference)
      *worst = node;
  }
  return selected;
}

std::size_t StealPolicy::choose_count(double field_bytes) const {
  const auto node_count = static_cast<double>(nodes_.size());
  if (!has_uneven_steal()) return nodes_.size();
  const auto healthy_count = static_cast<double>(
      std::ranges::count_if(nodes_, [](const Node& node) { return node.recent.get_share() <= max_healthy_share; }));
  const double reserve_count = std::min(reserve_share * healthy_count, node_count - healthy_count);
  const double count = std::max({healthy_count - reserve_count, busy_node_count_ / max_busy_share,
                                 NodeSelector::min_kept_node_share * node_count,
                                 field_bytes / NodeSelector::max_field_bytes_per_worker / worker_count_});
  return static_cast<std::size_t>(std::ceil(std::min(count, node_count)));
}

bool StealPolicy::add_loss(double& loss_seconds, double lost_share, double bytes) const {
  loss_seconds = lost_share > 0 ? loss_seconds + lost_share * window_seconds_ : 0;
  return loss_seconds >= due_cost_share * (migration_fixed_seconds + bytes / migration_bytes_per_second);
}

std::optional<StealPolicy::Nodes> StealPolicy::choose_replacements(const Nodes& selected, double field_bytes) {
  Nodes nodes = replace_nodes(selected);
  const double gain = get_max_share(selected) - get_max_share(nodes);
  if (!add_loss(replacement_loss_seconds_, gain >= min_share_difference / 2 ? gain : 0,
                field_bytes / static_cast<double>(selected.size())))
    return std::nullopt;
  return nodes;
}

std::optional<StealPolicy::Nodes> StealPolicy::choose_other_count(const Nodes& selected, double field_bytes,
                                                                  bool is_first_map) {
  Nodes nodes = rank_nodes();
  nodes.resize(choose_count(field_bytes));
  std::ranges::sort(nodes);
  const auto old_count = static_cast<double>(selected.size());
  const auto count = static_cast<double>(nodes.size());
  double gain = get_max_share(replace_nodes(selected)) - get_max_share(nodes);
  if (count > old_count && (nodes.size() == nodes_.size() || count >= min_growth_factor * old_count)) {
    // Only the time in tasks shrinks, and the reserve is worth more than a small gain.
    gain = due_cost_share * (std::min(gain, 0.0) + busy_node_count_ / old_count - busy_node_count_ / count);
  } else if (count >= old_count || gain < min_share_difference) {
    gain = 0;
  }
  if (!add_loss(count_loss_seconds_, gain, partition_cost_factor * field_bytes / count) && !(is_first_map && gain > 0))
    return std::nullopt;
  return nodes;
}

}  // namespace reprise
