#include "balancing/node_selector.hpp"

#include <gtest/gtest.h>

#include <functional>

namespace reprise {
namespace {

/// Nodes that run in lock step. Those with an odd index have three times the round trip time of the others. The
/// tasks of node 2 are five times as long.
class SelectedCluster {
 public:
  static constexpr std::uint32_t node_count = 40;

  double work_seconds = 0.04;  ///< Of one step, over all tiles.
  /// The time that a step spends on messages.
  std::function<double(std::size_t)> get_wait_seconds = [](std::size_t used_node_count) {
    return 0.0005 * static_cast<double>(used_node_count);
  };
  float round_trip_seconds = 0.002F;
  std::uint32_t fast_node_parity = 0;
  double reductions_per_step = 1;
  std::uint32_t tile_count = 200;
  NodeSelector::Fields fields{1e8, {1, 7, 200}};
  NodeSelector selector{node_count};
  TileMap tile_map{node_count};
  int migration_count = 0;

  void run_for(double seconds) {
    for (int index = 0; index < seconds / window_seconds; ++index) {
      const std::optional<TileMap> target = selector.add_window(measure_window(), tile_map, fields);
      if (!target) continue;
      tile_map.apply_moves(tile_map.list_moves(*target));
      ++migration_count;
    }
  }
  [[nodiscard]] std::set<std::uint32_t> list_homes(std::uint32_t count) const {
    const std::vector<std::uint32_t> homes = tile_map.get_homes(count);
    return {homes.begin(), homes.end()};
  }
  [[nodiscard]] LoadWindow measure_window() const {
    const std::size_t used_node_count = list_homes(tile_count).size();
    const double step_count =
        window_seconds / (work_seconds / static_cast<double>(used_node_count) + get_wait_seconds(used_node_count));
    LoadWindow window{static_cast<std::uint64_t>(1000 * step_count), window_seconds};
    window.critical_reduction_count = static_cast<std::uint64_t>(reductions_per_step * step_count);
    for (std::uint32_t node = 0; node < node_count; ++node) {
      window.nodes.push_back({{.node = node, .elapsed_seconds = window_seconds}});
      window.nodes.back().round_trip_seconds = round_trip_seconds * (node % 2 == fast_node_parity ? 1.0F : 3.0F);
    }
    const auto seconds = static_cast<float>(step_count * work_seconds / tile_count);
    for (std::uint32_t tile = 0; tile < tile_count; ++tile) {
      NodeLoad& node = window.nodes[tile_map.get_home(tile, tile_count)];
      node.tiles.push_back({get_tile_id(tile, tile_count), 0, 10, 10, node.node == 2 ? 5 * seconds : seconds});
      node.busy_seconds += seconds;
    }
    return window;
  }

 private:
  static constexpr float window_seconds = 0.25F;
};

TEST(NodeSelector, MovesAllFieldsToTheNodesOfShortestRoundTripsAndTasks) {
  SelectedCluster cluster;
  cluster.run_for(100);
  EXPECT_EQ(cluster.migration_count, 1);
  const std::set<std::uint32_t> homes = cluster.list_homes(200);
  EXPECT_EQ(homes.size(), 15U);
  for (const std::uint32_t home : homes) EXPECT_EQ(home % 2, 0U);
  EXPECT_FALSE(homes.contains(2));
  EXPECT_TRUE(std::ranges::includes(homes, cluster.list_homes(7)));
  EXPECT_EQ(cluster.tile_map.get_home(0, 1), 0U);
}

TEST(NodeSelector, UndoesATrialThatIsSlowerAndRepeatsItEverMoreRarely) {
  SelectedCluster cluster;
  cluster.get_wait_seconds = [](std::size_t /*used_node_count*/) { return 0.02; };
  cluster.tile_map.apply_moves(std::array{TileMove{3, 200, 0, 9}});
  const std::vector<std::uint32_t> homes = cluster.tile_map.get_homes(200);
  cluster.run_for(20);
  EXPECT_EQ(cluster.migration_count, 2);
  EXPECT_EQ(cluster.tile_map.get_homes(200), homes);
  cluster.run_for(1100);
  EXPECT_EQ(cluster.migration_count, 12);
}

TEST(NodeSelector, ReturnsToAllNodesWhenTheWorkOrTheFieldsGrow) {
  for (const bool is_work_growing : {false, true}) {
    SelectedCluster cluster;
    cluster.run_for(10);
    ASSERT_EQ(cluster.list_homes(200).size(), 15U);
    (is_work_growing ? cluster.work_seconds : cluster.fields.bytes) *= 100;
    cluster.run_for(100);
    EXPECT_EQ(cluster.list_homes(200).size(), SelectedCluster::node_count);
    EXPECT_EQ(cluster.migration_count, 2);
  }
}

TEST(NodeSelector, SelectsAgainWhenTheSelectedNodesBecomeSlow) {
  SelectedCluster cluster;
  cluster.run_for(10);
  cluster.fast_node_parity = 1;
  cluster.get_wait_seconds = [&](std::size_t /*used_node_count*/) {
    return *cluster.list_homes(200).begin() % 2 == 0 ? 0.02 : 0.005;
  };
  cluster.run_for(20);
  EXPECT_EQ(cluster.migration_count, 3);
  for (const std::uint32_t home : cluster.list_homes(200)) EXPECT_EQ(home % 2, 1U);
}

TEST(NodeSelector, MovesTheTilesOfALaterPartition) {
  SelectedCluster cluster;
  cluster.run_for(10);
  cluster.tile_count = 120;
  cluster.run_for(6);
  EXPECT_EQ(cluster.list_homes(120), cluster.list_homes(200));
}

TEST(NodeSelector, KeepsAllNodesWithALowLatencyMuchWorkLargeFieldsOrFewReductions) {
  std::array<SelectedCluster, 4> clusters;
  clusters[0].round_trip_seconds = 0;
  clusters[1].work_seconds = 0.4;
  clusters[2].fields.bytes = 1e10;
  clusters[3].reductions_per_step = 0.05;
  for (SelectedCluster& cluster : clusters) {
    cluster.run_for(100);
    EXPECT_EQ(cluster.migration_count, 0);
  }
}

TEST(NodeSelector, EmptiesASlowNodeForAGrowingTime) {
  SelectedCluster cluster;
  cluster.reductions_per_step = 0;
  for (const double seconds : {60.0, 120.0}) {
    const TileMap target = cluster.selector.remove_slow_node(5, cluster.tile_map, {1, 200}).value();
    for (const TileMove& move : cluster.tile_map.list_moves(target)) EXPECT_EQ(move.source, 5);
    cluster.tile_map = target;
    EXPECT_FALSE(cluster.list_homes(200).contains(5));
    EXPECT_FALSE(cluster.selector.remove_slow_node(5, cluster.tile_map, {200}));
    cluster.run_for(seconds - 5);
    EXPECT_EQ(cluster.selector.get_selected_nodes().size(), SelectedCluster::node_count - 1);
    cluster.run_for(10);
    EXPECT_EQ(cluster.selector.get_selected_nodes().size(), SelectedCluster::node_count);
  }
}

TEST(NodeSelector, TranslatesBetweenSelectedAndAllNodes) {
  SelectedCluster cluster;
  cluster.run_for(10);
  const std::vector<std::uint32_t>& nodes = cluster.selector.get_selected_nodes();
  const TileMap restricted = cluster.selector.restrict_tile_map(cluster.tile_map);
  const LoadWindow window = cluster.selector.restrict_window(cluster.measure_window());
  ASSERT_EQ(window.nodes.size(), nodes.size());
  for (const NodeLoad& node : window.nodes) {
    for (const TileLoad& load : node.tiles) EXPECT_EQ(restricted.get_home(get_tile_index(load.tile), 200), node.node);
  }
  // The tiles of the count 40 are still on all nodes.
  const TileMap target = cluster.selector.apply_moves(cluster.tile_map, {{0, 200, 0, 3}, {6, 40, 1, 2}, {5, 40, 1, 2}});
  EXPECT_EQ(cluster.tile_map.list_moves(target), (std::vector<TileMove>{{5, 40, 5, nodes[2]}, {0, 200, 0, nodes[3]}}));
}

}  // namespace
}  // namespace reprise
