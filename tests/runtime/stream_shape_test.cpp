// Streams whose shape must not cost their replay.
#include <gtest/gtest.h>

#include "runtime/ring.hpp"

namespace reprise::testing {
namespace {

/// The replayed share of the second half of `step_count` calls of `issue_step(node, ring, step)`.
double measure_replayed_fraction(const ClusterConfig& config, std::size_t tile_count, std::size_t step_count,
                                 void (*issue_step)(Node&, const Ring&, std::size_t)) {
  double fraction = 0;
  check_against_sequential(config, [&](Node& node) {
    const Ring ring(node, tile_count, 1);
    Statistics before;
    for (std::size_t step = 0; step < step_count; ++step) {
      if (step == step_count / 2) before = node.runtime.collect_statistics();
      issue_step(node, ring, step);
    }
    const Statistics after = node.runtime.collect_statistics();
    if (node.index != 0) return;
    fraction = static_cast<double>(after.tasks_replayed - before.tasks_replayed) /
               static_cast<double>(after.tasks_issued - before.tasks_issued);
  });
  return fraction;
}

ClusterConfig create_small_cache_config() {
  ClusterConfig config = create_static_config(1);
  config.options.trace_cache_bytes = 128 << 10;  // About 2,500 launches of the ring.
  return config;
}

TEST(StreamShape, ReplayedShareFallsInProportionBeyondTheCache) {
  for (const std::size_t period : {2000, 5000, 10'000}) {
    const double fraction = measure_replayed_fraction(
        create_small_cache_config(), period / 2, 6, [](Node&, const Ring& ring, std::size_t) { ring.issue_steps(1); });
    EXPECT_GT(fraction * static_cast<double>(period), 1800) << "period " << period;
  }
}

TEST(StreamShape, NewLoopReplacesAnOldOneInAFullCache) {
  const auto issue_step = [](Node&, const Ring& ring, std::size_t step) {
    if (step < 3) return ring.issue_launches(0, 4000);
    ring.issue_launches(4000, 5500);
  };
  EXPECT_GT(measure_replayed_fraction(create_small_cache_config(), 4000, 14, issue_step), 0.97);
}

TEST(StreamShape, ShortLoopsOfVaryingLengthAreReplayed) {
  const auto issue_step = [](Node&, const Ring& ring, std::size_t step) {
    for (std::size_t loop = 0; loop < 3; ++loop) {
      for (Word count = 2 + mix_words(step, loop << 20) % 20; count > 0; --count)
        ring.issue_launches(4 * loop, 5 * loop + 1);
    }
  };
  EXPECT_GT(measure_replayed_fraction(create_static_config(1), 8, 1000, issue_step), 0.97);
}

TEST(StreamShape, NestedLoopsOfVaryingLengthAreReplayed) {
  const auto issue_step = [](Node&, const Ring& ring, std::size_t step) {
    ring.issue_launch(0);
    for (Word outer = 1 + mix_words(step, 0) % 5; outer > 0; --outer) {
      ring.issue_launch(1);
      for (Word inner = 1 + mix_words(step, outer << 20) % 10; inner > 0; --inner) ring.issue_launches(7, 9);
    }
  };
  EXPECT_GT(measure_replayed_fraction(create_static_config(2), 8, 1000, issue_step), 0.97);
}

TEST(StreamShape, FragmentIsReplayedInManyStatesOfItsCopies) {
  const auto issue_step = [](Node& node, const Ring& ring, std::size_t step) {
    for (std::size_t tile = 0; tile < 5; ++tile) {
      if ((step >> tile & 1) != 0) node.runtime.launch<update_tile>(ring.fields[0][ring.tiles[tile]], node.create_id());
      node.runtime.mark_time();
    }
    const Subset inputs = node.runtime.create_range(0, 5);
    node.runtime.launch<copy_tile>(ring.fields[0][inputs], ring.fields[1][ring.tiles[9]], node.create_id());
    node.runtime.destroy(inputs);
    node.runtime.mark_time();
  };
  EXPECT_EQ(measure_replayed_fraction(create_static_config(2), 10, 256, issue_step), 1);
}

TEST(StreamShape, RecyclingOfKeysLeavesOtherFragmentsReplayed) {
  const auto issue_step = [](Node& node, const Ring& ring, std::size_t step) {
    ring.issue_steps(1);
    node.runtime.mark_time();
    for (std::size_t index = 0; index < 300'000 && step == 6; ++index)
      node.runtime.destroy(node.runtime.create_range(index, index + 2));
  };
  EXPECT_EQ(measure_replayed_fraction(create_static_config(1), 100, 10, issue_step), 1);
}

TEST(StreamShape, NewRemoteCopyLeavesTheRecordingsOfOtherFieldsReplayed) {
  const auto issue_step = [](Node& node, const Ring& ring, std::size_t step) {
    ring.issue_steps(1);
    node.runtime.mark_time();
    const Partition tiles = node.runtime.create_partition(1 + step, 1);
    const auto temporary = node.runtime.create_field<Word>("temporary", tiles);
    node.runtime.launch<copy_tile>(temporary[tiles[0]], ring.fields[0][ring.tiles[199]], node.create_id());
    node.runtime.destroy(temporary);
    node.runtime.mark_time();
  };
  EXPECT_DOUBLE_EQ(measure_replayed_fraction(create_static_config(3), 200, 20, issue_step), 400.0 / 401);
}

TEST(StreamShape, RecordingThatIsScannedAgainCountsAsAnalyzed) {
  const auto issue_step = [](Node& node, const Ring& ring, std::size_t step) {
    node.runtime.launch<update_tile>(ring.fields[0][ring.tiles[0]], node.create_id());
    node.runtime.mark_time();
    if (step == 6)
      node.runtime.launch<copy_tile>(ring.fields[0][ring.tiles[0]], ring.fields[1][ring.tiles[1]], node.create_id());
    node.runtime.mark_time();
  };
  EXPECT_DOUBLE_EQ(measure_replayed_fraction(create_static_config(2), 2, 10, issue_step), 4.0 / 6);
}

}  // namespace
}  // namespace reprise::testing
