#include "cluster/slow_workers.hpp"

#include "cluster/member_tree.hpp"

namespace reprise::cluster {
namespace {

constexpr std::uint32_t min_gain_percent = 3;
/// After a replacement, the balancer needs time to fill the new worker and to learn the speeds again.
constexpr Duration settling_time = std::chrono::minutes(1);
// What a handover costs.
constexpr Duration fixed_cost = std::chrono::milliseconds(500);
constexpr Duration cost_per_worker = std::chrono::milliseconds(5);

}  // namespace

std::vector<SlowNode> choose_slow_workers(std::vector<SlowNode> slow_nodes, const EpochState& state,
                                          std::size_t worker_count, Duration epoch_time) {
  const auto& replaced = state.history.replaced_workers;
  if (!replaced.empty() && epoch_time < settling_time) return {};
  // A rank that is slow on a second machine has more work, which no replacement changes.
  const auto is_tried = [&](const SlowNode& node) {
    return std::ranges::count(replaced, node.node_index, &ReplacedWorker::rank) != 0;
  };
  slow_nodes.erase(std::ranges::find_if(slow_nodes, is_tried), slow_nodes.end());
  const std::size_t spare_count = std::ranges::count_if(
      list_available_spares(state), [&](const Member& spare) { return !state.history.is_slow(spare.node); });
  slow_nodes.resize(std::min(slow_nodes.size(), spare_count));
  if (slow_nodes.empty()) return {};
  // The remaining run time is unknown, so a handover is due once waiting has cost as much as it would.
  const std::uint32_t gain_percent = slow_nodes.back().gain_percent;
  if (gain_percent < min_gain_percent ||
      epoch_time / 100 * gain_percent < fixed_cost + static_cast<int>(worker_count) * cost_per_worker)
    return {};
  return slow_nodes;
}

}  // namespace reprise::cluster
