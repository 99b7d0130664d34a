// The measurement of the program's waits.
#include <gtest/gtest.h>

#include "diagnostics/collector.hpp"

namespace reprise::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration tick_duration = 4ms;

struct ManualClock final : Clock {
  Duration get_time() override {
    ++precise_read_count;
    return time;
  }
  Duration get_coarse_time() override { return time - time % tick_duration; }
  void sleep_for(Duration duration) override { time += duration; }

  Duration time{};
  int precise_read_count = 0;
};

TEST(WaitTime, OfManyShortWaitsIsAccurateWithFewPreciseClockReads) {
  constexpr int wait_count = 1'000'000;
  constexpr Duration wait_duration = 2003ns;
  ManualClock clock;
  detail::IssueState state;
  const Registry registry(state);
  const NodeLayout layout{0, 1};
  DiagnosticsCollector collector(registry, layout, clock, {});
  const auto wait_for = [&](Duration duration) {
    clock.sleep_for(1000ns);
    const DiagnosticsCollector::WaitScope scope(collector, CallSite::get_current());
    clock.sleep_for(duration);
  };
  const auto get_site = [&collector] {
    StreamDocument document;
    collector.get_recorder().fill_document(document);
    return document.sites.back();
  };

  for (int index = 0; index < wait_count; ++index) wait_for(wait_duration);
  EXPECT_LT(clock.precise_read_count, wait_count / 10);
  EXPECT_NEAR(Duration(get_site().wait_time) / (1.0 * wait_count * wait_duration), 1, 0.05);
  EXPECT_EQ(Duration(get_site().max_wait_time), wait_duration);

  wait_for(1s);
  EXPECT_LE(std::chrono::abs(Duration(get_site().max_wait_time) - 1s), tick_duration);
}

}  // namespace
}  // namespace reprise::testing
