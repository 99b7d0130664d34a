#include "balancing/placement_planner.hpp"

#include <gtest/gtest.h>

#include <random>

namespace reprise {
namespace {

/// A square grid of tiles on machines of 8 cores that run in lock step. Steal time slows a machine's tasks and frames.
class StealCluster {
 public:
  static constexpr std::uint32_t node_count = 24, side = 32, tile_count = side * side;

  std::vector<double> steal_shares = std::vector<double>(node_count);
  std::uint32_t worker_count = 8;
  double reductions_per_step = 0;
  double tile_seconds = 4e-4;
  double latency_seconds = 0.003;
  bool has_high_latency = true;
  bool is_steal_visible_without_tiles = true;
  std::uint32_t output_tile_count = 0;  ///< Unless 0, the next window also has tasks of such a partition.
  std::uint32_t hint_tile_count = 0;    ///< Unless 0, each window has the tasks of one tile of so many.
  NodeSelector::Fields fields{1.8e9, {1, 7, tile_count}};
  std::optional<PlacementPlanner> planner{node_count};
  TileMap tile_map{node_count};
  std::size_t moved_tile_count = 0;

  void run_for(double seconds) {
    for (int index = 0; index < seconds / window_seconds; ++index) {
      const std::optional<TileMap> target = planner->add_window(measure_window(), tile_map, fields);
      if (!target) continue;
      const std::vector<TileMove> moves = tile_map.list_moves(*target);
      tile_map.apply_moves(moves);
      planner->record_migration(0.5);
      moved_tile_count += moves.size();
    }
  }
  [[nodiscard]] std::set<std::uint32_t> list_homes(std::uint32_t count = tile_count) const {
    const std::vector<std::uint32_t> homes = tile_map.get_homes(count);
    return {homes.begin(), homes.end()};
  }
  [[nodiscard]] double get_max_steal_share(std::uint32_t count = tile_count) const {
    double share = 0;
    for (const std::uint32_t home : list_homes(count)) share = std::max(share, steal_shares[home]);
    return share;
  }
  [[nodiscard]] double get_step_seconds() const {
    const std::vector<std::uint32_t> homes = tile_map.get_homes(tile_count);
    double seconds = 0;
    for (const std::uint32_t node : list_homes()) {
      const double work = static_cast<double>(std::ranges::count(homes, node)) * tile_seconds / worker_count;
      seconds = std::max(seconds, (work + latency_seconds) / (1 - steal_shares[node]));
    }
    return seconds;
  }

 private:
  static constexpr float window_seconds = 0.25F;

  LoadWindow measure_window() {
    const auto step_count = static_cast<float>(window_seconds / get_step_seconds());
    LoadWindow window{static_cast<std::uint64_t>(tile_count * step_count), window_seconds};
    window.critical_reduction_count = static_cast<std::uint64_t>(reductions_per_step * step_count);
    for (std::uint32_t node = 0; node < node_count; ++node)
      window.nodes.push_back({{.node = node, .worker_count = worker_count, .elapsed_seconds = window_seconds}});
    const auto get_id = [](std::uint32_t tile) { return get_tile_id(tile, tile_count); };
    for (std::uint32_t tile = 0; tile < tile_count; ++tile) {
      NodeLoad& node = window.nodes[tile_map.get_home(tile, tile_count)];
      const auto seconds = static_cast<float>(step_count * tile_seconds / (1 - steal_shares[node.node]));
      node.tiles.push_back({get_id(tile), 0, static_cast<std::uint32_t>(step_count), step_count, seconds});
      node.busy_seconds += seconds;
      for (const std::uint32_t other : {tile - side, tile - 1, tile + 1, tile + side}) {
        if (other < tile_count && (other / side == tile / side || other % side == tile % side))
          node.traffic.push_back({get_id(tile), get_id(other), step_count, 3e3F * step_count});
      }
    }
    for (std::uint32_t tile = 0; tile < output_tile_count; ++tile) {
      window.nodes[tile_map.get_home(tile, output_tile_count)].tiles.push_back(
          {get_tile_id(tile, output_tile_count), 0, 1, 1, 1e-6F});
    }
    output_tile_count = 0;
    if (hint_tile_count != 0) {
      window.nodes[tile_map.get_home(0, hint_tile_count)].tiles.push_back(
          {get_tile_id(0, hint_tile_count), 0, 1, step_count, step_count * 1e-5F});
    }
    for (NodeLoad& node : window.nodes) {
      const bool is_visible = is_steal_visible_without_tiles || !node.tiles.empty();
      const auto share = static_cast<float>((is_visible ? steal_shares[node.node] : 0) + noise_(generator_));
      node.round_trip_seconds = has_high_latency ? 0.002F : 0;
      node.machine_steal_seconds = share * (node.busy_seconds + window_seconds);
      node.machine_busy_seconds = (1 - share) * (node.busy_seconds + window_seconds);
    }
    return window;
  }

  std::mt19937 generator_{1};
  std::uniform_real_distribution<double> noise_{0, 0.1};
};

StealCluster create_cluster_with_steal_time() {
  StealCluster cluster;
  for (const std::uint32_t node : {0, 3, 4, 11, 17, 23}) cluster.steal_shares[node] = 0.6;
  return cluster;
}

TEST(PlacementPlanner, EmptiesTheMachinesWithStealTimeInItsFirstMigration) {
  StealCluster cluster = create_cluster_with_steal_time();
  const double initial_seconds = cluster.get_step_seconds();
  cluster.run_for(3);
  EXPECT_EQ(cluster.tile_map.get_version(), 1U);
  EXPECT_EQ(cluster.get_max_steal_share(), 0);
  EXPECT_EQ(cluster.get_max_steal_share(7), 0);
  EXPECT_EQ(cluster.tile_map.get_home(0, 1), 0U);
  EXPECT_LT(cluster.get_step_seconds(), 0.55 * initial_seconds);
  cluster.moved_tile_count = 0;
  cluster.run_for(100);
  EXPECT_LT(cluster.moved_tile_count, StealCluster::tile_count / 10);
}

TEST(PlacementPlanner, ReplacesAMachineWhoseStealTimeLastsButNotOneWithABurst) {
  StealCluster cluster = create_cluster_with_steal_time();
  cluster.run_for(20);
  const std::set<std::uint32_t> homes = cluster.list_homes();
  const std::uint32_t node = *homes.rbegin();
  cluster.steal_shares[node] = 0.6;
  cluster.run_for(0.75);
  cluster.steal_shares[node] = 0;
  cluster.run_for(20);
  EXPECT_EQ(cluster.list_homes(), homes);
  cluster.moved_tile_count = 0;
  cluster.steal_shares[node] = 0.6;
  cluster.run_for(5);
  EXPECT_FALSE(cluster.list_homes().contains(node));
  EXPECT_EQ(cluster.list_homes().size(), homes.size());
  EXPECT_EQ(cluster.get_max_steal_share(), 0);
  EXPECT_LT(cluster.moved_tile_count, StealCluster::tile_count / 5);
}

TEST(PlacementPlanner, RemembersStealTimeThatAnEmptyMachineDoesNotShow) {
  StealCluster cluster = create_cluster_with_steal_time();
  cluster.is_steal_visible_without_tiles = false;
  cluster.run_for(3);
  for (int second = 0; second < 40; ++second) {
    cluster.run_for(1);
    ASSERT_EQ(cluster.get_max_steal_share(), 0) << "at second " << second;
  }
}

TEST(PlacementPlanner, ReturnsToAllMachinesWhenTheStealTimeHasEnded) {
  StealCluster cluster = create_cluster_with_steal_time();
  cluster.run_for(10);
  std::ranges::fill(cluster.steal_shares, 0);
  cluster.run_for(200);
  EXPECT_EQ(cluster.list_homes().size(), StealCluster::node_count);
}

TEST(PlacementPlanner, GivesARemovedSlowNodeNoTilesAsAReplacement) {
  StealCluster cluster = create_cluster_with_steal_time();
  cluster.run_for(10);
  const std::uint32_t slow_node = *cluster.list_homes().begin();
  cluster.tile_map = cluster.planner->remove_slow_node(slow_node, cluster.tile_map, cluster.fields.tile_counts).value();
  cluster.steal_shares[*cluster.list_homes().begin()] = 0.6;
  cluster.run_for(8);
  EXPECT_FALSE(cluster.list_homes().contains(slow_node));
  EXPECT_EQ(cluster.get_max_steal_share(), 0);
}

TEST(PlacementPlanner, TriesFewerMachinesOfOneCoreForReductionsDespiteStealTime) {
  StealCluster cluster = create_cluster_with_steal_time();
  cluster.worker_count = 1;
  cluster.reductions_per_step = 1;
  cluster.tile_seconds = 1e-5;
  cluster.fields.bytes = 1e8;
  cluster.run_for(3);
  EXPECT_EQ(cluster.list_homes().size(), 9U);
}

TEST(PlacementPlanner, KeepsTheSelectionOfARestoredMap) {
  StealCluster cluster = create_cluster_with_steal_time();
  cluster.run_for(10);
  cluster.planner.emplace(StealCluster::node_count);
  cluster.moved_tile_count = 0;
  cluster.run_for(30);
  EXPECT_EQ(cluster.get_max_steal_share(), 0);
  EXPECT_LT(cluster.moved_tile_count, StealCluster::tile_count / 10);
}

TEST(PlacementPlanner, PlacesALaterPartitionBesideTheCorrespondingTiles) {
  StealCluster cluster = create_cluster_with_steal_time();
  cluster.run_for(10);
  cluster.output_tile_count = 2 * StealCluster::tile_count;
  cluster.run_for(0.25);
  for (std::uint32_t tile = 0; tile < 2 * StealCluster::tile_count; ++tile) {
    ASSERT_EQ(cluster.tile_map.get_home(tile, 2 * StealCluster::tile_count),
              cluster.tile_map.get_home(tile / 2, StealCluster::tile_count));
  }
}

TEST(PlacementPlanner, ListsNoHomesForAHintWithManyUnusedTiles) {
  StealCluster cluster = create_cluster_with_steal_time();
  cluster.hint_tile_count = 100'000;
  cluster.run_for(10);
  EXPECT_EQ(cluster.get_max_steal_share(), 0);
  EXPECT_FALSE(cluster.tile_map.get_assignments().contains(cluster.hint_tile_count));
}

TEST(PlacementPlanner, UsesTheEmptyMachinesOnceTheFieldsNeedThem) {
  StealCluster cluster;
  for (std::uint32_t node = 0; node < StealCluster::node_count; node += 2) cluster.steal_shares[node] = 0.7;
  cluster.run_for(5);
  ASSERT_LE(cluster.list_homes().size(), StealCluster::node_count / 2);
  cluster.fields.bytes = 3e10;
  cluster.run_for(5);
  EXPECT_EQ(cluster.list_homes().size(), StealCluster::node_count);
}

TEST(PlacementPlanner, UsesAllMachinesWithEqualStealTimeALowLatencyOrLargeFields) {
  std::array clusters{StealCluster(), StealCluster(), create_cluster_with_steal_time(),
                      create_cluster_with_steal_time()};
  std::ranges::fill(clusters[1].steal_shares, 0.5);
  clusters[2].has_high_latency = false;
  clusters[3].fields.bytes = 3e10;
  for (StealCluster& cluster : clusters) {
    cluster.run_for(30);
    EXPECT_EQ(cluster.list_homes().size(), StealCluster::node_count) << "cluster " << &cluster - clusters.data();
  }
}

}  // namespace
}  // namespace reprise
