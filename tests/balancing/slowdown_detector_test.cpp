#include "balancing/slowdown_detector.hpp"

#include <gtest/gtest.h>

#include <functional>

namespace reprise {
namespace {

using namespace std::chrono_literals;

/// 8 nodes with one worker and 8 tiles each, whose tasks have taken 4 ms for some periods.
class SlowedCluster {
 public:
  SlowedCluster() {
    for (std::uint32_t node = 0; node < node_count; ++node) detectors_.emplace_back(node);
    run_periods(5, [](std::uint32_t, std::uint32_t) { return 4ms; });
  }

  /// Returns the first node that is to lose its tiles. `get_duration` takes a node and the index of one of its tiles.
  std::optional<std::uint32_t> run_periods(int period_count,
                                           const std::function<Duration(std::uint32_t, std::uint32_t)>& get_duration) {
    for (int period = 0; period < period_count; ++period) {
      for (std::uint32_t node = 0; node < node_count; ++node) {
        for (Duration time{}; time < SlowdownDetector::period;) {
          const std::uint32_t index = task_counts_[node]++ % 8;
          time += get_duration(node, index);
          detectors_[node].add_sample(get_tile_id(8 * node + index, 8UL * node_count), 1, get_duration(node, index));
        }
        if (const auto notice = detectors_[node].end_period(tile_map_)) tally_.add_notice(*notice);
      }
      if (const auto notice = tally_.take_slow_node()) return notice->node;
    }
    return std::nullopt;
  }

 private:
  static constexpr std::uint32_t node_count = 8;

  std::vector<SlowdownDetector> detectors_;
  std::vector<std::uint32_t> task_counts_ = std::vector<std::uint32_t>(node_count);
  SlowdownTally tally_{node_count};
  TileMap tile_map_{node_count};
};

TEST(SlowdownDetector, FindsANodeThatIsAHundredTimesSlowerWithinTwoSteps) {
  const auto get_duration = [](std::uint32_t node, std::uint32_t) { return node == 5 ? 400ms : 4ms; };
  EXPECT_EQ(SlowedCluster().run_periods(6, get_duration), 5);
}

TEST(SlowdownDetector, IgnoresLongerTasksOnAllNodes) {
  const auto get_duration = [](std::uint32_t node, std::uint32_t) { return node == 5 ? 400ms : 40ms; };
  EXPECT_EQ(SlowedCluster().run_periods(200, get_duration), std::nullopt);
}

TEST(SlowdownDetector, IgnoresLongerTasksOfHalfOfTheTiles) {
  const auto get_duration = [](std::uint32_t node, std::uint32_t index) {
    return node == 5 && index < 4 ? 400ms : 4ms;
  };
  EXPECT_EQ(SlowedCluster().run_periods(200, get_duration), std::nullopt);
}

TEST(SlowdownDetector, IgnoresOneLongTaskOfEachTile) {
  SlowedCluster cluster;
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(cluster.run_periods(8, [](std::uint32_t node, std::uint32_t) { return node == 5 ? 1000ms : 4ms; }),
              std::nullopt);
    EXPECT_EQ(cluster.run_periods(2, [](std::uint32_t, std::uint32_t) { return 4ms; }), std::nullopt);
  }
}

}  // namespace
}  // namespace reprise
