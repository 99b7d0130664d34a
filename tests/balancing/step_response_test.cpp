// How the feedback loops around the balancer respond to a sudden change of their input.
#include <gtest/gtest.h>

#include "balancing/migration_trigger.hpp"
#include "execution/issue_limit.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;

TEST(IssueLimit, RisesWithinASecondAndHalvesInEachSecond) {
  Duration now{};
  std::uint64_t retired_count = 0;
  IssueLimit limit(1, now, retired_count);
  const auto run_seconds = [&](int second_count, std::uint64_t operations_per_second) {
    for (int tick = 0; tick < 100 * second_count; ++tick)
      limit.update(now += 10ms, retired_count += operations_per_second / 100);
    return limit.get_limit();
  };
  EXPECT_EQ(run_seconds(1, 100), 512);
  EXPECT_EQ(run_seconds(3, 100), 100);
  EXPECT_EQ(run_seconds(1, 128'000), 4000);
  EXPECT_EQ(run_seconds(1, 0), 2000);
  EXPECT_EQ(run_seconds(5, 10'000), 1024);
  EXPECT_EQ(run_seconds(10, 0), 64);
}

/// Windows of 0.1 s, in each of which the plan would have saved 0.01 s.
int count_windows_until_migration(MigrationTrigger& trigger) {
  int count = 1;
  while (count < 100 && !trigger.should_migrate({.elapsed_seconds = 0.1, .predicted_gain = 0.01, .position_count = 1}))
    ++count;
  return count;
}

TEST(MigrationTrigger, FollowsTheCostOfMigrations) {
  MigrationTrigger trigger;
  for (const auto& [seconds, expected_count] : {std::pair(0.005, 1), {0.095, 10}, {0.005, 1}}) {
    for (int migration = 0; migration < 8; ++migration) {
      count_windows_until_migration(trigger);
      trigger.record_migration(seconds);
    }
    EXPECT_EQ(count_windows_until_migration(trigger), expected_count) << seconds;
  }
}

TEST(MigrationTrigger, AcceptsGainsWithinTheNoiseOnlySoonAfterAChange) {
  MigrationTrigger trigger;
  MigrationTrigger::Plan plan{.elapsed_seconds = 1, .predicted_gain = 0.05, .noise_seconds = 0.04, .position_count = 1};
  const auto count_migrations = [&](int window_count) {
    int count = 0;
    for (int window = 0; window < window_count; ++window) count += trigger.should_migrate(plan) ? 1 : 0;
    return count;
  };
  EXPECT_EQ(count_migrations(50), 0);
  plan.has_stream_changed = true;
  EXPECT_EQ(count_migrations(1), 1);
  plan.has_stream_changed = false;
  EXPECT_GT(count_migrations(32), 0);
  EXPECT_EQ(count_migrations(100), 0);
}

}  // namespace
}  // namespace reprise::testing
