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

/// Returns the slow nodes after two periods of 40 nodes with equal task counts. `slowdowns` applies from node 0 on, and
/// a step takes the slowest node's time and `latency`.
std::vector<SlowNode> detect_slow_nodes(std::vector<float> slowdowns, float latency = 1) {
  slowdowns.resize(40, 1);
  std::vector<std::pair<float, float>> loads;
  loads.reserve(slowdowns.size());
  for (const float slowdown : slowdowns) loads.emplace_back(slowdown / (std::ranges::max(slowdowns) + latency), 10);
  SlowNodeDetector detector;
  for (int count = 0; count < 2; ++count) add_period(detector, loads);
  return detector.get_slow_nodes();
}

std::size_t count_replacements(const std::vector<SlowNode>& slow_nodes, NodeId spare_count = 3) {
  EpochState state;
  for (NodeId index = 0; index < spare_count; ++index) state.spares.push_back({40 + index, 0});
  return choose_slow_workers(slow_nodes, state, 40, 1h).size();
}

TEST(SlowNodeDetector, ListsABoundedNumberOfNodes) {
  EXPECT_EQ(detect_slow_nodes(std::vector<float>(19, 2)).size(), 16);
}

TEST(SlowWorkerPolicyTest, IgnoresSmallDifferences) {
  EXPECT_EQ(count_replacements(detect_slow_nodes({1, 1.45})), 0);
  EXPECT_EQ(count_replacements(detect_slow_nodes({1, 1.55})), 1);
}

TEST(SlowWorkerPolicyTest, IgnoresAnOutlierWhenLatencySetsTheRate) {
  EXPECT_EQ(count_replacements(detect_slow_nodes({1, 2}, 48)), 0);  // The gain would be 2%.
}

TEST(SlowWorkerPolicyTest, DoesNothingIfAnEquallyBusyWorkerOrRankZeroWouldRemain) {
  EXPECT_EQ(count_replacements(detect_slow_nodes({1, 2, 2, 2})), 3);
  EXPECT_EQ(count_replacements(detect_slow_nodes({1, 2, 2, 2, 2})), 0);
  EXPECT_EQ(count_replacements(detect_slow_nodes({3, 2})), 0);
}

TEST(SlowWorkerPolicyTest, DoesNothingWithoutASpare) { EXPECT_EQ(count_replacements(detect_slow_nodes({1, 3}), 0), 0); }

TEST(SlowWorkerPolicyTest, FollowsAMovingHotSpotAtMostOnceAMinute) {
  EpochState state;
  state.spares = {{3, 0}, {9, 0}};
  state.history.replaced_workers = {{3, 3}};
  EXPECT_EQ(choose_slow_workers({{4, 300, 50}}, state, 8, 59s).size(), 0);
  EXPECT_EQ(choose_slow_workers({{4, 300, 50}}, state, 8, 60s).size(), 1);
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
