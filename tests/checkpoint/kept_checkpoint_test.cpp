#include <gtest/gtest.h>

#include "checkpoint/pack_file.hpp"
#include "checkpoint/simulated_run.hpp"

namespace reprise::testing {
namespace {

TEST(KeptCheckpoints, TruncatedCopiesAreRebuiltWithinTheEpoch) {
  SimulatedRun run({.node_count = 5, .workload = {.output_bytes = 0}, .kept_checkpoint_count = 100});
  run.start_epoch_on_first_nodes(5);
  std::uint64_t step = 8;
  ASSERT_TRUE(run.run_to_step(step));
  for (const NodeId id : {1, 2, 3}) {
    auto snapshot = run.get_disk(id).get_visible_snapshot();
    for (auto& [path, content] : snapshot) {
      const auto origin = storage::parse_pack_file_name(path.filename());
      // The packs of the previous checkpoint are verified one checkpoint later.
      if (origin && origin->id.position < step * positions_per_step) content.value().pop_back();
    }
    run.get_disk(id).restore_snapshot(snapshot);
    // The commit checks the copies of all kept checkpoints.
    ASSERT_TRUE(run.run_to_step(++step));
  }
}

TEST(KeptCheckpoints, EachOneResumesAfterARecoveryAlthoughItsFullManifestIsDeleted) {
  SimulatedRun run({.workload = {.output_bytes = 0}, .kept_checkpoint_count = 100});
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(10));
  run.lose_power(1);
  run.start_epoch({0, 2, 3});
  ASSERT_TRUE(run.run_to_step(12));
  for (const std::uint64_t step : {10, 7, 2, 11}) {
    const std::uint32_t index = find_checkpoint(*run.record, "task-" + std::to_string(step));
    run.record = select_checkpoint(*run.record, {index});
    run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(step));
    EXPECT_EQ(run.resumed_step, step);
    EXPECT_EQ(run.record->retained.size(), 11);
  }
}

/// Returns how many packs of the second checkpoint a distant spare gets that joins three adjacent members after it.
std::ptrdiff_t count_packs_spread_to_new_spare(std::uint32_t kept_checkpoint_count) {
  SimulatedRun run({.node_count = 12,
                    .workload = {.output_bytes = 0},
                    .kept_checkpoint_count = kept_checkpoint_count,
                    .has_final_checkpoint = true});
  run.host_list = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
  run.start_epoch({0, 1, 2});
  EXPECT_TRUE(run.run_to_step(2));
  run.add_spare(6);
  EXPECT_TRUE(run.run_to_step(3));
  EXPECT_EQ(run.record->retained.at(0).task_count, 2);
  return std::ranges::count_if(run.list_files(6), [](const auto& file) {
    const auto origin = storage::parse_pack_file_name(file.first.filename());
    return origin && origin->id.position == 2 * positions_per_step;
  });
}

TEST(KeptCheckpoints, AreSpreadToANewSpareUnlessTheNextCheckpointDropsThem) {
  EXPECT_GE(count_packs_spread_to_new_spare(2), 3);
  EXPECT_EQ(count_packs_spread_to_new_spare(1), 0);
}

}  // namespace
}  // namespace reprise::testing
