#include "cluster/slow_workers.hpp"

#include <gtest/gtest.h>

#include "balancing/slow_node_detector.hpp"

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

/// Adds one period in which each node has the given busy share and task count.
void add_period(SlowNodeDetector& detector, const std::vector<std::pair<float, float>>& loads,
                const std::vector<double>& slowness = {}) {
  LoadWindow window;
  for (const auto& [busy_share, task_count] : loads) {
    const auto index = static_cast<std::uint32_t>(window.nodes.size());
    window.nodes.push_back({{index, 1, 4}, {{.task_count = task_count, .seconds = 4 * busy_share}}});
  }
  detector.add_window(window, slowness);
}

TEST(SlowNodeDetector, ListsANodeThatStaysBusierThanItsTaskCountExplains) {
  SlowNodeDetector detector;
  const std::vector<std::pair<float, float>> loads{{0.3, 10}, {0.9, 10}, {0.6, 20}, {0.3, 10}, {0.3, 10}};
  add_period(detector, loads);
  EXPECT_TRUE(detector.get_slow_nodes().empty());
  add_period(detector, loads);
  ASSERT_EQ(detector.get_slow_nodes().size(), 1);
  EXPECT_EQ(detector.get_slow_nodes()[0].node_index, 1);
  EXPECT_EQ(detector.get_slow_nodes()[0].slowdown_percent, 300);
  EXPECT_EQ(detector.get_slow_nodes()[0].gain_percent, 30);
}

TEST(SlowNodeDetector, ListsANodeThatHasGivenTilesAwayButNeverNodeZero) {
  SlowNodeDetector detector;
  for (int count = 0; count < 2; ++count)
    add_period(detector, {{1, 5}, {1, 5}, {1, 10}, {1, 10}, {1, 10}}, {2, 2, 1, 1, 1});
  ASSERT_EQ(detector.get_slow_nodes().size(), 1);
  EXPECT_EQ(detector.get_slow_nodes()[0].node_index, 1);
  EXPECT_EQ(detector.get_slow_nodes()[0].gain_percent, 10);
}

TEST(SlowNodeDetector, ListsAnEmptiedNodeWhoseBusyTimeIsNoise) {
  SlowNodeDetector detector;
  for (int count = 0; count < 2; ++count)
    add_period(detector, {{0.4, 10}, {-0.01, 0}, {0.8, 20}, {0.4, 10}, {0.4, 10}}, {1, 3, 1, 1, 1});
  ASSERT_EQ(detector.get_slow_nodes().size(), 1);
  EXPECT_GE(detector.get_slow_nodes()[0].gain_percent, 40);
}

TEST(SlowWorkerPolicyTest, ReplacesOnceTheHandoverIsRepaidAsFarAsSparesAllow) {
  EpochState state;
  state.spares = {{8, 0}};
  const std::vector<SlowNode> slow_nodes{{3, 300, 10}, {5, 200, 50}};
  EXPECT_EQ(choose_slow_workers(slow_nodes, state, 8, 4s).size(), 0);
  EXPECT_EQ(choose_slow_workers(slow_nodes, state, 8, 6s).size(), 1);
  state.spares.push_back({9, 0});
  EXPECT_EQ(choose_slow_workers(slow_nodes, state, 8, 4s).size(), 2);
  EXPECT_EQ(choose_slow_workers({{3, 300, 1}}, state, 8, 1h).size(), 0);
}

TEST(SlowWorkerPolicyTest, MovesNoRankTwiceAndUsesNoSlowSpare) {
  EpochState state;
  state.spares = {{3, 0}, {9, 0}};
  state.history.replaced_workers = {{3, 3}};
  EXPECT_EQ(choose_slow_workers({{3, 300, 50}}, state, 8, 1min).size(), 0);
  EXPECT_EQ(choose_slow_workers({{4, 300, 50}, {5, 300, 60}}, state, 8, 1min).size(), 1);
}

}  // namespace
}  // namespace reprise::cluster
