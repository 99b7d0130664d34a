#include <gtest/gtest.h>

#include "balancing/placement_history.hpp"
#include "balancing/tile_totals.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;

TEST(LoadWindow, KeepsTheSamplesOfAPhaseThatPrecedesTheWindow) {
  const std::vector<TileLoad> loads = compute_tile_loads(
      {{{7, 0}, {.task_count = 40}}, {{7, 3}, {0, 10, 20, 5s}}, {{7, 4}, {2, 2, 2, 1s}}, {{8, 3}, {0, 10, 20, 5s}}});
  ASSERT_EQ(loads.size(), 2);
  EXPECT_EQ(std::tuple(loads[0].tile, loads[0].phase, loads[0].sample_count, loads[0].seconds),
            std::tuple(7, 0, 10, 10));
  EXPECT_EQ(std::tuple(loads[1].tile, loads[1].phase, loads[1].sample_count, loads[1].seconds), std::tuple(7, 4, 2, 1));
}

TEST(PlacementHistory, ShowsTheTimeOfTheTasksThatHaveRun) {
  // The tile with tasks in the window has no sample.
  const NodeLoad node{{.worker_count = 8, .elapsed_seconds = 2, .overhead_seconds = 2, .busy_seconds = 6},
                      {{.tile = 7, .task_count = 40}}};
  PlacementHistory history;
  history.add_window(1, {100, 1, {node}});
  EXPECT_TRUE(history.format_json().find(R"("task_percentages":[25])") != std::string::npos) << history.format_json();
}

}  // namespace
}  // namespace reprise::testing
