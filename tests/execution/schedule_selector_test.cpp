// The choice between compiled schedules and the dynamic scheduler, with a simulated clock.
#include "execution/schedule_selector.hpp"

#include <gtest/gtest.h>

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;

class ScheduleSelection : public ::testing::Test {
 protected:
  /// Issues launches of `task_count` tasks for 20 s. Returns the percentage of that time in compiled schedules.
  std::int64_t measure_compiled_percent(Duration dynamic_duration, Duration compiled_duration,
                                        std::uint64_t task_count = 16) {
    Duration compiled_time{};
    for (const Duration end_time = now_ + 20s; now_ < end_time; retired_count_ += task_count) {
      const bool is_compiled = selector_.should_compile(now_, retired_count_, task_count, 1);
      const bool has_stall = is_compiled && ++compiled_count_ % 400 == 0;
      Duration duration = is_compiled ? compiled_duration + (has_stall ? stall_duration : 0ms) : dynamic_duration;
      trial_launch_count_ = is_compiled ? trial_launch_count_ + 1 : 0;
      if (is_compiled && trial_launch_count_ <= 16) duration += warm_up_duration;
      if (trial_launch_count_ == 1) {
        ++trial_count;
        duration += change_duration;
      }
      now_ += duration;
      if (is_compiled) compiled_time += duration;
    }
    return 100 * compiled_time / 20s;
  }

  Duration stall_duration{};    ///< Of every 400th compiled launch.
  Duration warm_up_duration{};  ///< Of each of the first 16 compiled launches after a change.
  Duration change_duration{};   ///< For which the operations in flight delay a trial.
  int trial_count = 0;

 private:
  std::uint64_t compiled_count_ = 0;
  std::uint64_t trial_launch_count_ = 0;
  ScheduleSelector selector_{16};
  Duration now_ = 1h;
  std::uint64_t retired_count_ = 0;
};

TEST_F(ScheduleSelection, FollowsTheFasterScheduler) {
  EXPECT_GE(measure_compiled_percent(60us, 30us), 99);
  EXPECT_LE(measure_compiled_percent(60us, 120us), 1);
  EXPECT_GE(measure_compiled_percent(60us, 30us), 59);
  EXPECT_GE(measure_compiled_percent(60us, 30us), 99);
}

TEST_F(ScheduleSelection, NoticesThatTheDynamicSchedulerHasBecomeFaster) {
  EXPECT_GE(measure_compiled_percent(150us, 60us), 99);
  EXPECT_LE(measure_compiled_percent(30us, 60us), 42);
  EXPECT_LE(measure_compiled_percent(30us, 60us), 1);
}

// Most intervals are faster, but not their sum.
TEST_F(ScheduleSelection, CountsTheStallsOfCompiledSchedules) {
  stall_duration = 30ms;
  EXPECT_LE(measure_compiled_percent(60us, 30us), 5);
}

TEST_F(ScheduleSelection, NeverCompilesLongTasks) {
  EXPECT_EQ(measure_compiled_percent(2ms, 1ms, 32), 0);
  EXPECT_EQ(measure_compiled_percent(20ms, 10ms), 0);
}

TEST_F(ScheduleSelection, MeasuresLongerLaunchesWithOneTaskForEachWorker) {
  EXPECT_GE(measure_compiled_percent(2ms, 1ms), 95);
  EXPECT_LE(measure_compiled_percent(1ms, 3ms), 5);
}

TEST_F(ScheduleSelection, ATrialOfLongLaunchesSurvivesASlowFirstInterval) {
  warm_up_duration = 1500us;
  EXPECT_GE(measure_compiled_percent(2ms, 1ms), 95);
}

// The pauses are 0.8, 1.6, 3.2, 6.4 and 8 s.
TEST_F(ScheduleSelection, DoublesThePauseAfterEachLongTrialThatFails) {
  change_duration = 100ms;
  measure_compiled_percent(150us, 190us, 32);
  EXPECT_EQ(trial_count, 5);
}

TEST_F(ScheduleSelection, NeverCompilesSingleLaunches) { EXPECT_EQ(measure_compiled_percent(50us, 20us, 1), 0); }

}  // namespace
}  // namespace reprise::testing
