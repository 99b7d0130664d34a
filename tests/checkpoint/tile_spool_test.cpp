// Checkpoints whose tiles pass through temporary files.
#include "checkpoint/tile_spool.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "checkpoint/simulated_run.hpp"
#include "reprise/error.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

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

/// Runs `body` in a simulated process, whose disk traffic is counted.
void run_on_machine(const std::function<void(Platform&, DiskCounters&)>& body) {
  simulation::Simulation simulation(1);
  simulation::Machine& machine = simulation.add_machine("node");
  bool is_finished = false;
  machine.start_process([&](Platform& process) {
    DiskCounters counters;
    InstrumentedPlatform platform(process, machine.get_disk(), counters, [] {});
    body(platform, counters);
    is_finished = true;
  });
  ASSERT_TRUE(simulation.run_until([&] { return is_finished; }, 1min));
}

TEST(TileSpoolTest, DiskErrorAtEveryChangeOfACheckpoint) {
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

TEST(TileSpoolTest, TilesStayInMemoryIfTheDiskFillsDuringTheSnapshot) {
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

TEST(TileSpoolTest, SlowDiskOnlyDelaysTheCheckpoint) {
  SimulatedRun run({.node_count = 3, .workload = create_spooled_workload()});
  run.disk_hook = [&](NodeId id) {
    if (id == 1) run.simulation.get_scheduler().sleep_for(2s);
  };
  run.start_epoch({0, 1, 2});
  ASSERT_TRUE(run.run_to_step(1));
  EXPECT_THAT(run.errors, IsEmpty());
}

TEST(TileSpoolTest, ReusableBlocksAreNotWritten) {
  run_on_machine([](Platform& platform, DiskCounters& counters) {
    const std::string unchanged_tile(200'000, 'u');
    storage::TileSpool spool(platform, "/staging");
    spool.set_reusable_blocks({storage::compute_checksum(unchanged_tile)});
    for (std::uint32_t tile = 0; tile < 10; ++tile) spool.add_tile({0, tile}, unchanged_tile);
    EXPECT_EQ(counters.written_bytes, 0);

    spool.add_tile({1, 0}, std::string(1'000'000, 'c'));
    EXPECT_GT(counters.written_bytes, 500'000);
    EXPECT_EQ(counters.sync_count, 0);
    EXPECT_THAT(platform.get_disk().list_directory("/staging"), IsEmpty());
    std::size_t reusable_count = 0;
    std::string changed_tile;
    spool.drain_blocks([&](const storage::SpooledBlock& block) {
      reusable_count += block.is_reusable ? 1 : 0;
      changed_tile += block.bytes;
    });
    EXPECT_EQ(reusable_count, 10);
    EXPECT_TRUE(changed_tile == std::string(1'000'000, 'c'));
  });
}

TEST(TileSpoolTest, CorruptFileIsAnError) {
  run_on_machine([](Platform& platform, DiskCounters&) {
    storage::TileSpool spool(platform, "/staging");
    spool.add_tile({3, 7}, std::string(2'000'000, 'c'));
    const auto corrupt_next_block = [](const storage::SpooledBlock& block) {
      if (block.location.file) block.location.file->write(block.location.offset + block.bytes.size(), "x");
    };
    EXPECT_THAT([&] { spool.drain_blocks(corrupt_next_block); },
                ThrowsMessage<Error>(HasSubstr("cannot save tile 7 of field 3")));
  });
}

}  // namespace
}  // namespace reprise::testing
