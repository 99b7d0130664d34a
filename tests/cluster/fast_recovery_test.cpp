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
  EXPECT_EQ(get_settled_duration(timeout), 1500ms);
  timeout.add_gap(30s);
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
  EXPECT_FALSE(schedule.take_request(5700ms, 2ms));
  EXPECT_TRUE(schedule.take_request(5800ms, 2ms));
}

TEST(CheckpointSchedule, FollowsAStepInTheCost) {
  CheckpointSchedule schedule(0s);
  Duration time = 2s;
  ASSERT_TRUE(schedule.take_request(time, 10ms));
  for (const auto& [cpu_time, expected_interval] :
       {std::pair{10ms, 1800ms}, {40ms, 6400ms}, {100ms, 10000ms}, {10ms, 1800ms}}) {
    schedule.handle_snapshot_end(time);
    schedule.handle_commit_request(time + 500ms);
    schedule.handle_acknowledgement();
    time += expected_interval;
    EXPECT_FALSE(schedule.take_request(time - 1ms, cpu_time));
    EXPECT_TRUE(schedule.take_request(time, cpu_time));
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
