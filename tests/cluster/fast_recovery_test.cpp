#include <gmock/gmock.h>

#include "cluster/checkpoint_schedule.hpp"
#include "cluster/failure_timeout.hpp"

namespace reprise::cluster {
namespace {

using namespace std::chrono_literals;

AgentConfig create_adaptive_config(std::size_t node_count) {
  AgentConfig config;
  config.nodes.resize(node_count);
  config.failure_timeout = get_default_failure_timeout(node_count);
  config.is_failure_timeout_adaptive = true;
  return config;
}

Duration get_settled_duration(FailureTimeout& timeout) {
  for (int count = 0; count < 60; ++count) timeout.handle_tick();
  return timeout.get_duration();
}

TEST(FailureTimeout, FollowsTheDelaysWithinItsBounds) {
  const AgentConfig config = create_adaptive_config(800);
  FailureTimeout timeout(config);
  EXPECT_EQ(timeout.get_duration(), 10s);
  EXPECT_EQ(get_settled_duration(timeout), 1s);
  timeout.add_gap(30s);
  EXPECT_EQ(timeout.get_duration(), 1s);
  timeout.add_gap(900ms);
  EXPECT_EQ(timeout.get_duration(), 1500ms);
  timeout.add_gap(1500ms);
  EXPECT_EQ(timeout.get_duration(), 3500ms);
  timeout.set_remote_delay(9s);
  EXPECT_EQ(timeout.get_duration(), 10s);
}

TEST(FailureTimeout, StaysLongOnAnOversubscribedMachineAndWhenTheUserSetsIt) {
  AgentConfig config = create_adaptive_config(60);
  FailureTimeout timeout(config);
  EXPECT_EQ(get_settled_duration(timeout), 1s);
  config.core_percent = 3;
  EXPECT_EQ(timeout.get_duration(), 4s);
  config.nodes.resize(1000);
  config.failure_timeout = get_default_failure_timeout(1000);
  EXPECT_EQ(timeout.get_duration(), 6s);
  config.is_failure_timeout_adaptive = false;
  config.failure_timeout = 20s;
  EXPECT_EQ(timeout.get_duration(), 20s);
}

TEST(CheckpointSchedule, KeepsTheCostWithinItsBound) {
  CheckpointSchedule schedule(0s);
  EXPECT_FALSE(schedule.take_request(500ms, 1ms));
  EXPECT_FALSE(schedule.take_request(14300ms, 144ms));
  EXPECT_TRUE(schedule.take_request(14400ms, 144ms));
  schedule.handle_acknowledgement();  // Of the resumed checkpoint.
  EXPECT_FALSE(schedule.take_request(20s, 1ms));
  schedule.handle_snapshot_end(20s);
  schedule.handle_commit_request(23s);
  schedule.handle_acknowledgement();
  EXPECT_FALSE(schedule.take_request(28s, 1ms)) << "the disks are slow";
  EXPECT_TRUE(schedule.take_request(29s, 1ms));
}

TEST(CheckpointSchedule, PausesOnlyAfterTwoSlowCheckpointsInARow) {
  CheckpointSchedule schedule(0s);
  const auto save_checkpoint = [&](Duration start_time, Duration save_time) {
    ASSERT_TRUE(schedule.take_request(start_time, 1ms));
    schedule.handle_snapshot_end(start_time);
    schedule.handle_commit_request(start_time + save_time);
    schedule.handle_acknowledgement();
  };
  save_checkpoint(2s, 100ms);
  save_checkpoint(4s, 25s);
  save_checkpoint(30s, 10s);
  EXPECT_FALSE(schedule.take_request(59s, 1ms));
  EXPECT_TRUE(schedule.take_request(60s, 1ms));
}

TEST(FailureTimeout, CountsTheNodesThatWereAddedToALocalRun) {
  AgentConfig config;
  config.nodes.resize(8);
  config.is_local = config.is_failure_timeout_adaptive = true;
  config.core_percent = 25;
  config.failure_timeout = 10s;
  FailureTimeout timeout(config);
  for (int count = 0; count < 100; ++count) timeout.handle_tick();
  EXPECT_EQ(timeout.get_duration(), 1s);
  timeout.set_node_count(350);
  for (int count = 0; count < 100; ++count) timeout.handle_tick();
  EXPECT_EQ(timeout.get_duration(), 10s);
}

TEST(CheckpointSchedule, ShortensTheIntervalWhileFailuresAreFrequent) {
  CheckpointSchedule schedule(0s, 20s);
  EXPECT_FALSE(schedule.take_request(1900ms, 20ms));
  EXPECT_TRUE(schedule.take_request(2100ms, 20ms));
}

TEST(CheckpointSchedule, ExpectsMoreFailuresOfMoreNodes) {
  // 864 nodes fail every 100 s, and a checkpoint costs 0.5 s.
  CheckpointSchedule schedule(0s, std::nullopt, 864);
  EXPECT_FALSE(schedule.take_request(9900ms, 100ms));
  EXPECT_TRUE(schedule.take_request(10100ms, 100ms));
}

TEST(CheckpointSchedule, LeavesTheSetUpOfManyNodesAlone) {
  CheckpointSchedule schedule(0s, std::nullopt, 800);
  EXPECT_FALSE(schedule.take_request(5800ms, 2ms));
  EXPECT_TRUE(schedule.take_request(5900ms, 2ms));
}

TEST(CheckpointSchedule, FollowsAStepInTheCost) {
  CheckpointSchedule schedule(0s);
  Duration time = 3s;
  ASSERT_TRUE(schedule.take_request(time, 10ms));
  for (const auto& [cpu_time, expected_interval] :
       {std::pair{10ms, 2500ms}, {40ms, 6400ms}, {100ms, 10000ms}, {10ms, 2500ms}}) {
    schedule.handle_snapshot_end(time);
    schedule.handle_commit_request(time + 500ms);
    schedule.handle_acknowledgement();
    time += expected_interval;
    EXPECT_FALSE(schedule.take_request(time - 1ms, cpu_time));
    EXPECT_TRUE(schedule.take_request(time, cpu_time));
  }
}

TEST(CheckpointSchedule, CompletesCheckpointsBetweenFailuresWhateverTheirCost) {
  CheckpointSchedule schedule(0s, 3s);
  EXPECT_FALSE(schedule.take_request(900ms, 500ms));
  EXPECT_TRUE(schedule.take_request(1s, 500ms));
}

TEST(CheckpointSchedule, TakesSixCheapCheckpointsBetweenFrequentFailures) {
  CheckpointSchedule schedule(0s, 3s);
  EXPECT_FALSE(schedule.take_request(450ms, 25ms));
  EXPECT_TRUE(schedule.take_request(500ms, 25ms));
}

TEST(CheckpointSchedule, CountsTheProgramsOwnCheckpointFromItsStart) {
  CheckpointSchedule schedule(0s);
  schedule.handle_snapshot_start(900ms);
  EXPECT_FALSE(schedule.take_request(1s, 1ms));
  schedule.handle_snapshot_end(1100ms);
  schedule.handle_commit_request(1200ms);
  schedule.handle_acknowledgement();
  EXPECT_FALSE(schedule.take_request(1800ms, 1ms));
  EXPECT_TRUE(schedule.take_request(1900ms, 1ms));
}

/// Runs a program of 1,000 tasks per second, with checkpoints that take 4 s and stall it for `lost_time`. The first
/// takes 4 times as long. Returns the times of the requests.
std::vector<Duration> list_request_times(Duration cpu_time, Duration lost_time, std::size_t request_count) {
  constexpr Duration report_interval = 250ms;
  CheckpointSchedule schedule(0s, std::nullopt, 4, false);
  std::vector<Duration> request_times;
  std::uint64_t task_position = 0;
  for (Duration time = 0s; request_times.size() < request_count; time += report_interval) {
    const Duration age = request_times.empty() ? Duration(1h) : time - request_times.back();
    const int factor = request_times.size() == 1 ? 4 : 1;
    if (age > factor * lost_time) task_position += report_interval / 1ms;
    schedule.add_progress(time, task_position);
    if (age == factor * 4s) {
      schedule.handle_commit_request(time);
      schedule.handle_acknowledgement();
    }
    if (!schedule.take_request(time, cpu_time)) continue;
    request_times.push_back(time);
    schedule.handle_snapshot_end(time);
  }
  return request_times;
}

TEST(CheckpointSchedule, ProtectsLargeStateBeforeItsCostIsMeasured) {
  EXPECT_THAT(list_request_times(3s, 1s, 2), testing::ElementsAre(15s, 39s));
}

TEST(CheckpointSchedule, FollowsTheMeasuredLossWithinTheBoundsOfTheCpuTime) {
  for (const auto& [lost_time, min_interval, max_interval] :
       {std::tuple{0ms, 14s, 14s}, {1500ms, 30s, 33s}, {4000ms, 70s, 70s}}) {
    const std::vector<Duration> times = list_request_times(700ms, lost_time, 30);
    EXPECT_THAT(times[29] - times[28], testing::AllOf(testing::Ge(min_interval), testing::Le(max_interval)))
        << lost_time.count() << " ms";
  }
}

TEST(CheckpointCostMeter, IgnoresOneOutlierAndScalesWithTheShareOfACore) {
  CheckpointCostMeter meter(50);
  EXPECT_GT(meter.get_cost(128 << 20), 500ms);
  meter.add_checkpoint(10ms);
  meter.add_checkpoint(3s);
  EXPECT_EQ(meter.get_cost(128 << 20), 24ms);
  meter.add_checkpoint(43ms);
  EXPECT_EQ(meter.get_cost(128 << 20), 90ms);
}

}  // namespace
}  // namespace reprise::cluster
