#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/command.hpp"

namespace reprise {
namespace {

constexpr int seeds_per_test = 50;
constexpr const char* simulator_path = REPRISE_BINARY_DIRECTORY "/test-bin/simulate_cluster";

nlohmann::json simulate_seeds(int first_seed, int seed_count, const std::string& schedule = "mixed",
                              bool has_migrations = false) {
  const auto result = testing::run_command({simulator_path, "--jobs", "1", "--seed", std::to_string(first_seed),
                                            "--count", std::to_string(seed_count), "--schedule", schedule,
                                            has_migrations ? "--migrations=true" : "--migrations=false"});
  EXPECT_EQ(result.exit_status, 0) << result;
  return nlohmann::json::parse(result.standard_output.substr(result.standard_output.rfind('{')));
}

class ClusterSimulationTest : public ::testing::TestWithParam<int> {};

TEST_P(ClusterSimulationTest, KeepsEveryPromise) {
  const auto summary = simulate_seeds(GetParam(), seeds_per_test);
  EXPECT_GT(summary["epochs"], seeds_per_test);
  EXPECT_GT(summary["acknowledgements"], seeds_per_test);
  EXPECT_GT(summary["replayed_tasks"], 0);
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, ClusterSimulationTest, ::testing::Range(0, 400, seeds_per_test),
                         ::testing::PrintToStringParamName());

class ClusterSimulationScheduleTest : public ::testing::TestWithParam<std::string> {};

TEST_P(ClusterSimulationScheduleTest, KeepsEveryPromise) {
  EXPECT_GT(simulate_seeds(0, seeds_per_test, GetParam())["faults"], seeds_per_test / 2);
}

INSTANTIATE_TEST_SUITE_P(Schedule, ClusterSimulationScheduleTest,
                         ::testing::Values("permanent", "rollback", "outage", "publisher", "output", "corruption",
                                           "slow", "spare", "startup", "concurrent", "shutdown", "rack"),
                         [](const auto& information) { return information.param; });

TEST(ClusterSimulationStandbyTest, KeepsEveryPromise) {
  const auto summary = simulate_seeds(0, seeds_per_test, "standby");
  EXPECT_GT(summary["promotions"], seeds_per_test);
  EXPECT_GT(summary["handovers"], seeds_per_test / 2);
}

TEST(ClusterSimulationResumeTest, AFinishedRunPrintsItsLastLineAgain) {
  // With seed 8292, the run finishes two epochs after its final checkpoint.
  for (const int seed : {8292, 20577}) EXPECT_EQ(simulate_seeds(seed, 1)["failures"], 0);
}

class ClusterSimulationMigrationTest : public ::testing::TestWithParam<std::string> {};

TEST_P(ClusterSimulationMigrationTest, KeepsEveryPromise) {
  const int seed_count = GetParam() == "mixed" ? 2 * seeds_per_test : seeds_per_test / 2;
  EXPECT_GT(simulate_seeds(0, seed_count, GetParam(), true)["migrations"], 5 * seed_count);
}

INSTANTIATE_TEST_SUITE_P(Schedule, ClusterSimulationMigrationTest,
                         ::testing::Values("mixed", "permanent", "rollback", "outage", "publisher", "output",
                                           "corruption", "standby"),
                         [](const auto& information) { return information.param; });

TEST(ClusterSimulationDeterminismTest, DependsOnlyOnSeeds) { EXPECT_EQ(simulate_seeds(0, 15), simulate_seeds(0, 15)); }

}  // namespace
}  // namespace reprise
