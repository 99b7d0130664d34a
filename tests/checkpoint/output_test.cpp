// Output files on a cluster.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "checkpoint/output_locations.hpp"
#include "checkpoint/simulated_run.hpp"

namespace reprise::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

using ::testing::IsEmpty;

std::vector<Path> list_paths_containing(const simulation::SimulatedDisk& disk, const std::string& text) {
  std::vector<Path> paths;
  for (const auto& [path, content] : disk.get_visible_snapshot()) {
    if (path.string().find(text) != std::string::npos) paths.push_back(path);
  }
  return paths;
}

std::size_t count_output_copies(SimulatedRun& run, NodeId node_count) {
  std::size_t count = 0;
  for (NodeId id = 0; id < node_count; ++id) count += list_paths_containing(run.get_disk(id), "/store/output-").size();
  return count;
}

std::map<Path, std::string> read_store(SimulatedRun& run, NodeId id, const Workload& workload) {
  auto files = run.list_files(id, workload.output_directory / "store");
  files.merge(run.list_files(id, workload.output_directory / "store/array"));
  return files;
}

TEST(OutputTest, FinalPathsHoldOnlyCompleteFilesInPositionOrder) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SimulatedRun run({.node_count = 5, .seed = seed});
    const auto expected_files = get_expected_outputs({}, 3);
    std::string newest_version;
    run.disk_hook = [&](NodeId) {
      for (const auto& [path, content] : run.list_files(0, "/output")) {
        if (path.filename().string().starts_with("step-")) {
          EXPECT_EQ(content, expected_files.at(path));
        } else if (path.filename() == "latest" && content != "superseded") {
          EXPECT_GE(content, newest_version);
          newest_version = content;
        }
      }
    };
    run.start_epoch_on_first_nodes(5);
    for (std::uint64_t step = 1; step <= 3; ++step) {
      ASSERT_TRUE(run.run_to_step(step));
      EXPECT_EQ(run.list_files(0, "/output"), get_expected_outputs({}, step));
    }
    for (NodeId id = 0; id < 5; ++id) EXPECT_TRUE(run.list_files(id, "/staging").empty());
  }
}

TEST(OutputTest, DamagedFilesAreRestoredAndRemovedOrIntactOnesAreNotRewritten) {
  SimulatedRun run({.node_count = 3, .workload = {.output_bytes = 100'000}});
  run.start_epoch({0, 1, 2});
  ASSERT_TRUE(run.run_to_step(4));
  ASSERT_TRUE(run.finish_run());
  run.lose_all_power();
  auto snapshot = run.get_disk(0).get_visible_snapshot();
  snapshot.erase("/output/step-1");
  snapshot.at("/output/step-2")->resize(10);
  snapshot.at("/output/latest")->push_back('x');
  run.get_disk(0).restore_snapshot(snapshot);
  run.get_counters(0) = {};

  run.start_epoch({0, 1, 2});
  ASSERT_TRUE(run.run_to_step(4));
  ASSERT_TRUE(run.finish_run());
  auto expected_files = get_expected_outputs({.output_bytes = 100'000}, 4);
  expected_files.erase("/output/step-1");
  EXPECT_TRUE(run.list_files(0, "/output") == expected_files);
  EXPECT_EQ(run.list_files(0, "/replaced-outputs/2/output").at("/replaced-outputs/2/output/latest"),
            "last version of step 4x");
  EXPECT_LT(run.get_counters(0).written_bytes, 150'000);
}

TEST(OutputTest, DamagedStoreIsRestoredAndKept) {
  const Workload workload{.has_store = true};
  SimulatedRun run({.workload = workload});
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(1));
  ASSERT_TRUE(run.finish_run());
  run.lose_all_power();
  auto snapshot = run.get_disk(0).get_visible_snapshot();
  snapshot.at("/output/store/array/3") = "edited";
  run.get_disk(0).restore_snapshot(snapshot);
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(1));
  ASSERT_TRUE(run.finish_run());
  EXPECT_EQ(read_store(run, 0, workload), get_expected_store(workload, 1));
  EXPECT_EQ(run.get_disk(0).get_visible_snapshot().at("/replaced-outputs/2/output/store/array/3"), "edited");
}

TEST(OutputTest, CheckpointsAfterAHandoverDoNotVerifyAllEarlierOutputs) {
  constexpr std::uint32_t node_count = 7;
  constexpr std::uint64_t file_count = 60;
  SimulatedRun run({.node_count = node_count, .output_location = OutputLocation::local});
  const auto count_opened_files = [&](std::uint64_t step) {
    for (NodeId id = 0; id < node_count; ++id) run.get_counters(id) = {};
    EXPECT_TRUE(run.run_to_step(step));
    std::uint64_t open_count = 0;
    for (NodeId id = 0; id < node_count; ++id) open_count += run.get_counters(id).open_count;
    return open_count;
  };
  run.start_epoch({0, 1, 2, 3, 4, 5}, {6});
  ASSERT_TRUE(run.run_to_step(file_count));
  const std::uint64_t usual_open_count = count_opened_files(file_count + 1);

  run.start_epoch({0, 1, 2, 6, 4, 5}, {3});
  ASSERT_TRUE(run.run_to_step(file_count + 1));
  EXPECT_LT(count_opened_files(file_count + 2), usual_open_count + file_count);
  EXPECT_LT(count_opened_files(file_count + 3), usual_open_count + file_count);
  run.lose_power(3);
  EXPECT_TRUE(run.run_to_step(file_count + 4));  // The commit checks that every pack has three copies.
}

/// Returns the number of copies that were seen while a spare was silent from the start of the epoch.
std::size_t count_copies_with_unreachable_spare(bool is_sharing_verified) {
  SimulatedRun run({.is_sharing_verified = is_sharing_verified,
                    .workload = {.output_directory = "/shared/output"},
                    .output_location = OutputLocation::automatic});
  run.start_epoch({0, 1, 2}, {3});
  run.set_paused(3, true);
  std::size_t copy_count = 0;
  run.disk_hook = [&](NodeId) { copy_count += count_output_copies(run, 3); };
  EXPECT_TRUE(run.run_to_step(2));
  return copy_count;
}

TEST(OutputTest, UnreachableSpareDoesNotHideASharedFileSystemThatItHasSeen) {
  EXPECT_EQ(count_copies_with_unreachable_spare(true), 0U);
}

TEST(OutputTest, SpareThatHasNeverAnsweredDoesNotCountAsSharing) {
  EXPECT_GT(count_copies_with_unreachable_spare(false), 0U);
}

TEST(OutputTest, FilesThatARolledBackOrEmptyDiskLacksAreRestored) {
  for (const bool is_empty : {false, true}) {
    SimulatedRun run({});
    run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(2));
    const auto snapshot = is_empty ? simulation::DiskSnapshot{} : run.get_disk(0).get_visible_snapshot();
    for (const std::uint64_t step : {3, 4, 5}) ASSERT_TRUE(run.run_to_step(step));
    run.lose_all_power();
    run.get_disk(0).restore_snapshot(snapshot);
    run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(6));
    ASSERT_TRUE(run.finish_run());
    EXPECT_EQ(run.list_files(0, "/output"), get_expected_outputs({}, 6));
  }
}

TEST(OutputTest, FilesAreRestoredAfterLosingTheirDiskAndOneOther) {
  const Workload workload{.has_store = true};
  for (const NodeId other : {1, 2, 3}) {
    SimulatedRun run({.workload = workload});
    run.start_epoch({0, 1, 2, 3});
    for (const std::uint64_t step : {1, 2, 3}) ASSERT_TRUE(run.run_to_step(step));
    run.lose_all_power();
    for (const NodeId id : {NodeId{0}, other}) run.get_disk(id).restore_snapshot({});
    run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(3));
    ASSERT_TRUE(run.finish_run());
    EXPECT_EQ(run.list_files(0, "/output"), get_expected_outputs(workload, 3));
    EXPECT_EQ(read_store(run, 0, workload), get_expected_store(workload, 3));
  }
}

TEST(OutputTest, CheckpointsDoNotWaitForDelivery) {
  const Workload workload{.output_directory = "/shared/output", .has_store = true};
  SimulatedRun run({.workload = workload});
  run.get_shared_disk().set_full(true);
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(3));
  EXPECT_THAT(run.list_files(0, workload.output_directory), IsEmpty());
  run.lose_power(0);
  run.start_epoch({1, 2, 3});
  ASSERT_TRUE(run.run_to_step(5));
  run.get_shared_disk().set_full(false);
  ASSERT_TRUE(run.finish_run());
  EXPECT_EQ(run.list_files(0, workload.output_directory), get_expected_outputs(workload, 5));
  EXPECT_EQ(read_store(run, 0, workload), get_expected_store(workload, 5));
  EXPECT_THAT(list_paths_containing(run.get_shared_disk(), ".reprise-"), IsEmpty());
  const std::vector<std::string>& progress = run.progress_messages.at("delivering output files");
  EXPECT_THAT(progress, Contains(HasSubstr(" MB left at 0.0 MB/s")));
  EXPECT_EQ(progress.back(), "");
}

TEST(OutputTest, OnlyFilesOutsideASharedFileSystemAreCopied) {
  for (const std::string directory : {"/shared/output", "/output"}) {
    const Workload workload{.output_directory = directory, .has_store = true};
    SimulatedRun run({.workload = workload, .output_location = OutputLocation::automatic});
    std::size_t copy_count = 0;
    run.disk_hook = [&](NodeId) { copy_count = std::max(copy_count, count_output_copies(run, 4)); };
    run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(3));
    ASSERT_TRUE(run.finish_run());
    EXPECT_EQ(copy_count == 0, directory.starts_with("/shared"));
    EXPECT_EQ(run.list_files(0, directory), get_expected_outputs(workload, 3));
    EXPECT_EQ(read_store(run, 0, workload), get_expected_store(workload, 3));
    EXPECT_FALSE(run.get_disk(1).get_visible_snapshot().contains("/output"));
  }
}

TEST(OutputTest, CopiesAreReleasedOnceAFileIsOnASharedFileSystemOrRemoved) {
  for (const std::string directory : {"/shared/output", "/output"}) {
    SimulatedRun run({.workload = {.output_directory = directory}});
    run.start_epoch({0, 1, 2, 3});
    for (std::uint64_t step = 1; step <= 20; ++step) {
      ASSERT_TRUE(run.run_to_step(step));
      auto snapshot = run.get_disk(0).get_visible_snapshot();
      snapshot.erase("/output/step-" + std::to_string(step));
      run.get_disk(0).restore_snapshot(snapshot);
    }
    EXPECT_LE(count_output_copies(run, 4), 3U);  // The last checkpoint may precede the delivery of its own files.
  }
}

TEST(OutputTest, FinishedRunResumesWithoutTheReleasedCopies) {
  SimulatedRun run({});
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(3));
  ASSERT_TRUE(run.finish_run());
  run.release_outputs();
  EXPECT_EQ(count_output_copies(run, 4), 0U);
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(5));
  ASSERT_TRUE(run.finish_run());
  EXPECT_EQ(run.list_files(0, "/output"), get_expected_outputs({}, 5));
}

TEST(OutputTest, LocalFilesStayOnTheMachinesThatWroteThem) {
  const Workload workload{.has_store = true};
  SimulatedRun run({.workload = workload, .output_location = OutputLocation::local});
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(4));
  run.lose_all_power();
  const auto expected_files = get_expected_outputs(workload, 4);
  for (NodeId id = 0; id < 4; ++id) {
    const Path path = "/output/step-" + std::to_string(4 - id);
    const std::map<Path, std::string> files{{path, expected_files.at(path)},
                                            {"/output/latest", id == 0 ? "last version of step 4" : "superseded"}};
    EXPECT_EQ(run.list_files(id, "/output"), files);
    EXPECT_THAT(read_store(run, id, workload), IsEmpty());
    EXPECT_EQ(run.list_files(id, "/output/store.part-" + std::to_string(id) + "/array").size(), id == 0 ? 1U : 2U);
  }
}

TEST(OutputTest, ReportsOfManyNodesReachNodeZeroThroughTheTree) {
  const Workload workload{.tile_count = 60, .has_store = true};
  SimulatedRun run({.node_count = 40, .workload = workload});
  run.start_epoch_on_first_nodes(40);
  ASSERT_TRUE(run.run_to_step(2));
  run.lose_all_power();
  run.get_disk(0).restore_snapshot({});
  run.start_epoch_on_first_nodes(40);
  ASSERT_TRUE(run.run_to_step(2));
  ASSERT_TRUE(run.finish_run());
  EXPECT_EQ(read_store(run, 0, workload), get_expected_store(workload, 2));
}

class OutputLocationTest : public ::testing::TestWithParam<OutputLocation> {};
INSTANTIATE_FOR_ALL_LOCATIONS(OutputLocationTest);

// A node pauses at a disk change, and continues while the next epoch runs. Then all machines lose power.
TEST_P(OutputLocationTest, DirectoryIsAlwaysCompleteAndNoTemporaryDirectorySurvives) {
  const Workload workload{.output_directory = "/shared/output", .has_store = true};
  std::vector<std::map<Path, std::string>> versions{{}};
  for (std::uint64_t step = 1; step <= 4; ++step) versions.push_back(get_expected_store(workload, step));
  for (int seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedRun run({.workload = workload, .seed = static_cast<std::uint64_t>(seed), .output_location = GetParam()});
    run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(0));
    std::optional<NodeId> paused_node;
    run.disk_hook = [&, remaining_count = 5 * seed](NodeId id) mutable {
      ASSERT_THAT(versions, Contains(read_store(run, 0, workload)));
      if (remaining_count-- == -20 - seed) run.set_paused(*paused_node, false);
      if (remaining_count != -1) return;
      run.is_interrupted = true;
      run.set_paused(paused_node.emplace(id), true);
      run.simulation.get_scheduler().sleep_for(std::chrono::milliseconds(1));
    };
    ASSERT_FALSE(run.run_to_step(3));
    std::vector<NodeId> survivors{0, 1, 2, 3};
    std::erase(survivors, *paused_node);
    run.start_epoch(survivors);
    ASSERT_TRUE(run.run_to_step(3));
    run.lose_all_power();
    run.start_epoch({0, 1, 2, 3});
    ASSERT_TRUE(run.run_to_step(4));
    ASSERT_TRUE(run.finish_run());
    EXPECT_THAT(run.errors, IsEmpty());
    EXPECT_EQ(run.list_files(0, workload.output_directory), get_expected_outputs(workload, 4));
    EXPECT_EQ(read_store(run, 0, workload), versions.back());
    EXPECT_THAT(list_paths_containing(run.get_shared_disk(), ".reprise-"), IsEmpty());
  }
}

TEST(OutputTest, FilesOfAFinishedRunSurviveAPowerLoss) {
  SimulatedRun run({});
  run.start_epoch({0, 1, 2, 3});
  ASSERT_TRUE(run.run_to_step(2));
  ASSERT_TRUE(run.finish_run());
  run.get_disk(0).restore_snapshot(run.get_disk(0).get_durable_snapshot());
  EXPECT_EQ(run.list_files(0, "/output"), get_expected_outputs({}, 2));
}

TEST(OutputTest, LargeRunNeedsNoQuorumAfterTheFirstFileOfADirectory) {
  SimulatedRun run({.node_count = 20, .agent_count = 20});
  std::vector<NodeId> spares(17);
  std::iota(spares.begin(), spares.end(), 3);
  run.start_epoch({0, 1, 2}, spares);
  ASSERT_TRUE(run.run_to_step(1));
  for (const NodeId id : spares) run.set_paused(id, true);
  ASSERT_TRUE(run.run_to_step(3));
  ASSERT_TRUE(run.finish_run());
  EXPECT_EQ(run.list_files(0, "/output"), get_expected_outputs({}, 3));
  for (const auto& [path, content] : run.get_disk(0).get_visible_snapshot()) {
    EXPECT_THAT(path.string(), ::testing::Not(HasSubstr(".reprise-")));
  }
}

TEST(OutputTest, PathsNeedNotBeValidUtf8) {
  const Workload workload{.output_directory = "/r\xe9sultats {}"};
  SimulatedRun run({.node_count = 2, .workload = workload});
  run.start_epoch({0, 1});
  ASSERT_TRUE(run.run_to_step(1));
  run.start_epoch({1});
  ASSERT_TRUE(run.run_to_step(2));
  EXPECT_EQ(run.list_files(1, workload.output_directory), get_expected_outputs(workload, 2));
}

TEST_P(OutputLocationTest, UnwritableFinalPathIsAnError) {
  SimulatedRun run(
      {.node_count = 3, .workload = {.output_directory = "/shared/output"}, .output_location = GetParam()});
  run.get_shared_disk().restore_snapshot({{"/shared", std::nullopt}, {"/shared/output", "a file, not a directory"}});
  run.start_epoch({0, 1, 2});
  ASSERT_FALSE(run.run_to_step(1));
  EXPECT_THAT(run.errors, Contains(HasSubstr("cannot publish output file '/shared/output/")));
  // Only with OutputLocation::coordinator may the checkpoint precede the publication.
  EXPECT_TRUE(GetParam() == OutputLocation::coordinator || run.get_acknowledged_step() == 0);
}

TEST(OutputTest, SharedLocationWithoutASharedFileSystemIsAnErrorAndPreventsTheCommit) {
  SimulatedRun run({.output_location = OutputLocation::shared});
  run.start_epoch({0, 1, 2, 3});
  ASSERT_FALSE(run.run_to_step(1));
  EXPECT_THAT(run.errors, Contains(HasSubstr("do not share its directory")));
  EXPECT_EQ(run.get_acknowledged_step(), 0);
}

}  // namespace
}  // namespace reprise::testing
