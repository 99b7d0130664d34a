#include "placement/resized_tile_map.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "placement/stepwise_migration.hpp"

namespace reprise {
namespace {

using Homes = std::vector<std::uint32_t>;

Homes resize_homes(const Homes& homes, std::uint32_t old_node_count, std::uint32_t node_count) {
  TileMap tile_map(old_node_count, 1);
  tile_map.set_homes(homes.size(), homes);
  return resize_tile_map(tile_map, node_count).get_homes(homes.size());
}

TEST(ResizedTileMap, GivesTheTilesOfARemovedNodeToItsNeighboursBeforeAnEmptyNode) {
  EXPECT_EQ(resize_homes({0, 0, 0, 2, 2, 4, 4, 3, 3}, 5, 4), (Homes{0, 0, 0, 2, 2, 3, 2, 3, 3}));
}

TEST(StepwiseMigration, ReachesTheTargetWithFewTilesForEachNodeInAStep) {
  const TileMap target(8);
  TileMap current(8, 1);
  current.set_homes(64, TileMap(6).get_homes(64));
  const StepwiseMigration migration(current, target, 6);
  int step_count = 0;
  for (; const auto step = migration.plan_step(current, target); ++step_count) {
    const std::vector<TileMove> moves = current.list_moves(*step);
    for (std::uint32_t node = 0; node < 8; ++node) {
      EXPECT_LE(std::ranges::count(moves, node, &TileMove::source), 2);
      EXPECT_LE(std::ranges::count(moves, node, &TileMove::destination), 2);
    }
    current = *step;
  }
  EXPECT_EQ(current.get_homes(64), target.get_homes(64));
  EXPECT_LE(step_count, 8);
}

TEST(ResizedTileMap, UsesBlocksAfterALargeChange) {
  EXPECT_EQ(resize_homes({3, 2, 1, 0}, 4, 2), (Homes{0, 0, 1, 1}));
  EXPECT_EQ(resize_homes({1, 1, 0, 0}, 2, 4), (Homes{0, 1, 2, 3}));
}

TEST(ResizedTileMap, MovesTilesOnlyFromRemovedNodesAndToAddedNodes) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 200; ++iteration) {
    const std::uint32_t old_node_count = 8 + random() % 40;
    const std::uint32_t node_count = old_node_count - 2 + random() % 5;
    Homes homes(old_node_count * (4 + random() % 20));
    for (std::uint32_t& home : homes) home = random() % old_node_count;
    const Homes resized_homes = resize_homes(homes, old_node_count, node_count);
    std::vector<std::size_t> gains(node_count);
    std::size_t moved_count = 0;
    for (std::size_t tile = 0; tile < homes.size(); ++tile) {
      if (homes[tile] == resized_homes[tile]) continue;
      ASSERT_TRUE(homes[tile] >= node_count || resized_homes[tile] >= old_node_count);
      ++gains.at(resized_homes[tile]);
      ++moved_count;
    }
    for (std::uint32_t node = 0; node < node_count; ++node) {
      const std::size_t shared_count = node < old_node_count ? moved_count : homes.size();
      EXPECT_LE(gains[node], shared_count / node_count + 1);
      EXPECT_GE(gains[node], node < old_node_count ? 0 : shared_count / node_count);
    }
  }
}

}  // namespace
}  // namespace reprise
