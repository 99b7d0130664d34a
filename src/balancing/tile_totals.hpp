#pragma once

#include <absl/container/flat_hash_map.h>

#include "balancing/load_report.hpp"
#include "platform/clock.hpp"

namespace reprise {

/// What a node has counted for one tile in one phase.
struct TileTotals {
  std::uint64_t task_count = 0;  ///< In the window.
  // Of the tasks that have run since the previous window.
  std::uint32_t sample_count = 0;
  std::uint64_t timed_task_count = 0;
  Duration duration{};
};
/// By tile and phase.
using TileTotalsMap = absl::flat_hash_map<std::pair<TileId, std::uint32_t>, TileTotals>;

/// Returns the loads that have tasks in the window, sorted by tile and phase. Execution lags behind the window, so the
/// samples of a phase without such tasks count for the tile's phase that has the fewest samples.
std::vector<TileLoad> compute_tile_loads(const TileTotalsMap& totals);

}  // namespace reprise
