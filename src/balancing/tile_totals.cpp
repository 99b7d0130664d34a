#include "balancing/tile_totals.hpp"

#include <algorithm>

namespace reprise {

std::vector<TileLoad> compute_tile_loads(const TileTotalsMap& totals) {
  using Entry = std::pair<TileTotalsMap::key_type, TileTotals>;
  std::vector<Entry> entries(totals.begin(), totals.end());
  std::ranges::sort(entries, {}, &Entry::first);
  std::vector<TileLoad> loads;
  loads.reserve(entries.size());
  for (auto begin = entries.begin(); begin != entries.end();) {
    const TileId tile = begin->first.first;
    const auto end = std::find_if(begin, entries.end(), [&](const Entry& entry) { return entry.first.first != tile; });
    const std::ranges::subrange phases(std::exchange(begin, end), end);
    TileTotals& least_sampled = std::ranges::min_element(phases, {}, [](const Entry& entry) {
                                  return std::pair(entry.second.task_count == 0, entry.second.sample_count);
                                })->second;
    if (least_sampled.task_count == 0) continue;
    for (const auto& [key, phase] : phases) {
      if (phase.task_count != 0) continue;
      least_sampled.sample_count += phase.sample_count;
      least_sampled.timed_task_count += phase.timed_task_count;
      least_sampled.duration += phase.duration;
    }
    for (const auto& [key, phase] : phases) {
      if (phase.task_count == 0) continue;
      const auto task_count = static_cast<float>(phase.task_count);
      const float task_seconds = std::chrono::duration<float>(phase.duration).count() /
                                 std::max(1.0F, static_cast<float>(phase.timed_task_count));
      loads.push_back({tile, key.second, phase.sample_count, task_count, task_count * task_seconds});
    }
  }
  return loads;
}

}  // namespace reprise
