// Balancing of machines that lose time to their hypervisors.
#include <gtest/gtest.h>

#include "balancing/synthetic_cluster.hpp"
#include "platform/clock.hpp"

namespace reprise::testing::steal_time_test {
namespace {

constexpr std::uint32_t node_count = 16;

void configure_slow_network(SyntheticCluster& cluster) {
  cluster.latency_seconds = 8e-3;
  cluster.peer_seconds = 2e-4;
}

TEST(StealTime, KeepsAMachineEmptyWhileItLasts) {
  SyntheticCluster cluster(node_count, 9);
  configure_slow_network(cluster);
  cluster.run_windows(40);
  ASSERT_GE(cluster.count_tiles(5), 4);
  cluster.steal_ratios[5] = 0.6;
  cluster.run_windows(10);
  for (int window = 0; window < 200; ++window) {
    ASSERT_EQ(cluster.count_tiles(5), 0) << "window " << window;
    cluster.run_windows(1);
  }
}

TEST(StealTime, UsesEmptiedMachinesAgainWhenItMovesOn) {
  SyntheticCluster cluster(node_count, 9);
  configure_slow_network(cluster);
  for (std::uint32_t episode = 0; episode < 2 * node_count; ++episode) {
    for (std::uint32_t node = 0; node < node_count; ++node)
      cluster.steal_ratios[node] = node == episode % node_count ? 0.6F : 0;
    cluster.run_windows(150);
    EXPECT_EQ(cluster.count_tiles(episode % node_count), 0) << "episode " << episode;
    std::uint32_t empty_count = 0;
    for (std::uint32_t node = 0; node < node_count; ++node) empty_count += cluster.count_tiles(node) == 0 ? 1 : 0;
    EXPECT_LE(empty_count, node_count / 4) << "episode " << episode;
  }
}

TEST(StealTime, EmptiesOnlyTheWorstQuarter) {
  SyntheticCluster cluster(node_count, 9);
  configure_slow_network(cluster);
  for (std::uint32_t node = 1; node <= 7; ++node) cluster.steal_ratios[node] = 0.3F * static_cast<float>(node);
  cluster.run_windows(60);
  for (std::uint32_t node = 0; node < node_count; ++node)
    EXPECT_EQ(cluster.count_tiles(node) == 0, node >= 4 && node <= 7) << "node " << node;
}

TEST(StealTime, EmptiesNoMachineIfAllHaveIt) {
  SyntheticCluster cluster(node_count, 9);
  configure_slow_network(cluster);
  for (std::uint32_t node = 0; node < node_count; ++node)
    cluster.steal_ratios[node] = 1 + 0.01F * static_cast<float>(node);
  cluster.run_windows(100);
  for (std::uint32_t node = 0; node < node_count; ++node) EXPECT_GE(cluster.count_tiles(node), 3) << "node " << node;
}

TEST(StealTime, EmptiesNoMachineWhileTasksSetTheRate) {
  SyntheticCluster cluster(node_count, 16);
  cluster.steal_ratios[5] = 0.6;
  cluster.run_windows(100);
  EXPECT_EQ(cluster.count_tiles(5), 16);
}

TEST(StealTime, EmptiesNoMachineWhoseTilesTakeSecondsToMove) {
  SyntheticCluster cluster(node_count, 9);
  configure_slow_network(cluster);
  cluster.field_bytes = node_count * 1e9;
  cluster.steal_ratios[5] = 0.6;
  cluster.run_windows(400);
  EXPECT_GE(cluster.count_tiles(5), 4);
}

TEST(StealTime, SystemClockReportsTheRunningTimeOfTheCores) {
  EXPECT_GT(get_system_clock().read_core_times().running, Duration::zero());
}

}  // namespace
}  // namespace reprise::testing::steal_time_test
