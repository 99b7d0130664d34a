#include <gtest/gtest.h>

#include <cstdlib>

#include "balancing/diffusion.hpp"
#include "balancing/synthetic_cluster.hpp"

namespace reprise::testing {
namespace {

TEST(Balancer, MovesNothingUnderAnEvenLoad) {
  for (const double noise : {0.0, 0.02, 0.15}) {
    SyntheticCluster cluster(16, 16);
    cluster.noise = noise;
    cluster.run_windows(100);
    EXPECT_EQ(cluster.moved_tile_count, 0) << noise;
  }
}

TEST(Balancer, IgnoresTheDurationsOfEmptyTasks) {
  SyntheticCluster cluster(8, 32);
  cluster.get_task_seconds = [](double, double y) { return y < 0.25 ? 6e-7 : 2e-7; };
  cluster.get_task_count = [](double, double, std::uint32_t) { return 400; };
  cluster.run_windows(50);
  EXPECT_EQ(cluster.moved_tile_count, 0);
}

TEST(Balancer, RemovesALargeImbalanceAfterTheFirstMeasuredWindow) {
  SyntheticCluster cluster(8, 16);
  cluster.get_task_count = [](double, double y, std::uint32_t) { return y < 0.4 ? 37 : 4; };
  cluster.run_windows(3);
  EXPECT_GT(cluster.get_efficiency(), 0.9);
}

TEST(Balancer, FollowsALargeChangeOfSpeedAfterFourWindowsAndFurtherOnesAfterTwo) {
  SyntheticCluster cluster(16, 16);
  cluster.run_windows(10);
  for (const std::uint32_t node : {3, 12, 7}) {
    cluster.slowness[node] = 3;
    cluster.run_windows(node == 3 ? 5 : 3);
    EXPECT_GT(cluster.get_efficiency(), 0.9) << node;
  }
}

TEST(Balancer, KeepsRelievingANodeThatIsSlowOnlyUnderLoad) {
  SyntheticCluster cluster(8, 8);
  int slow_window_count = 0;
  for (int window = 0; window < 200; ++window) {
    cluster.slowness[2] = cluster.count_tiles(2) > 4 ? 3 : 1;
    cluster.run_windows(1);
    slow_window_count += cluster.slowness[2] > 1 ? 1 : 0;
  }
  EXPECT_LT(slow_window_count, 30);
}

TEST(Balancer, MovesNothingWithOneTileOnEachNode) {
  SyntheticCluster cluster(16, 4);
  cluster.get_task_count = [](double x, double, std::uint32_t) { return 10 + 8 * x; };
  cluster.run_windows(30);
  EXPECT_EQ(cluster.moved_tile_count, 0);
}

TEST(Balancer, IgnoresOneSlowWindow) {
  for (const int earlier_window_count : {0, 1, 2, 3, 10}) {
    SyntheticCluster cluster(16, 16);
    cluster.run_windows(earlier_window_count);
    cluster.slowness[3] = 5;
    cluster.run_windows(1);
    cluster.slowness[3] = 1;
    cluster.run_windows(10);
    EXPECT_EQ(cluster.moved_tile_count, 0) << earlier_window_count;
  }
}

TEST(Balancer, IgnoresANodeThatIsSlowForAFifthOfASecond) {
  SyntheticCluster cluster(16, 4);
  cluster.get_task_count = [](double, double, std::uint32_t) { return 12; };
  cluster.run_windows(20);
  cluster.slowness[3] = 4;
  cluster.run_windows(4);
  cluster.slowness[3] = 1;
  cluster.run_windows(300);
  EXPECT_EQ(cluster.moved_tile_count, 0);
}

TEST(Balancer, UnloadsASlowNodeAndRefillsItOnceItRecovers) {
  for (const std::uint32_t node_count : {2, 16}) {
    SyntheticCluster cluster(node_count, 16);
    cluster.slowness[1] = 3;
    cluster.run_windows(1);
    EXPECT_LT(cluster.get_efficiency(), 0.51);
    cluster.run_windows(10);
    EXPECT_GT(cluster.get_efficiency(), 0.92) << node_count;
    cluster.slowness[1] = 1;
    cluster.run_windows(15);
    EXPECT_GT(cluster.get_efficiency(), 0.93) << node_count;
  }
}

TEST(Balancer, RelievesOnlyTheSlowNodeWhileAllMostlyWait) {
  SyntheticCluster cluster(64, 16);
  cluster.latency_seconds = 8e-3;
  cluster.peer_seconds = 1e-4;
  cluster.run_windows(30);
  const std::size_t moved_tile_count = cluster.moved_tile_count;
  ASSERT_GE(cluster.count_tiles(27), 3);
  cluster.slowness[27] = 8;
  cluster.run_windows(6);
  EXPECT_EQ(cluster.count_tiles(27), 0);
  EXPECT_LE(cluster.moved_tile_count - moved_tile_count, 8);
}

TEST(Balancer, IgnoresASetUpThatLastsSeveralWindows) {
  SyntheticCluster cluster(16, 16);
  for (const double scale : {3e-2, 1e-2, 1e-3}) {
    cluster.get_task_seconds = [scale](double, double y) { return scale * (y < 0.3 ? 4 : 1); };
    cluster.run_windows(1);
  }
  cluster.get_task_seconds = [](double, double) { return 1e-4; };
  cluster.run_windows(30);
  EXPECT_EQ(cluster.moved_tile_count, 0);
}

TEST(Balancer, IgnoresAPartOfTheSetUpThatHasNoTraffic) {
  SyntheticCluster cluster(16, 16);
  cluster.get_task_seconds = [](double, double y) { return y < 0.3 ? 4e-3 : 1e-3; };
  cluster.run_windows(1);
  cluster.has_traffic = false;
  cluster.run_windows(3);
  cluster.has_traffic = true;
  cluster.get_task_seconds = [](double, double) { return 1e-4; };
  cluster.run_windows(30);
  EXPECT_EQ(cluster.moved_tile_count, 0);
}

TEST(Balancer, GivesWorkToADistantIdleRegionWhileAllMostlyWait) {
  SyntheticCluster cluster(200, 32);
  cluster.latency_seconds = 8e-3;
  cluster.peer_seconds = 1e-4;
  cluster.get_task_seconds = [](double, double y) { return y < 0.5 ? 1e-4 : 1e-6; };
  cluster.run_windows(1);
  const double initial_efficiency = cluster.get_efficiency();
  cluster.run_windows(10);
  EXPECT_GT(cluster.get_efficiency(), 1.2 * initial_efficiency) << "the busiest node must have 3 busy tiles, not 6";
}

/// 64 machines of 8 workers with 36 tiles each, whose step is bound by messages. A block is three quarters of a row.
SyntheticCluster create_latency_bound_cluster() {
  SyntheticCluster cluster(64, 48);
  cluster.worker_count = 8;
  cluster.has_high_latency = true;
  cluster.latency_seconds = 5e-3;
  cluster.peer_seconds = 2e-4;
  cluster.tile_bytes = 2e6;
  cluster.get_task_seconds = [](double, double) { return 4e-5; };
  return cluster;
}

TEST(Balancer, PartitionsALatencyBoundRunEarlyAndOnceWithoutCollectingShortTasks) {
  SyntheticCluster cluster = create_latency_bound_cluster();
  cluster.get_task_seconds = [](double, double y) { return y < 0.25 ? 1e-6 : 4e-5; };
  cluster.run_windows(8);
  const std::size_t moved_tile_count = cluster.moved_tile_count;
  EXPECT_GT(moved_tile_count, 48 * 48 / 2);
  cluster.run_windows(200);
  EXPECT_EQ(cluster.moved_tile_count, moved_tile_count);
  for (std::uint32_t node = 0; node < 64; ++node) EXPECT_LE(cluster.count_tiles(node), 60) << node;
}

TEST(LoadModel, ChargesTheRootAndTheMessagesOnlyWhileTheNodesWaitForAHighLatency) {
  for (const auto& [round_trip_seconds, wait_share] : {std::pair(0.0F, 1.0), {2e-3F, 0.0}, {2e-3F, 1.0}}) {
    LoadWindow window{100, 1};
    std::vector<std::uint32_t> homes;
    for (std::uint32_t node = 0; node < 100; ++node) {
      window.nodes.push_back(
          {{.node = node, .worker_count = 8, .elapsed_seconds = 1, .round_trip_seconds = round_trip_seconds},
           {{get_tile_id(node, 100), 0, 20, 20, 1}}});
      homes.push_back(node);
    }
    LoadModel model;
    model.add_window(window);
    const std::vector<CostModel::Node>& nodes = model.update_cost_model(homes, wait_share).nodes;
    const bool is_latency_bound = round_trip_seconds * wait_share > 0;
    EXPECT_DOUBLE_EQ(nodes[0].slowness / nodes[1].slowness, is_latency_bound ? 1.5 : 1);
    EXPECT_DOUBLE_EQ(nodes[1].blocked_worker_count, is_latency_bound ? 8 : 1);
  }
}

TEST(Balancer, LengthensTheWindowsOfALatencyBoundRunAfterItsStart) {
  SyntheticCluster cluster = create_latency_bound_cluster();
  cluster.run_windows(8);
  EXPECT_EQ(cluster.get_min_window_seconds(), 0);
  cluster.run_windows(16);
  EXPECT_GT(cluster.get_min_window_seconds(), 0.4);
}

TEST(Balancer, DoesNotPartitionARestoredMapAtOnce) {
  SyntheticCluster cluster(16, 16);
  cluster.peer_seconds = 4e-4;
  cluster.shuffle_tile_numbers();
  cluster.mark_map_as_restored();
  cluster.run_windows(4);
  EXPECT_GT(cluster.get_mean_peer_count(), 8);
  cluster.run_windows(30);
  EXPECT_LT(cluster.get_mean_peer_count(), 4.5);
}

TEST(Balancer, BalancesLongTasksAndThenStopsMoving) {
  SyntheticCluster cluster(24, 20);
  cluster.get_task_seconds = [](double, double y) { return y < 0.3 ? 5e-4 : 5e-5; };
  cluster.run_windows(12);
  EXPECT_GT(cluster.get_efficiency(), 0.95);
  const std::size_t moved_tile_count = cluster.moved_tile_count;
  cluster.run_windows(40);
  EXPECT_EQ(cluster.moved_tile_count, moved_tile_count);
}

TEST(Balancer, GathersRandomlyNumberedTiles) {
  SyntheticCluster cluster(16, 16);
  cluster.peer_seconds = 4e-4;
  cluster.shuffle_tile_numbers();
  cluster.run_windows(1);
  EXPECT_GT(cluster.get_mean_peer_count(), 14);
  cluster.run_windows(5);
  EXPECT_LT(cluster.get_mean_peer_count(), 4.5);
}

TEST(Balancer, BalancesEachPhaseAlthoughTheTotalsAreEven) {
  SyntheticCluster cluster(16, 16);
  cluster.phase_count = 2;
  cluster.get_task_count = [](double, double y, std::uint32_t phase) { return (y < 0.5) == (phase == 0) ? 20 : 2; };
  cluster.run_windows(1);
  EXPECT_LT(cluster.get_efficiency(), 0.56);
  cluster.run_windows(12);
  EXPECT_GT(cluster.get_efficiency(), 0.88);
}

TEST(Balancer, FollowsAMovingLoadWithFewerMovesThanNewPartitionsTake) {
  const auto run_storm = [](BalancingMethod method) {
    SyntheticCluster cluster(24, 20, method);
    double efficiency = 0;
    for (int window = -10; window < 40; ++window) {
      cluster.get_task_count = [progress = 0.2 + window / 200.0](double x, double y, std::uint32_t) {
        return std::hypot(x - progress, y - 0.2) < 0.08 ? 73 : y < 0.4 + 0.3 * progress ? 37 : 4;
      };
      cluster.run_windows(1);
      if (window >= 0) efficiency += cluster.get_efficiency() / 40;
    }
    return std::pair(efficiency, cluster.moved_tile_count);
  };
  const auto [efficiency, moved_tile_count] = run_storm(BalancingMethod::combined);
  EXPECT_GT(efficiency, 0.9);
  EXPECT_LT(2 * moved_tile_count, run_storm(BalancingMethod::partition).second);
}

TEST(Balancer, LeavesTheProgramsRandomNumbersAlone) {
  std::srand(7);
  const int expected = std::rand();
  std::srand(7);
  SyntheticCluster cluster(8, 16, BalancingMethod::partition);
  cluster.run_windows(4);
  EXPECT_EQ(std::rand(), expected);
}

TEST(Diffusion, MovesOneRegionAlthoughMessagesSeemFree) {
  constexpr std::uint32_t vertex_count = 200;
  std::mt19937 random(5);
  CostModel model;
  model.nodes.resize(2);
  for (std::uint32_t vertex = 0; vertex < vertex_count; ++vertex) {
    model.work.push_back({10.0 + random() % 9});
    model.edge_offsets.push_back(model.edges.size());
    for (const std::uint32_t distance : {1U, vertex_count - 1})
      model.edges.push_back({(vertex + distance) % vertex_count, true, 0});
  }
  model.edge_offsets.push_back(model.edges.size());
  Assignment assignment(model, std::vector<std::uint32_t>(vertex_count));
  diffuse_load(assignment, 0);
  EXPECT_GT(assignment.get_vertices(1).size(), 80);
  int cut_count = 0;
  for (std::uint32_t vertex = 0; vertex < vertex_count; ++vertex)
    cut_count += assignment.get_homes()[vertex] != assignment.get_homes()[(vertex + 1) % vertex_count] ? 1 : 0;
  EXPECT_EQ(cut_count, 2);
}

TEST(Assignment, UpdatesItsLoadsAsANewOneComputesThem) {
  constexpr std::uint32_t vertex_count = 40;
  std::mt19937 random(3);
  CostModel model;
  model.nodes = {{1, 1, 2}, {2, 1, 0}, {1, 4, 1}, {3, 2, 0}};
  model.peer_seconds = 3;
  for (std::uint32_t vertex = 0; vertex < vertex_count; ++vertex) {
    model.work.push_back({1.0 + random() % 9, 1.0 + random() % 5});
    model.edge_offsets.push_back(model.edges.size());
    for (const std::uint32_t distance : {1U, vertex_count - 1, 7U, vertex_count - 7}) {
      model.edges.push_back({(vertex + distance) % vertex_count, distance == 1 || distance == vertex_count - 1, 0.5});
    }
  }
  model.edge_offsets.push_back(model.edges.size());
  Assignment assignment(model, std::vector<std::uint32_t>(vertex_count));
  for (int move = 0; move < 500; ++move) {
    assignment.move_vertex(random() % vertex_count, random() % model.nodes.size());
    const Assignment expected(model, assignment.get_homes());
    for (std::uint32_t node = 0; node < model.nodes.size(); ++node)
      ASSERT_EQ(assignment.get_penalty(node, 1), expected.get_penalty(node, 1));
    ASSERT_EQ(assignment.get_communication_seconds(), expected.get_communication_seconds());
  }
}

}  // namespace
}  // namespace reprise::testing
