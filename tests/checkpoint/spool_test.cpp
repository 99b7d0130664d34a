// Checkpoints whose tiles pass through temporary files.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "checkpoint/simulated_run.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

/// Each of three nodes has one tile of each field: one of two blocks, and one that is buffered.
Workload create_spooled_workload() {
  return {.tile_count = 3, .constant_tile_bytes = 10'000, .changing_tile_bytes = 400'000, .output_bytes = 0};
}

void expect_resume(SimulatedRun& run, std::uint64_t step) {
  run.lose_all_power();
  run.start_epoch({2, 1, 0});
  ASSERT_TRUE(run.run_to_step(step));
  EXPECT_EQ(run.resumed_step, step);
}

TEST(SpoolTest, DiskErrorAtEveryChangeOfACheckpoint) {
  int index = 0;
  for (bool has_failed = true; has_failed; ++index) {
    SCOPED_TRACE(index);
    SimulatedRun run({.node_count = 3, .workload = create_spooled_workload()});
    has_failed = false;
    run.disk_hook = [&, remaining_count = index](NodeId id) mutable {
      if (id != 1 || remaining_count-- != 0) return;
      has_failed = true;
      throw std::system_error(std::make_error_code(std::errc::io_error));
    };
    run.start_epoch({0, 1, 2});
    ASSERT_TRUE(run.run_to_step(1));
    run.disk_hook = [](NodeId) {};
    ASSERT_NO_FATAL_FAILURE(expect_resume(run, 1));
  }
  EXPECT_GT(index, 30);
}

TEST(SpoolTest, TilesStayInMemoryIfTheDiskFillsDuringTheSnapshot) {
  for (int index = 0; index < 8; ++index) {
    SCOPED_TRACE(index);
    SimulatedRun run({.node_count = 4, .workload = create_spooled_workload()});
    run.disk_hook = [&, remaining_count = index](NodeId id) mutable {
      if (id == 1 && remaining_count-- == 0) run.get_disk(1).set_full(true);
    };
    run.start_epoch({0, 1, 2}, {3});
    ASSERT_TRUE(run.run_to_step(2));
    EXPECT_THAT(run.status_messages, IsEmpty());
    run.get_disk(1).set_full(false);
    ASSERT_NO_FATAL_FAILURE(expect_resume(run, 2));
  }
}

TEST(SpoolTest, SlowDiskOnlyDelaysTheCheckpoint) {
  SimulatedRun run({.node_count = 3, .workload = create_spooled_workload()});
  run.disk_hook = [&](NodeId id) {
    if (id == 1) run.simulation.get_scheduler().sleep_for(2s);
  };
  run.start_epoch({0, 1, 2});
  ASSERT_TRUE(run.run_to_step(1));
  EXPECT_THAT(run.errors, IsEmpty());
}

TEST(SpoolTest, EachDiskWritesAChangedByteOnceAndAnUnchangedOneNever) {
  const Workload workload{
      .tile_count = 3, .constant_tile_bytes = 900'000, .changing_tile_bytes = 600'000, .output_bytes = 0};
  SimulatedRun run({.node_count = 3, .workload = workload});
  run.start_epoch({0, 1, 2});
  ASSERT_TRUE(run.run_to_step(1));
  for (NodeId id = 0; id < 3; ++id) run.get_counters(id) = {};
  ASSERT_TRUE(run.run_to_step(2));
  for (NodeId id = 0; id < 3; ++id) {
    EXPECT_LT(run.get_counters(id).written_bytes, 3 * workload.changing_tile_bytes + 10'000);
    EXPECT_LT(run.get_counters(id).read_bytes, workload.changing_tile_bytes + 10'000);
    EXPECT_EQ(run.get_counters(id).sync_count, 2 * (3 + 1)) << "one pack of each node, and the manifest";
    EXPECT_THAT(run.list_files(id, "/staging"), IsEmpty());
  }
  expect_resume(run, 2);
}

TEST(SpoolTest, UnchangedTilesAreWrittenAgainIfTheirOnlyCopyIsLostOrCorrupt) {
  SimulatedRun run({.node_count = 1, .workload = {.constant_tile_bytes = 50'000, .output_bytes = 0}});
  run.start_epoch({0});
  ASSERT_TRUE(run.run_to_step(2));
  run.get_disk(0).restore_snapshot({});
  ASSERT_TRUE(run.run_to_step(3));

  auto snapshot = run.get_disk(0).get_visible_snapshot();
  for (const auto& [path, content] : run.list_files(0)) snapshot.at(path)->at(100) = static_cast<char>(~content[100]);
  run.get_disk(0).restore_snapshot(snapshot);
  run.simulation.run_for(scrub_interval);
  EXPECT_TRUE(run.run_to_step(4));
}

TEST(SpoolTest, CorruptSpoolFileIsAnErrorAndIsNotCommitted) {
  SimulatedRun run({.node_count = 3, .workload = create_spooled_workload()});
  run.disk_hook = [&, is_corrupt = false](NodeId id) mutable {
    const auto files = run.list_files(1, "/staging");
    if (id != 1 || files.empty() || files.begin()->second.size() < 1000 || std::exchange(is_corrupt, true)) return;
    run.get_disk(1).open_file(files.begin()->first, OpenMode::update)->write(500, "corrupt");
  };
  run.start_epoch({0, 1, 2});
  EXPECT_FALSE(run.run_to_step(1));
  EXPECT_THAT(run.errors, ::testing::Contains(HasSubstr("has a wrong checksum")));
  EXPECT_EQ(run.get_acknowledged_step(), 0);
}

}  // namespace
}  // namespace reprise::testing
