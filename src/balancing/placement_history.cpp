#include "balancing/placement_history.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

namespace reprise {
namespace {

constexpr std::size_t max_interval_count = 64;
constexpr std::size_t max_migration_count = 1000;

}  // namespace

void PlacementHistory::add_window(double time_seconds, const LoadWindow& window) {
  if (intervals_.size() == max_interval_count) {
    for (std::size_t index = 0; index < max_interval_count / 2; ++index) {
      const Interval& first = intervals_[2 * index];
      Interval& second = intervals_[2 * index + 1];
      second.measured_seconds += first.measured_seconds;
      for (std::size_t node = 0; node < first.task_seconds.size(); ++node)
        second.task_seconds[node] += first.task_seconds[node];
      intervals_[index] = std::move(second);
    }
    intervals_.resize(max_interval_count / 2);
    interval_seconds_ = time_seconds / static_cast<double>(intervals_.size());
  }
  if (intervals_.size() < 2 ||
      intervals_.back().end_seconds - intervals_.rbegin()[1].end_seconds >= interval_seconds_) {
    intervals_.push_back({.task_seconds = std::vector<float>(window.nodes.size())});
  }
  Interval& interval = intervals_.back();
  interval.end_seconds = time_seconds;
  interval.measured_seconds += window.elapsed_seconds;
  for (const NodeLoad& node : window.nodes) {
    // The tiles' loads are estimates for the tasks that were issued, whereas this is the time of those that have run.
    const double task_share = (node.busy_seconds - node.overhead_seconds) / std::max(node.elapsed_seconds, 1e-9F);
    interval.task_seconds[node.node] += static_cast<float>(task_share * window.elapsed_seconds / node.worker_count);
  }
}

void PlacementHistory::add_migration(const Migration& migration) {
  if (migrations_.size() == max_migration_count) migrations_.pop_front();
  migrations_.push_back(migration);
  ++migration_count_;
}

std::string PlacementHistory::format_json() const {
  std::vector<std::string> intervals;
  for (const Interval& interval : intervals_) {
    std::vector<long> percentages(interval.task_seconds.size());
    std::ranges::transform(interval.task_seconds, percentages.begin(), [&](float seconds) {
      return std::lround(std::min(100 * seconds / interval.measured_seconds, 100.0));
    });
    intervals.push_back(fmt::format(R"({{"end_seconds":{:.3f},"task_percentages":[{}]}})", interval.end_seconds,
                                    fmt::join(percentages, ",")));
  }
  std::vector<std::string> migrations;
  migrations.reserve(migrations_.size());
  for (const Migration& entry : migrations_) {
    migrations.push_back(
        fmt::format(R"({{"time_seconds":{:.3f},"task_position":{},"tile_count":{},"bytes":{},"seconds":{:.6f}}})",
                    entry.time_seconds, entry.task_position, entry.tile_count, entry.bytes, entry.duration_seconds));
  }
  return fmt::format(R"({{"intervals":[{}],"migration_count":{},"migrations":[{}]}})", fmt::join(intervals, ","),
                     migration_count_, fmt::join(migrations, ","));
}

}  // namespace reprise
