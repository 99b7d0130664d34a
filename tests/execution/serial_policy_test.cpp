// The short fragments of a blocking loop run on the issuing thread.
#include "execution/serial_policy.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "runtime/script.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;

/// Issues `count` fragments of 2 operations, and returns whether the last one runs serially.
bool issue_fragments(SerialPolicy& policy, int count, Duration operation_duration) {
  bool is_serial = false;
  for (; count > 0; --count) {
    is_serial = policy.should_run_serially(true, 2);
    policy.record_batch(1, operation_duration);
  }
  return is_serial;
}

TEST(SerialPolicy, NeedsASeriesOfShortFragments) {
  SerialPolicy policy;
  EXPECT_FALSE(issue_fragments(policy, 100, 1500ns));
  EXPECT_FALSE(issue_fragments(policy, 10, 200ns));
  EXPECT_TRUE(issue_fragments(policy, 100, 200ns));
  EXPECT_TRUE(issue_fragments(policy, 2, 50us));
  EXPECT_FALSE(issue_fragments(policy, 1, 50us));
}

TEST(SerialPolicy, EndsWhenFragmentsOverlap) {
  SerialPolicy policy;
  ASSERT_TRUE(issue_fragments(policy, 100, 200ns));
  EXPECT_FALSE(policy.should_run_serially(false, 2));
  EXPECT_FALSE(policy.needs_measurement());
}

TEST(SerialPolicy, DistributesALargeFragmentOfShortOperations) {
  SerialPolicy policy;
  ASSERT_TRUE(issue_fragments(policy, 100, 200ns));
  EXPECT_FALSE(policy.should_run_serially(true, 1000));
}

TEST(SerialPolicy, NeedsAMeasurement) {
  SerialPolicy policy;
  for (int count = 0; count < 100; ++count) EXPECT_FALSE(policy.should_run_serially(true, 1));
}

std::atomic<int> started_task_count = 0;

double wait_for_other_task(Read<double> /*cells*/, bool should_wait) {
  if (should_wait) ++started_task_count;
  while (should_wait && started_task_count % 2 != 0) std::this_thread::yield();
  return 1;
}

// In every 200th launch, neither task returns before the other has started.
TEST(SerialPolicy, LetsWorkersStealTasksThatTurnOutToBeLong) {
  for (const bool may_spin : {false, true}) {
    ClusterConfig config = create_config(1, 2);
    config.options.may_spin = may_spin;
    config.options.is_replay_disabled = true;
    started_task_count = 0;
    run_cluster(config, [](Node& node) {
      Runtime& runtime = node.runtime;
      const auto tiles = runtime.create_partition(2, 2);
      const auto field = runtime.create_field<double>("cells", tiles);
      for (int step = 1; step <= 1000; ++step) {
        const auto results = runtime.launch_index<wait_for_other_task>(2, field[tiles], step % 200 == 0);
        EXPECT_EQ(runtime.wait(runtime.reduce(Reduction::sum, results)), 2);
      }
    });
    EXPECT_EQ(started_task_count, 10);
  }
}

}  // namespace
}  // namespace reprise::testing
