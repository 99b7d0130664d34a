// SimulatedRun checks the durable copies at every commit, and ModelProgram checks all data at every resume.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "checkpoint/checkpoint_writer.hpp"
#include "checkpoint/output_locations.hpp"
#include "checkpoint/simulated_run.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

void change_files(SimulatedRun& run, NodeId id, const std::function<void(const Path&, std::string&)>& change) {
  auto snapshot = run.get_disk(id).get_visible_snapshot();
  for (auto& [path, content] : snapshot) {
    if (content && path.parent_path() == store_directory) change(path, *content);
  }
  run.get_disk(id).restore_snapshot(snapshot);
}

/// Interrupts the run, and blocks the calling thread for good, at the disk change number `index` from now.
void interrupt_at_disk_change(SimulatedRun& run, int index, NodeId& interrupted_node) {
  run.disk_hook = [&run, &interrupted_node, index](NodeId id) mutable {
    if (index-- != 0) return;
    interrupted_node = id;
    run.is_interrupted = true;
    run.simulation.get_scheduler().sleep_for(no_timeout);
  };
}

/// Interrupts the run and pauses `nodes` at node 0's disk change number `index` from now.
void pause_at_disk_change(SimulatedRun& run, int index, std::vector<NodeId> nodes) {
  run.disk_hook = [&run, index, nodes = std::move(nodes)](NodeId id) mutable {
    if (id != 0 || index-- != 0) return;
    run.is_interrupted = true;
    for (const NodeId node : nodes) run.set_paused(node, true);
    run.simulation.get_scheduler().sleep_for(1ms);
  };
}

void expect_complete_run(SimulatedRun& run, NodeId publisher, std::uint64_t step, const Workload& workload = {}) {
  const std::uint64_t acknowledged_step = run.get_acknowledged_step();
  ASSERT_TRUE(run.run_to_step(step));
  EXPECT_EQ(run.resumed_step, acknowledged_step);
  ASSERT_TRUE(run.finish_run());
  EXPECT_EQ(run.list_files(publisher, "/output"), get_expected_outputs(workload, step));
}

/// The slowest loops over all disk changes are split into this many tests, whose parameter is their first index.
constexpr int shard_count = 8;

using ShardedCrashTest = ::testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(, ShardedCrashTest, ::testing::Range(0, shard_count));

TEST_P(ShardedCrashTest, PowerLossAtEveryDiskChangeOfTwoCheckpoints) {
  int index = GetParam();
  for (;; index += shard_count) {
    SCOPED_TRACE(index);
    SimulatedRun run({.seed = static_cast<std::uint64_t>(index)});
    NodeId interrupted_node = 0;
    interrupt_at_disk_change(run, index, interrupted_node);
    run.start_epoch({0, 1, 2, 3});
    if (run.run_to_step(2)) break;
    run.lose_all_power();
    run.get_disk((interrupted_node + 1) % 4).restore_snapshot({});
    run.get_disk((interrupted_node + 2) % 4).restore_snapshot({});
    run.start_epoch({0, 3, 2, 1});
    ASSERT_NO_FATAL_FAILURE(expect_complete_run(run, 0, 3));
  }
  EXPECT_GT(index, 300);
}

TEST(CrashTest, PowerLossAtEveryDiskChangeOfARecovery) {
  int index = 0;
  for (;; ++index) {
    SCOPED_TRACE(index);
    SimulatedRun run({.node_count = 5, .seed = static_cast<std::uint64_t>(index)});
    run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(2));
    run.lose_power(0);
    NodeId interrupted_node = 0;
    interrupt_at_disk_change(run, index, interrupted_node);
    run.start_epoch({4, 1, 2, 3});
    if (run.run_to_step(2)) break;
    run.lose_all_power();
    run.get_disk(1).restore_snapshot({});
    run.start_epoch({4, 1, 2, 3});
    ASSERT_NO_FATAL_FAILURE(expect_complete_run(run, 4, 3));
  }
  EXPECT_GT(index, 50);
}

TEST(CrashTest, DiskErrorAtEveryChangeOfACheckpoint) {
  for (int index = 0; index < 100; ++index) {
    SCOPED_TRACE(index);
    SimulatedRun run({.node_count = 3, .workload = {.output_bytes = 0}, .seed = static_cast<std::uint64_t>(index)});
    run.disk_hook = [remaining_count = index](NodeId) mutable {
      if (remaining_count-- == 0) throw std::system_error(std::make_error_code(std::errc::io_error));
    };
    run.start_epoch({0, 1, 2});
    ASSERT_TRUE(run.run_to_step(2));
  }
}

TEST(CrashTest, NodeLossDuringRestore) {
  for (Duration delay = 100us; delay < 100ms; delay *= 2) {
    SimulatedRun run({.node_count = 5, .workload = {.constant_tile_bytes = 50'000}});
    run.start_epoch_on_first_nodes(5);
    ASSERT_TRUE(run.run_to_step(2));
    run.start_epoch({0, 1, 2}, {3, 4});
    run.simulation.run_for(delay);
    run.lose_power(3);
    run.start_epoch({4, 2, 1, 0});
    ASSERT_NO_FATAL_FAILURE(expect_complete_run(run, 4, 3));
  }
}

TEST(CrashTest, ASpareLoadsFromBothSurvivingHoldersAndOutlivesOne) {
  const Workload workload{.tile_count = 3, .constant_tile_bytes = 4'500'000, .output_bytes = 0};
  SimulatedRun run({.workload = workload});
  run.start_epoch({0, 1, 2}, {3});
  ASSERT_TRUE(run.run_to_step(1));
  run.lose_power(2);
  for (const NodeId id : {0, 1}) run.get_counters(id) = {};
  // Nodes 0 and 1 read their own tiles. Anything beyond that is for the spare, until the repair begins.
  const auto has_served_spare = [&](NodeId id) { return run.get_counters(id).read_bytes > 5'000'000; };
  run.start_epoch({0, 1, 3});
  ASSERT_TRUE(run.simulation.run_until([&] { return has_served_spare(0) && has_served_spare(1); }, 10s));
  run.lose_power(1);
  run.start_epoch({0, 3});
  expect_complete_run(run, 0, 2, workload);
}

TEST(CrashTest, TheRepairWaitsForTheRestoreOfASpare) {
  constexpr std::size_t tile_bytes = 12'000'000;
  SimulatedRun run({.workload = {.tile_count = 3, .constant_tile_bytes = tile_bytes, .output_bytes = 0}});
  run.start_epoch({0, 1, 2}, {3});
  ASSERT_TRUE(run.run_to_step(1));
  run.lose_power(2);
  for (const NodeId id : {0, 1}) run.get_counters(id) = {};
  run.start_epoch({0, 1, 3});
  ASSERT_TRUE(run.simulation.run_until([&] { return run.get_resumed_count() == 3; }, 10s));
  EXPECT_LT(run.get_counters(0).read_bytes + run.get_counters(1).read_bytes, 3 * tile_bytes + 1'000'000);
  EXPECT_TRUE(run.run_to_step(1));
}

TEST(CrashTest, RestoreDoesNotWaitForARequestToTheFailedNode) {
  SimulatedRun run({});
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(1));
  run.lose_power(0);
  for (const NodeId id : {1, 2, 3}) run.get_server(id).collect_garbage(*run.record);
  run.simulation.run_for(1s);
  run.start_epoch({1, 2, 3});
  EXPECT_TRUE(run.simulation.run_until([&] { return run.resumed_step == 1; }, 3s));
}

TEST(CrashTest, ConnectionResetsOnlyCostTime) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SimulatedRun run({.seed = seed});
    auto& scheduler = run.simulation.get_scheduler();
    run.disk_hook = [&](NodeId) {
      if (scheduler.draw_chance(0.1)) run.simulation.get_network().reset_random_connection();
    };
    run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(3));
    ASSERT_TRUE(run.finish_run());
    EXPECT_EQ(run.list_files(0, "/output"), get_expected_outputs({}, 3));
  }
}

TEST(DiskFaultTest, ResumesWithPermutedDisksAndAReplacementNode) {
  SimulatedRun run({.node_count = 8});
  run.start_epoch_on_first_nodes(7);
  ASSERT_TRUE(run.run_to_step(3));
  run.lose_all_power();
  std::vector<simulation::DiskSnapshot> snapshots(7);
  for (NodeId id = 1; id < 7; ++id) snapshots[id] = run.get_disk(id).get_visible_snapshot();
  for (NodeId id = 0; id < 7; ++id) run.get_disk(id).restore_snapshot(snapshots[(id + 3) % 7]);
  run.start_epoch({7, 6, 5, 3, 2, 1, 0});
  expect_complete_run(run, 7, 4);
}

TEST(DiskFaultTest, CorruptCopiesAreSkippedAndRebuilt) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedRun run({.node_count = 3, .seed = seed});
    run.start_epoch({0, 1, 2});
    ASSERT_TRUE(run.run_to_step(2));
    run.lose_all_power();
    const auto intact_node = static_cast<NodeId>(seed % 3);
    auto& scheduler = run.simulation.get_scheduler();
    change_files(run, (intact_node + 1) % 3, [&](const Path&, std::string& content) {
      const auto offset = scheduler.draw_integer(seed % 2 == 0 ? content.size() : 64);
      content[offset] = static_cast<char>(content[offset] ^ (1 << scheduler.draw_integer(8)));
    });
    change_files(run, (intact_node + 2) % 3,
                 [&](const Path&, std::string& content) { content.resize(scheduler.draw_integer(content.size())); });
    run.start_epoch({0, 1, 2});
    ASSERT_TRUE(run.run_to_step(2));

    run.lose_all_power();
    run.get_disk(intact_node).restore_snapshot({});
    run.start_epoch({2, 1, 0});
    ASSERT_NO_FATAL_FAILURE(expect_complete_run(run, 2, 3));
  }
}

TEST(DiskFaultTest, WaitsAndNamesTheFileIfNoCopyIsIntact) {
  SimulatedRun run({.node_count = 3, .workload = {.output_bytes = 0}});
  run.start_epoch({0, 1, 2});
  ASSERT_TRUE(run.run_to_step(1));
  for (const std::string& name : run.list_referenced_packs()) {
    SimulatedRun damaged_run({.node_count = 3, .workload = {.output_bytes = 0}});
    damaged_run.start_epoch({0, 1, 2});
    ASSERT_TRUE(damaged_run.run_to_step(1));
    damaged_run.lose_all_power();
    for (const NodeId id : {0, 1}) {
      change_files(damaged_run, id, [&](const Path& path, std::string& content) {
        if (path.filename() == name) content[70] = static_cast<char>(content[70] ^ 1);
      });
    }
    damaged_run.start_epoch({0, 1});
    ASSERT_FALSE(damaged_run.run_to_step(2));
    EXPECT_THAT(damaged_run.status_messages, Contains(AllOf(HasSubstr(name), HasSubstr("node 0: checksum mismatch"),
                                                            HasSubstr("node 2: not running"))));
    damaged_run.start_epoch({0, 1}, {2});
    ASSERT_TRUE(damaged_run.run_to_step(2));
    EXPECT_EQ(damaged_run.resumed_step, 1);
  }
}

TEST(DiskFaultTest, RolledBackDisksAreRepaired) {
  SimulatedRun run({});
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(1));
  const std::array snapshots{run.get_disk(0).get_visible_snapshot(), run.get_disk(1).get_visible_snapshot()};
  ASSERT_TRUE(run.run_to_step(4));
  run.lose_all_power();
  for (const NodeId id : {0, 1}) run.get_disk(id).restore_snapshot(snapshots[id]);
  run.start_epoch({0, 1, 2, 3});
  expect_complete_run(run, 0, 4);
}

TEST(DiskFaultTest, SurvivesLosingEveryOriginalNodeTwoAtATime) {
  const Workload workload{.log_bytes_per_step = storage::log_block_bytes * 2 / 3};
  SimulatedRun run({.node_count = 8, .workload = workload});
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(2));
  for (const NodeId first : {0, 2}) {
    run.lose_power(first);
    run.lose_power(first + 1);
    run.start_epoch({first + 2, first + 3, first + 4, first + 5});
    ASSERT_TRUE(run.run_to_step(2));
  }
  expect_complete_run(run, 4, 3, workload);
}

TEST(DiskFaultTest, SparesHoldTheCopiesOfASingleWorker) {
  SimulatedRun run({.node_count = 3});
  run.start_epoch({0}, {1, 2});
  ASSERT_TRUE(run.run_to_step(2));
  run.lose_power(0);
  run.lose_power(1);
  run.start_epoch({2});
  expect_complete_run(run, 2, 3);
}

TEST(DiskFaultTest, TwoCheckpointsRebuildTheCopiesOfALeavingSpareThatWasAMember) {
  SimulatedRun run({.workload = {.constant_tile_bytes = 20'000, .log_bytes_per_step = storage::log_block_bytes}});
  run.start_epoch({0, 1, 2});
  ASSERT_TRUE(run.run_to_step(2));
  run.start_epoch({0, 1, 3}, {2});
  ASSERT_TRUE(run.run_to_step(3));
  run.mark_as_leaving(2);
  for (const std::uint64_t step : {4, 5}) ASSERT_TRUE(run.run_to_step(step));
  for (const NodeId id : {0, 1, 3}) {
    const auto files = run.list_files(id);
    for (const std::string& name : run.list_referenced_packs())
      EXPECT_TRUE(files.contains(Path(store_directory) / name)) << name << " on node " << id;
  }
}

TEST(DiskFaultTest, CopiesOfUnchangedDataLostWithinAnEpochAreRebuilt) {
  SimulatedRun run({.workload = {.constant_tile_bytes = 20'000, .log_bytes_per_step = storage::log_block_bytes}});
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(2));
  run.get_disk(1).restore_snapshot({});
  ASSERT_TRUE(run.run_to_step(3));

  change_files(run, 2, [](const Path&, std::string& content) { content.back() = static_cast<char>(~content.back()); });
  run.simulation.run_for(scrub_interval);
  ASSERT_TRUE(run.run_to_step(4));
}

TEST(FullDiskTest, OtherDisksTakeTheCopies) {
  for (const bool has_spare : {false, true}) {
    SimulatedRun run({.workload = {.output_bytes = 0}});
    has_spare ? run.start_epoch({0, 1, 2}, {3}) : run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(1));
    run.get_disk(0).set_full(true);
    EXPECT_TRUE(run.run_to_step(4));
    EXPECT_THAT(run.status_messages, IsEmpty());
  }
}

TEST(FullDiskTest, RetainedCheckpointsGetTheCopiesThatARestartCouldNotRebuild) {
  SimulatedRun run({.node_count = 3, .workload = {.output_bytes = 0}, .kept_checkpoint_count = 3});
  run.start_epoch({0, 1, 2});
  ASSERT_TRUE(run.run_to_step(2));
  run.lose_all_power();
  run.get_disk(1).restore_snapshot({});
  run.get_disk(1).set_full(true);
  run.start_epoch({0, 1, 2});
  ASSERT_FALSE(run.run_to_step(3));
  run.get_disk(1).set_full(false);
  ASSERT_TRUE(run.run_to_step(3));
  ASSERT_EQ(run.record->retained.size(), 2);
  const auto files = run.list_files(1);
  for (const std::string& name : run.list_referenced_packs())
    EXPECT_TRUE(files.contains(Path(store_directory) / name)) << name;
}

TEST(FullDiskTest, OutputFilesAreStagedElsewhere) {
  SimulatedRun run({.fallback_staging_parent = "/shared"});
  run.get_disk(2).set_full(true);
  for (const std::uint64_t step : {2, 4}) {
    run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(step));
  }
  ASSERT_TRUE(run.finish_run());
  run.simulation.run_for(1s);
  EXPECT_EQ(run.list_files(0, "/output"), get_expected_outputs({}, 4));
  EXPECT_THAT(run.status_messages, IsEmpty());
  for (const auto& [path, content] : run.get_shared_disk().get_visible_snapshot()) {
    EXPECT_THAT(path.string(), ::testing::Not(HasSubstr("staging")));
  }
}

TEST(FullDiskTest, StagingAndPublishingWaitForSpace) {
  const Workload workload{.output_directory = "/shared/output"};
  SimulatedRun run({.workload = workload});
  run.start_epoch({0, 1, 2, 3});
  std::uint64_t step = 0;
  for (auto* disk : {&run.get_disk(1), &run.get_shared_disk()}) {
    disk->set_full(true);
    ASSERT_EQ(run.run_to_step(++step), disk == &run.get_shared_disk());  // A checkpoint does not wait for delivery.
    EXPECT_THAT(run.status_messages, Contains(AllOf(HasSubstr("output file '/shared/output/"), HasSubstr("space"))));
    disk->set_full(false);
    ASSERT_TRUE(run.run_to_step(step));
    EXPECT_EQ(run.list_files(0, workload.output_directory), get_expected_outputs(workload, step));
    run.status_messages.clear();
  }
}

TEST(FullDiskTest, NothingIsAcknowledgedOrLostUntilSpaceReturns) {
  SimulatedRun run({.node_count = 3, .workload = {.output_bytes = 0}});
  run.start_epoch({0, 1, 2});
  ASSERT_TRUE(run.run_to_step(1));
  const auto files = run.list_files(1);
  run.get_disk(1).set_full(true);
  ASSERT_FALSE(run.run_to_step(2));
  EXPECT_THAT(run.status_messages, Contains(AllOf(HasSubstr("2 of the 3 required"), HasSubstr("No space left"))));
  EXPECT_EQ(run.list_files(1), files);

  run.start_epoch({0, 1, 2});
  ASSERT_FALSE(run.run_to_step(2));
  EXPECT_EQ(run.resumed_step, 1);
  run.get_disk(1).set_full(false);
  ASSERT_TRUE(run.run_to_step(2));
  EXPECT_EQ(run.status_messages.back(), "");
}

TEST(FullDiskTest, FinishedProgramDoesNotWaitForItsLastCheckpoint) {
  SimulatedRun run({.node_count = 3});
  run.disk_hook = [&](NodeId) {
    // Node 2 stages both files of step 1 first.
    std::vector<std::string> contents;
    for (const auto& [path, content] : run.get_disk(2).get_visible_snapshot()) {
      if (content && path.parent_path().parent_path() == "/staging") contents.push_back(*content);
    }
    if (contents.size() == 2 && !contents.back().empty()) run.get_disk(2).set_full(true);
  };
  run.start_epoch({0, 1, 2});
  ASSERT_FALSE(run.run_to_step(1));
  ASSERT_TRUE(run.finish_run());
  EXPECT_EQ(run.get_acknowledged_step(), 0);
  EXPECT_EQ(run.list_files(0, "/output"), get_expected_outputs({}, 1));
}

TEST(FencingTest, StaleAcknowledgementDeletesNothingThatIsNeeded) {
  SimulatedRun run({.node_count = 3});
  run.start_epoch({0, 1, 2});
  ASSERT_TRUE(run.run_to_step(1));
  const CommitRecord stale_record = *run.record;
  const auto old_files = run.get_disk(0).get_visible_snapshot();
  ASSERT_TRUE(run.run_to_step(3));
  run.lose_all_power();
  auto snapshot = run.get_disk(0).get_visible_snapshot();
  snapshot.insert(old_files.begin(), old_files.end());  // The stale manifest must be readable.
  run.get_disk(0).restore_snapshot(snapshot);
  const auto files = run.list_files(1);

  const auto record = std::exchange(run.record, std::nullopt);
  run.start_epoch({0, 1, 2});
  for (const NodeId id : {0, 1, 2}) run.get_server(id).collect_garbage(stale_record);
  run.simulation.run_for(1min);
  EXPECT_EQ(run.list_files(1), files);
  run.record = record;
  run.start_epoch({0, 1, 2});
  expect_complete_run(run, 0, 4);
}

class PublisherFencingTest : public ::testing::TestWithParam<OutputLocation> {};
INSTANTIATE_FOR_ALL_LOCATIONS(PublisherFencingTest);

// The paused node resumes after the others have published later versions on the shared file system.
TEST_P(PublisherFencingTest, PausedPublisherOfAnOldEpochChangesNothing) {
  const Workload workload{.output_directory = "/shared/output"};
  int index = 0;
  for (bool is_paused = true; is_paused; ++index) {
    SCOPED_TRACE(index);
    SimulatedRun run({.workload = workload, .seed = static_cast<std::uint64_t>(index), .output_location = GetParam()});
    run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(1));
    pause_at_disk_change(run, index, {0});
    is_paused = !run.run_to_step(2);
    if (!is_paused) break;
    run.start_epoch({1, 2, 3});
    ASSERT_TRUE(run.run_to_step(4));
    const auto files = run.list_files(1);
    run.set_paused(0, false);
    run.simulation.run_for(1min);
    EXPECT_EQ(run.list_files(1), files);
    EXPECT_THAT(run.errors, IsEmpty());
    EXPECT_THAT(run.list_files(1, workload.output_directory),
                ::testing::IsSupersetOf(get_expected_outputs(workload, 4)));
  }
  EXPECT_GT(index, 40);
}

using ShardedPublisherFencingTest = ::testing::TestWithParam<std::tuple<OutputLocation, int>>;
INSTANTIATE_TEST_SUITE_P(, ShardedPublisherFencingTest,
                         ::testing::Combine(::testing::ValuesIn(all_output_locations),
                                            ::testing::Range(0, shard_count)),
                         [](const auto& test) {
                           return get_location_name(std::get<0>(test.param)) + std::to_string(std::get<1>(test.param));
                         });

// Above 16 nodes, the publisher asks for no confirmation after its first file in a directory.
TEST_P(ShardedPublisherFencingTest, PausedPublisherOfALargeRunChangesNothing) {
  constexpr NodeId node_count = 17;
  const Workload workload{.output_directory = "/shared/output"};
  std::vector<NodeId> survivors(node_count - 1);
  std::iota(survivors.begin(), survivors.end(), 1);
  auto [location, index] = GetParam();
  for (;; index += shard_count) {
    SCOPED_TRACE(index);
    SimulatedRun run({.node_count = node_count,
                      .workload = workload,
                      .seed = static_cast<std::uint64_t>(index),
                      .output_location = location});
    run.start_epoch_on_first_nodes(node_count);
    ASSERT_TRUE(run.run_to_step(1));
    pause_at_disk_change(run, index, {0});
    if (run.run_to_step(2)) break;
    run.start_epoch(survivors);
    ASSERT_TRUE(run.run_to_step(3));
    run.set_paused(0, false);
    run.simulation.run_for(1min);
    EXPECT_THAT(run.errors, IsEmpty());
    EXPECT_EQ(run.list_files(1, workload.output_directory), get_expected_outputs(workload, 3));
  }
  EXPECT_GT(index, 40);
}

// The paused nodes confirm the old epoch to each other when they resume.
TEST_P(ShardedPublisherFencingTest, PausedMinorityOfAnOldEpochChangesNothing) {
  const Workload workload{.output_directory = "/shared/output"};
  auto [location, index] = GetParam();
  for (;; index += shard_count) {
    SCOPED_TRACE(index);
    SimulatedRun run({.node_count = 9,
                      .workload = workload,
                      .seed = static_cast<std::uint64_t>(index),
                      .output_location = location});
    const std::vector<NodeId> minority{0, 1, 2, 3};
    run.start_epoch_on_first_nodes(9);
    pause_at_disk_change(run, index, minority);
    if (run.run_to_step(1)) break;
    // A pause during garbage collection follows the last publication, and hides all copies of the checkpoint.
    if (run.get_acknowledged_step() != 0) continue;
    run.start_epoch({4, 5, 6, 7, 8});
    ASSERT_TRUE(run.run_to_step(3));
    for (const NodeId id : minority) run.set_paused(id, false);
    run.simulation.run_for(1min);
    EXPECT_THAT(run.errors, IsEmpty());
    EXPECT_THAT(run.list_files(4, workload.output_directory),
                ::testing::IsSupersetOf(get_expected_outputs(workload, 3)));
  }
  EXPECT_GT(index, 40);
}

}  // namespace
}  // namespace reprise::testing
