#include "balancing/contention_detector.hpp"

#include <gmock/gmock.h>

#include <vector>

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ContentionDetection : public ::testing::Test, Clock {
 protected:
  /// How the thread and its core spend each 5 ms.
  struct Usage {
    Duration run_time{};
    Duration run_delay{};
    Duration idle_time{};
  };
  static constexpr Usage own_core{5ms, 0ms, 0ms};
  static constexpr Usage shared_core{1ms, 4ms, 0ms};

  /// Returns the reported changes.
  std::vector<Contention> run_for(Duration duration, Usage usage) {
    std::vector<Contention> reports;
    for (const Duration end = now_ + duration; now_ < end;) {
      times_ = {times_.run_time + usage.run_time, times_.run_delay + usage.run_delay, times_.slice_count + 1};
      idle_time_ += usage.idle_time;
      if (const auto report = detector_.detect_change(now_ += 5ms)) reports.push_back(*report);
    }
    return reports;
  }

 private:
  Duration get_time() override { return now_; }
  void sleep_for(Duration /*duration*/) override {}
  ThreadTimes get_thread_times() override { return times_; }
  Duration get_idle_core_time() override { return idle_time_; }

  Duration now_{};
  ThreadTimes times_;
  Duration idle_time_{};
  ContentionDetector detector_{*this};
};

TEST_F(ContentionDetection, ReportsTheStartAndTheEndWithinATenthOfASecond) {
  EXPECT_THAT(run_for(1s, own_core), IsEmpty());
  EXPECT_THAT(run_for(100ms, shared_core), ElementsAre(Contention{4ms, 400}));
  EXPECT_THAT(run_for(1s, shared_core), IsEmpty());
  EXPECT_THAT(run_for(100ms, own_core), ElementsAre(Contention{}));
}

TEST_F(ContentionDetection, IgnoresShortBursts) {
  for (int burst = 0; burst < 10; ++burst) {
    EXPECT_THAT(run_for(40ms, shared_core), IsEmpty());
    EXPECT_THAT(run_for(105ms, own_core), IsEmpty());
  }
}

TEST_F(ContentionDetection, IgnoresStallsShorterThanATimeSlice) { EXPECT_THAT(run_for(1s, {3ms, 2ms, 0ms}), IsEmpty()); }

TEST_F(ContentionDetection, IgnoresDelaysWhileAnotherAllowedCoreIsIdle) {
  EXPECT_THAT(run_for(1s, {1ms, 4ms, 5ms}), IsEmpty());
}

TEST_F(ContentionDetection, ReportsTheEndToASleepingThreadOnlyOnceItsCoreIsIdle) {
  EXPECT_THAT(run_for(1s, shared_core), ElementsAre(Contention{4ms, 400}));
  EXPECT_THAT(run_for(1s, {}), IsEmpty());
  EXPECT_THAT(run_for(100ms, {.idle_time = 5ms}), ElementsAre(Contention{}));
}

}  // namespace
}  // namespace reprise::testing
