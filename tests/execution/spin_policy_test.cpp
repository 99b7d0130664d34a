#include "execution/spin_policy.hpp"

#include <gtest/gtest.h>

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;

/// Records `count` waits, each after `activity`, and returns the end of the last.
Duration record_waits(WaitHistory& history, Duration time, int count, Duration activity, Duration wait) {
  for (; count > 0; --count, time += activity + wait) history.record_wait(time + activity, time + activity + wait);
  return time;
}

TEST(WaitHistory, ReportsASeriesOfLongWaitsUntilTheThreadIsActiveAgain) {
  WaitHistory history;
  Duration time = record_waits(history, 1s, 3, 100us, 10ms);
  EXPECT_FALSE(history.is_mostly_idle(time));
  time = record_waits(history, time, 2, 10us, 50us);
  time = record_waits(history, time, 1, 100us, 10ms);
  EXPECT_TRUE(history.is_mostly_idle(time + 500us));
  EXPECT_FALSE(history.is_mostly_idle(time + 2ms));
  EXPECT_FALSE(history.is_mostly_idle(record_waits(history, time, 1, 2ms, 10ms)));
}

TEST(WaitHistory, CountsAnExtendedWaitOnce) {
  WaitHistory history;
  for (int count = 1; count <= 10; ++count) history.record_wait(1s, 1s + count * 5ms);
  EXPECT_FALSE(history.is_mostly_idle(1050ms));
  EXPECT_TRUE(history.is_mostly_idle(record_waits(history, 1050ms, 3, 100us, 10ms)));
}

TEST(WaitHistory, IgnoresShortWaitsAndThoseBetweenLongTasks) {
  WaitHistory history;
  const Duration time = record_waits(history, 1s, 100, 1us, 1ms);
  EXPECT_FALSE(history.is_mostly_idle(time));
  EXPECT_FALSE(history.is_mostly_idle(record_waits(history, time, 100, 2ms, 10ms)));
}

}  // namespace
}  // namespace reprise::testing
