// Saving and restoring without faults.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "checkpoint/checkpoint_writer.hpp"
#include "checkpoint/simulated_run.hpp"

namespace reprise::testing {
namespace {

DiskCounters take_total_counters(SimulatedRun& run, std::uint32_t node_count) {
  DiskCounters total;
  for (NodeId id = 0; id < node_count; ++id) {
    const DiskCounters counters = std::exchange(run.get_counters(id), {});
    total.written_bytes += counters.written_bytes;
    total.sync_count += counters.sync_count;
  }
  return total;
}

TEST(SaveTest, ResumesOnAnyNodeCount) {
  SimulatedRun run({.node_count = 20, .workload = {.tile_count = 11}});
  std::uint64_t step = 0;
  for (const std::uint32_t node_count : {1, 2, 3, 20, 5, 1}) {
    std::vector<NodeId> members;
    std::vector<NodeId> spares;
    for (NodeId id = 0; id < 20; ++id) (id < node_count ? members : spares).push_back(19 - id);
    run.start_epoch(members, spares);
    ASSERT_TRUE(run.run_to_step(step + 2));
    EXPECT_EQ(run.resumed_step, step);
    step += 2;
  }
}

TEST(SaveTest, TilesLogAndFilesLargerThanABlockRoundTrip) {
  const Workload workload{.tile_count = 2,
                          .constant_tile_bytes = storage::max_pack_bytes + 5,
                          .changing_tile_bytes = storage::max_block_bytes,
                          .log_bytes_per_step = storage::log_block_bytes * 3 / 2,
                          .output_bytes = storage::max_block_bytes + 1};
  SimulatedRun run({.node_count = 2, .workload = workload});
  // The log ends in the middle of a block after odd steps, and at the end of one after even steps.
  for (std::uint64_t step = 1; step <= 3; ++step) {
    run.start_epoch({0, 1});
    ASSERT_TRUE(run.run_to_step(step));
  }
  run.start_epoch({1});
  ASSERT_TRUE(run.run_to_step(3));
  ASSERT_TRUE(run.finish_run());
  EXPECT_TRUE(run.list_files(1, "/output") == get_expected_outputs(workload, 3));
}

TEST(SaveTest, ManySmallTilesRoundTripThroughAnIndexOfSeveralBlocks) {
  SimulatedRun run(
      {.node_count = 2, .workload = {.tile_count = 2000, .constant_tile_bytes = 100, .changing_tile_bytes = 600}});
  run.start_epoch({0, 1});
  ASSERT_TRUE(run.run_to_step(3));
  run.start_epoch({1});
  ASSERT_TRUE(run.run_to_step(4));
  EXPECT_EQ(run.resumed_step, 3U);
}

TEST(SaveTest, UnchangedTilesAreNotRewritten) {
  constexpr std::uint64_t changed_bytes = 8 * 10'000;
  // The constant field is a minority, so compaction moves it once, and a majority, so that it never moves.
  for (const std::size_t constant_tile_bytes : {4'000, 100'000}) {
    SimulatedRun run(
        {.workload = {.constant_tile_bytes = constant_tile_bytes, .changing_tile_bytes = 10'000, .output_bytes = 0}});
    run.start_epoch_on_first_nodes(4);
    for (std::uint64_t step = 1; step <= 8; ++step) {
      ASSERT_TRUE(run.run_to_step(step));
      const DiskCounters total = take_total_counters(run, 4);
      if (step == 1 || (step == 3 && constant_tile_bytes == 4'000)) continue;
      EXPECT_LT(total.written_bytes, 3 * changed_bytes * 11 / 10) << "step " << step;
      EXPECT_EQ(total.sync_count, 3 * 2 * (4 + 1)) << "one pack for each node and the manifest, in step " << step;
    }
  }
}

TEST(SaveTest, UnchangedTilesAreNotRewrittenAfterARestart) {
  SimulatedRun run({.workload = {.constant_tile_bytes = 100'000, .changing_tile_bytes = 10'000, .output_bytes = 0}});
  run.start_epoch_on_first_nodes(4);
  ASSERT_TRUE(run.run_to_step(2));
  take_total_counters(run, 4);
  run.start_epoch_on_first_nodes(4);
  ASSERT_TRUE(run.run_to_step(3));
  EXPECT_LT(take_total_counters(run, 4).written_bytes, 3 * 8 * 12'000);
  run.start_epoch_on_first_nodes(3);
  ASSERT_TRUE(run.run_to_step(5));
  EXPECT_EQ(run.resumed_step, 3);
}

TEST(SaveTest, TheFirstCheckpointAfterARecoveryWritesNoUnchangedTile) {
  constexpr std::size_t tile_bytes = 100'000;
  for (const bool does_node_return : {false, true}) {
    SimulatedRun run({.workload = {.tile_count = 3, .constant_tile_bytes = tile_bytes, .output_bytes = 0}});
    run.start_epoch({0, 1, 2}, {3});
    ASSERT_TRUE(run.run_to_step(3));
    run.lose_power(2);
    run.start_epoch({0, 1, 3}, std::vector<NodeId>(does_node_return ? 1 : 0, 2));
    ASSERT_TRUE(run.run_to_step(3));
    take_total_counters(run, 4);
    ASSERT_TRUE(run.run_to_step(4));
    EXPECT_LT(take_total_counters(run, 4).written_bytes, tile_bytes / 2) << does_node_return;
  }
}

TEST(SaveTest, OnlyReferencedPacksRemainAndTheirNumberIsBounded) {
  SimulatedRun run(
      {.node_count = 1,
       .workload = {
           .tile_count = 40, .changing_tile_bytes = 20'000, .is_one_tile_changed_per_step = true, .output_bytes = 0}});
  run.get_disk(0).restore_snapshot({{store_directory, std::nullopt}, {"/store/notes.txt", "not a pack"}});
  run.start_epoch({0});
  for (std::uint64_t step = 1; step <= 40; ++step) {
    ASSERT_TRUE(run.run_to_step(step));
    std::set<std::string> names;
    for (const auto& [path, content] : run.list_files(0)) names.insert(path.filename());
    ASSERT_EQ(names.erase("notes.txt"), 1);
    EXPECT_EQ(names, run.list_referenced_packs());
    EXPECT_LE(names.size(), 7);
  }
  run.start_epoch({0});
  EXPECT_TRUE(run.run_to_step(40));
}

TEST(SaveTest, SharedDirectoryHoldsOneCopyThatAnyNodeCanRead) {
  SimulatedRun run({.node_count = 6, .is_directory_shared = true});
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(3));
  EXPECT_EQ(run.list_files(0, "/shared/store").size(), run.list_referenced_packs().size());
  EXPECT_TRUE(run.list_files(1).empty());
  run.lose_all_power();
  run.start_epoch({5, 4});
  ASSERT_TRUE(run.run_to_step(4));
  EXPECT_EQ(run.resumed_step, 3);
  EXPECT_EQ(run.list_files(5, "/output"), get_expected_outputs({}, 4));
}

TEST(SaveTest, ResumesFromTheDirectoriesOfAbsentNodes) {
  SimulatedRun run({.node_count = 6, .extra_directories = {"/old-2", "/old-5"}});
  run.start_epoch_on_first_nodes(6);
  ASSERT_TRUE(run.run_to_step(2));
  run.lose_all_power();
  simulation::DiskSnapshot snapshot;
  for (const NodeId id : {2, 5}) {
    const Path directory = "/old-" + std::to_string(id);
    snapshot[directory] = std::nullopt;
    for (const auto& [path, content] : run.list_files(id)) snapshot[directory / path.filename()] = content;
  }
  run.get_disk(0).restore_snapshot(snapshot);
  run.start_epoch({0});
  ASSERT_TRUE(run.run_to_step(3));
  EXPECT_EQ(run.resumed_step, 2);
}

TEST(SaveTest, NoDiskIsHotAtScale) {
  constexpr std::uint32_t node_count = 300;
  constexpr std::size_t log_bytes = 40'000;
  SimulatedRun run({.node_count = node_count,
                    .workload = {.tile_count = node_count, .log_bytes_per_step = log_bytes, .output_bytes = 0}});
  run.start_epoch_on_first_nodes(node_count);
  ASSERT_TRUE(run.run_to_step(1));
  for (NodeId id = 0; id < node_count; ++id) {
    EXPECT_LE(run.list_files(id).size(), 4) << "node " << id;
    run.get_counters(id) = {};
  }
  run.start_epoch_on_first_nodes(node_count);
  ASSERT_TRUE(run.run_to_step(1));
  // Every node has read the whole log and manifest.
  for (NodeId id = 0; id < node_count; ++id)
    EXPECT_LT(run.get_counters(id).read_bytes, 10 * log_bytes) << "node " << id;
}

}  // namespace
}  // namespace reprise::testing
