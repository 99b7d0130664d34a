// Output files on a cluster.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "checkpoint/simulated_run.hpp"

namespace reprise::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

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

TEST(OutputTest, MissingAndDamagedFilesAreRestoredAndIntactOnesAreNotRewritten) {
  SimulatedRun run({.node_count = 3, .workload = {.output_bytes = 100'000}});
  run.start_epoch({0, 1, 2});
  ASSERT_TRUE(run.run_to_step(4));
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
  EXPECT_TRUE(run.list_files(0, "/output") == get_expected_outputs({.output_bytes = 100'000}, 4));
  EXPECT_EQ(run.list_files(0, "/replaced-outputs/2/output").at("/replaced-outputs/2/output/latest"),
            "last version of step 4x");
  EXPECT_LT(run.get_counters(0).written_bytes, 250'000);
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

TEST(OutputTest, UnwritableFinalPathIsAnErrorAndPreventsTheCommit) {
  SimulatedRun run({.node_count = 3});
  run.get_disk(0).restore_snapshot({{"/output", "a file, not a directory"}});
  run.start_epoch({0, 1, 2});
  ASSERT_FALSE(run.run_to_step(1));
  EXPECT_THAT(run.errors, Contains(HasSubstr("cannot publish output file '/output/")));
  EXPECT_EQ(run.get_acknowledged_step(), 0);
}

}  // namespace
}  // namespace reprise::testing
