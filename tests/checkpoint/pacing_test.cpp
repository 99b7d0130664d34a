// The copies of a checkpoint use the idle time of the machines.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "checkpoint/simulated_run.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::Gt;
using ::testing::Lt;

constexpr NodeId busy_node = 1;

struct Timeline {
  Duration first_write_duration;  ///< Until `busy_node` has written more than its own copy.
  Duration commit_duration;
};

/// Saves a checkpoint while `busy_node` has no idle time from `busy_begin` to `busy_end`, relative to its start.
Timeline measure_checkpoint(Duration busy_begin, Duration busy_end) {
  constexpr std::size_t tile_bytes = 1'000'000;
  SimulatedRun run(
      {.node_count = 3, .workload = {.tile_count = 3, .changing_tile_bytes = tile_bytes, .output_bytes = 0}});
  simulation::Scheduler& scheduler = run.simulation.get_scheduler();
  const Duration start_time = scheduler.get_time() + 1min;
  for (NodeId id = 0; id < 3; ++id) {
    run.get_machine(id).compute_idle_time = [=](Duration time) {
      return id == busy_node ? time - std::clamp(time - start_time, busy_begin, busy_end) : time;
    };
  }
  run.start_epoch({0, 1, 2});
  run.simulation.run_for(start_time - scheduler.get_time());
  Timeline timeline{};
  run.disk_hook = [&](NodeId) {
    if (run.get_counters(busy_node).written_bytes < tile_bytes * 3 / 2)
      timeline.first_write_duration = scheduler.get_time() - start_time;
    if (!run.record) timeline.commit_duration = scheduler.get_time() - start_time;
  };
  EXPECT_TRUE(run.run_to_step(1));
  return timeline;
}

TEST(PacingTest, ABusyHolderReceivesCopiesOnceItIsIdle) {
  const Duration idle_duration = measure_checkpoint(0s, 0s).commit_duration;
  const Timeline timeline = measure_checkpoint(-1s, 600ms);
  EXPECT_LT(idle_duration, 400ms);
  EXPECT_GT(timeline.first_write_duration, 600ms);
  EXPECT_LT(timeline.commit_duration, 600ms + idle_duration);
}

TEST(PacingTest, AMachineThatStaysBusyDelaysACheckpointByAtMostOneSecond) {
  EXPECT_THAT(measure_checkpoint(-1s, 1h).commit_duration, AllOf(Gt(1s), Lt(1400ms)));
}

TEST(PacingTest, AMachineThatIsNeverIdleDelaysNothing) {
  EXPECT_LT(measure_checkpoint(-1h, 1h).commit_duration, 400ms);
}

}  // namespace
}  // namespace reprise::testing
