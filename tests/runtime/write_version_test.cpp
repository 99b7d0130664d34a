// A checkpoint takes a snapshot of exactly those tiles that may have been written since the previous one.
#include <gmock/gmock.h>

#include "runtime/memory_checkpoints.hpp"
#include "runtime/ring.hpp"
#include "runtime/script.hpp"
#include "runtime/seeds.hpp"
#include "support/random_tile_maps.hpp"

namespace reprise::testing::write_version_test {
namespace {

/// Expects that each checkpoint of `program` equals that of the sequential mode. Returns their counts of reused tiles.
std::vector<std::size_t> check_checkpoints(const ClusterConfig& config, const Program& program) {
  SCOPED_TRACE(config.description);
  MemoryCheckpointStore expected_store;
  MemoryCheckpointStore store;
  const ClusterResult expected = expected_store.run(create_sequential_config(), program);
  expect_equal_results(expected, store.run(config, program));
  EXPECT_EQ(store.count_acknowledged(), expected_store.count_acknowledged());
  std::vector<std::size_t> reused_counts;
  for (std::size_t index = 0; index < store.count_acknowledged(); ++index) {
    EXPECT_TRUE(store.get_checkpoint(index).tiles == expected_store.get_checkpoint(index).tiles) << index;
    reused_counts.push_back(store.get_checkpoint(index).reused_tiles.size());
  }
  return reused_counts;
}

TEST(WriteVersions, SelectTheTilesThatReplayedFragmentsWrite) {
  constexpr std::size_t tile_count = 8;
  const Program program = [](Node& node) {
    const std::array rings{Ring(node, tile_count), Ring(node, tile_count)};
    for (const std::size_t ring : {0, 0, 1, 0}) {
      rings[ring].issue_steps(4000);
      node.runtime.request_checkpoint();
    }
    node.runtime.request_checkpoint();
    rings[1].issue_launch(3);
    node.runtime.wait(node.runtime.request_checkpoint());
  };
  for (const std::uint32_t node_count : {1, 3}) {
    ClusterConfig config = create_config(node_count);
    config.options.is_placement_static = true;  // A tile that has moved needs a snapshot.
    EXPECT_THAT(
        check_checkpoints(config, program),
        ::testing::ElementsAre(0, 2 * tile_count, 2 * tile_count, 2 * tile_count, 4 * tile_count, 4 * tile_count - 1));
  }
}

TEST(WriteVersions, GiveTheSequentialCheckpointsOfRandomPrograms) {
  std::size_t reused_count = 0;
  check_seeds(24, [&](std::uint64_t seed) {
    const Script script = generate_script(
        seed, {.operation_count = 1000, .injected_kinds = std::vector(20 + seed % 3 * 60, Kind::checkpoint)});
    ClusterConfig config = create_random_config(seed);
    if (seed % 2 == 0) {
      std::vector<std::uint32_t> tile_counts;
      for (const Layout::Tiling& tiling : script.layout.tilings) tile_counts.push_back(tiling.tile_sizes.size());
      config.configure_node = [=](NodeContext& context) {
        context.choose_tile_map = create_random_placement(seed, tile_counts, 4);
      };
    }
    for (const std::size_t count : check_checkpoints(config, [&](Node& node) { run_script(script, node); }))
      reused_count += count;
  });
  EXPECT_GT(reused_count, 0U);
}

}  // namespace
}  // namespace reprise::testing::write_version_test
