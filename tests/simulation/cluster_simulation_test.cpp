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

struct SeedRange {
  std::string schedule;
  int first_seed = 0;
  int seed_count = 0;
};

/// Splits the first `total_count` seeds of each of `schedules` into tests of `seed_count` seeds.
auto split_seeds(const std::vector<std::string>& schedules, int total_count, int seed_count) {
  std::vector<SeedRange> ranges;
  for (const std::string& schedule : schedules) {
    for (int seed = 0; seed < total_count; seed += seed_count) ranges.push_back({schedule, seed, seed_count});
  }
  return ::testing::ValuesIn(ranges);
}

std::string format_range_name(const ::testing::TestParamInfo<SeedRange>& test) {
  return test.param.schedule + std::to_string(test.param.first_seed);
}

class ClusterSimulationScheduleTest : public ::testing::TestWithParam<SeedRange> {};

TEST_P(ClusterSimulationScheduleTest, KeepsEveryPromise) {
  const auto& [schedule, first_seed, seed_count] = GetParam();
  EXPECT_GT(simulate_seeds(first_seed, seed_count, schedule)["faults"], seed_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Schedule, ClusterSimulationScheduleTest,
                         split_seeds({"permanent", "rollback", "outage", "publisher", "output", "corruption", "slow",
                                      "spare"},
                                     seeds_per_test, seeds_per_test),
                         format_range_name);
INSTANTIATE_TEST_SUITE_P(CostlySchedule, ClusterSimulationScheduleTest,
                         split_seeds({"startup", "concurrent", "shutdown", "rack"}, seeds_per_test, 10),
                         format_range_name);
INSTANTIATE_TEST_SUITE_P(MembershipSchedule, ClusterSimulationScheduleTest,
                         split_seeds({"attrition", "membership"}, 40, 5), format_range_name);
INSTANTIATE_TEST_SUITE_P(DegradedSchedule, ClusterSimulationScheduleTest,
                         split_seeds({"degraded", "any_degraded", "coordinator_link"}, 30, 5), format_range_name);
// A flapping link first ends the epoch as a cut, for which the machine at its other end is blamed. With seed 7038,
// two children of a flapping coordinator leave the epoch.
INSTANTIATE_TEST_SUITE_P(FlappingLink, ClusterSimulationScheduleTest,
                         ::testing::Values(SeedRange{"any_degraded", 936, 1}, SeedRange{"any_degraded", 7038, 1}),
                         format_range_name);
INSTANTIATE_TEST_SUITE_P(ChurnSchedule, ClusterSimulationScheduleTest, split_seeds({"churn"}, 10, 5),
                         format_range_name);
INSTANTIATE_TEST_SUITE_P(ReclamationSchedule, ClusterSimulationScheduleTest, split_seeds({"reclamation"}, 40, 10),
                         format_range_name);

// A terminated node is released before a checkpoint has rebuilt its copies, and must still lose its vote.
INSTANTIATE_TEST_SUITE_P(OverdueRelease, ClusterSimulationScheduleTest,
                         ::testing::Values(SeedRange{"reclamation", 217, 1}), format_range_name);

TEST(ClusterSimulationStandbyTest, KeepsEveryPromise) {
  const auto summary = simulate_seeds(0, seeds_per_test, "standby");
  EXPECT_GT(summary["promotions"], seeds_per_test);
  EXPECT_GT(summary["handovers"], seeds_per_test / 2);
}

class ClusterSimulationHandoverTest : public ::testing::TestWithParam<SeedRange> {};

TEST_P(ClusterSimulationHandoverTest, KeepsEveryPromise) {
  const auto& [schedule, first_seed, seed_count] = GetParam();
  EXPECT_GT(simulate_seeds(first_seed, seed_count, schedule)["provisional_epochs"], seed_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Schedule, ClusterSimulationHandoverTest, split_seeds({"handover"}, 40, 10), format_range_name);

TEST(ClusterSimulationResumeTest, AFinishedRunPrintsItsLastLineAgain) {
  // With seed 8292, the run finishes two epochs after its final checkpoint.
  for (const int seed : {8292, 20577}) EXPECT_EQ(simulate_seeds(seed, 1)["failures"], 0);
}

class ClusterSimulationMigrationTest : public ::testing::TestWithParam<SeedRange> {};

TEST_P(ClusterSimulationMigrationTest, KeepsEveryPromise) {
  const auto& [schedule, first_seed, seed_count] = GetParam();
  EXPECT_GT(simulate_seeds(first_seed, seed_count, schedule, true)["migrations"], 5 * seed_count);
}

INSTANTIATE_TEST_SUITE_P(Mixed, ClusterSimulationMigrationTest,
                         split_seeds({"mixed"}, 2 * seeds_per_test, seeds_per_test / 2), format_range_name);
INSTANTIATE_TEST_SUITE_P(Schedule, ClusterSimulationMigrationTest,
                         split_seeds({"permanent", "rollback", "outage", "publisher", "output", "corruption",
                                      "standby"},
                                     seeds_per_test / 2, seeds_per_test / 2),
                         format_range_name);

TEST(ClusterSimulationDeterminismTest, DependsOnlyOnSeeds) { EXPECT_EQ(simulate_seeds(0, 15), simulate_seeds(0, 15)); }

}  // namespace
}  // namespace reprise
