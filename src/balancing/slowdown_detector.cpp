#include "balancing/slowdown_detector.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "data/registry.hpp"

namespace reprise {
namespace {

/// Over the usual duration of a task. The first is lower, so that a change of all nodes shows before one confirms it.
constexpr int slowed_factor = 4;
constexpr int confirmed_factor = 16;
/// The periods before the usual duration is known, and before a slowdown is confirmed.
constexpr int min_period_count = 3;
/// After so many slow periods, their tasks count as usual. Other nodes may get there first, so a slowdown is confirmed
/// only in the first half.
constexpr int max_slow_period_count = 120;
/// One long task of each tile may be an output step.
constexpr std::uint32_t min_slow_task_count = 2;
/// With more tasks of a tile in one period, the Balancer is quick enough.
constexpr std::uint32_t max_period_task_count = 4;

}  // namespace

void SlowdownDetector::add_sample(TileId tile, std::uint32_t task_count, Duration duration) {
  period_totals_.duration += duration;
  period_totals_.task_count += task_count;
  if (usual_task_duration_ && duration > confirmed_factor * task_count * *usual_task_duration_)
    slow_task_counts_[tile] += task_count;
}

std::uint32_t SlowdownDetector::find_slow_tile_count(const TileMap& tile_map) const {
  std::map<std::uint32_t, std::size_t> slow_counts;
  for (const auto& [tile, task_count] : slow_task_counts_) {
    if (task_count >= min_slow_task_count && task_count <= max_period_task_count * slow_period_count_)
      ++slow_counts[get_tile_count(tile)];
  }
  for (const auto& [tile_count, slow_count] : slow_counts) {
    if (tile_count <= 1 || tile_count > max_tile_count) continue;
    std::size_t own_count = 0;
    for (const IndexRange tiles : tile_map.list_tiles(node_, tile_count)) own_count += tiles.end - tiles.begin;
    if (own_count != 0 && 2 * slow_count > own_count) return tile_count;
  }
  return 0;
}

std::optional<SlowdownNotice> SlowdownDetector::end_period(const TileMap& tile_map) {
  const Totals totals = std::exchange(period_totals_, {});
  const bool has_new_map = std::exchange(map_version_, tile_map.get_version()) != tile_map.get_version();
  if (totals.task_count == 0 && !has_new_map) {
    if (is_slowed_) slow_period_count_ = std::min(slow_period_count_ + 1, max_slow_period_count);
    return std::nullopt;
  }
  const bool is_slowed = totals.task_count != 0 && usual_task_duration_ &&
                         totals.duration > slowed_factor * totals.task_count * *usual_task_duration_;
  if (!is_slowed || has_new_map) {
    slow_period_count_ = 0;
    slow_task_counts_.clear();
  } else {
    ++slow_period_count_;
  }
  if (totals.task_count != 0 && (!is_slowed || slow_period_count_ >= max_slow_period_count)) {
    usual_totals_ = {usual_totals_.duration / 2 + totals.duration, usual_totals_.task_count / 2 + totals.task_count};
    usual_period_count_ = std::min(usual_period_count_ + 1, min_period_count);
    if (usual_period_count_ == min_period_count)
      usual_task_duration_ = usual_totals_.duration / usual_totals_.task_count;
  }
  const bool may_confirm = slow_period_count_ >= min_period_count && slow_period_count_ <= max_slow_period_count / 2;
  const std::uint32_t tile_count = may_confirm ? find_slow_tile_count(tile_map) : 0;
  if (std::exchange(is_slowed_, is_slowed) == is_slowed && tile_count == 0) return std::nullopt;
  return SlowdownNotice{node_, is_slowed ? 1U : 0U, tile_count};
}

void SlowdownTally::add_notice(const SlowdownNotice& notice) {
  notice.is_slowed != 0 ? void(slowed_nodes_.insert(notice.node)) : void(slowed_nodes_.erase(notice.node));
  std::erase_if(confirmations_, [&](const SlowdownNotice& other) { return other.node == notice.node; });
  if (notice.tile_count != 0) confirmations_.push_back(notice);
}

std::optional<SlowdownNotice> SlowdownTally::take_slow_node() {
  if (slowed_nodes_.size() > get_max_slow_node_count(node_count_)) confirmations_.clear();
  if (confirmations_.empty()) return std::nullopt;
  const SlowdownNotice notice = confirmations_.back();
  confirmations_.pop_back();
  return notice;
}

}  // namespace reprise
