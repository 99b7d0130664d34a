#include <gtest/gtest.h>

#include <algorithm>
#include <ctime>
#include <nlohmann/json.hpp>
#include <set>

#include "common/digest_task.hpp"
#include "common/stencil_kernel.hpp"
#include "dunmere/grid.hpp"
#include "step_timer.hpp"

namespace bench {
namespace {

TEST(StepHistogram, ReportsPercentilesAfterTheWarmup) {
  examples::StepHistogram histogram(2);
  for (const double seconds : {50.0, 60.0}) histogram.add_step(seconds);
  EXPECT_DOUBLE_EQ(histogram.get_percentile_ms(1), 60'000) << "a run that ends in its warm-up reports the warm-up";
  for (int step = 1; step <= 2000; ++step) histogram.add_step(1e-3 * step);

  const auto summary = nlohmann::json::parse(histogram.format_json(0xabc, R"("extra":1)"));
  EXPECT_EQ(summary["checksum"], "0000000000000abc");
  EXPECT_NEAR(summary["steps_per_second"], 1 / 1.0005, 1e-5);
  EXPECT_NEAR(summary["step_ms"]["p50"], 1000, 2.6);
  EXPECT_NEAR(summary["step_ms"]["p99"], 1980, 5);
  EXPECT_EQ(summary["step_ms"]["max"], 2000);
  EXPECT_EQ(summary["extra"], 1);
}

TEST(StepHistogram, FormatsValidJsonWithoutSteps) {
  EXPECT_EQ(nlohmann::json::parse(examples::StepHistogram(4).format_json(1))["steps_per_second"], 0);
}

TEST(StepTimer, ObservesEveryStepOnceAcrossBatches) {
  constexpr std::uint64_t step_count = 2 * examples::StepTimer::batch_step_count + 7;
  reprise::Runtime runtime;
  std::uint64_t observed_count = 0;
  examples::StepTimer timer(runtime, 5,
                            [&](std::uint64_t step, double /*seconds*/) { EXPECT_EQ(step, observed_count++); });
  for (std::uint64_t step = 0; step < step_count; ++step) timer.mark_step(step);
  timer.finish();
  EXPECT_EQ(observed_count, step_count);
  EXPECT_EQ(nlohmann::json::parse(timer.format_json(0))["measured_steps"], step_count - 5);
}

TEST(Grid, HalosAreSymmetricAndHexagonal) {
  for (const std::uint32_t tile_count : {1, 2, 7, 23, 800}) {
    const dunmere::Grid grid(tile_count, 1024);
    std::set<std::pair<std::uint32_t, std::uint32_t>> edges;
    std::uint32_t interior_count = 0;
    for (std::uint32_t tile = 0; tile < tile_count; ++tile) {
      for (const dunmere::Segment& segment : grid.get_halo(tile)) {
        EXPECT_TRUE(segment.tile != tile && edges.emplace(tile, segment.tile).second);
        EXPECT_EQ(segment.count, 32);
        EXPECT_LT(segment.first + (segment.count - 1) * segment.stride, 1024);
      }
      interior_count += grid.get_halo(tile).size() == 6 ? 1 : 0;
    }
    for (const auto& [tile, neighbor] : edges) EXPECT_TRUE(edges.contains({neighbor, tile}));
    EXPECT_GE(interior_count, tile_count - 4 * std::sqrt(tile_count));
  }
}

TEST(Grid, ConsecutiveBlocksAreCompact) {
  const dunmere::Grid grid(800, 1024);
  for (const std::uint32_t block_size : {13, 50, 100}) {
    double cut_count = 0;
    for (std::uint32_t tile = 0; tile < 800; ++tile) {
      cut_count += std::ranges::count_if(grid.get_halo(tile), [&](const dunmere::Segment& segment) {
        return segment.tile / block_size != tile / block_size;
      });
    }
    // A square block of n tiles has about 8 sqrt(n) edges to other blocks.
    EXPECT_LT(cut_count * block_size / 800, 9 * std::sqrt(block_size));
  }
}

TEST(Grid, StripesCoverEveryCellOnceInOrder) {
  const dunmere::Grid grid(7, 5);
  std::size_t next_index = 0;
  for (std::uint32_t stripe = 0; stripe < 16; ++stripe) {
    for (const std::size_t index : grid.get_indices(grid.get_stripe(stripe, 16))) EXPECT_EQ(index, next_index++);
  }
  EXPECT_EQ(next_index, 35);
}

TEST(Tasks, DigestDependsOnEveryInputAndItsOrder) {
  const auto compute_output = [](const std::vector<double>& input, TaskKey key = {}) {
    std::vector<double> output(4);
    DigestTask({}, key).add_input(input).write_output(output);
    return output;
  };
  const std::vector<double> input{1, 2, 3};
  const std::set outputs{compute_output(input),     compute_output({2, 1, 3}),        compute_output({1, 2, 4}),
                         compute_output({0, 2, 3}), compute_output(input, {1, 0, 0}), compute_output(input, {0, 0, 1})};
  EXPECT_EQ(outputs.size(), 6);
}

TEST(Tasks, StencilDependsOnTheOrderOfItsInputs) {
  using Tile = std::array<std::uint64_t, stencil_tile_size>;
  std::array<Tile, 3> inputs{};
  for (std::size_t index = 0; index < inputs.size(); ++index) inputs[index].fill(mix_bits(1, index));
  std::ranges::sort(inputs);
  std::set<Tile> outputs;
  do {
    Tile output{};
    compute_stencil(inputs[0].data(), inputs[1].data(), inputs[2].data(), output.data(), {});
    outputs.insert(output);
  } while (std::next_permutation(inputs.begin(), inputs.end()));
  EXPECT_EQ(outputs.size(), 6);
}

TEST(Tasks, DurationsAreSeededAndHotTilesTakeTheMaximum) {
  configure_task_model({.tile_count = 1000, .task_us = {50, 200}, .hot_tile_percent = 10});
  int hot_count = 0;
  double total_us = 0;
  for (std::uint32_t tile = 0; tile < 1000; ++tile) {
    const double duration_us = get_task_us(3, tile);
    EXPECT_TRUE(is_hot_tile(tile) ? duration_us == 200 : duration_us >= 50 && duration_us < 200);
    hot_count += is_hot_tile(tile) ? 1 : 0;
    total_us += duration_us;
  }
  EXPECT_EQ(hot_count, 100);
  EXPECT_NEAR(total_us, 100 * 200 + 900 * 125, 5000);
}

TEST(Tasks, SpinningConsumesCpuTime) {
  configure_task_model({.task_us = {500, 500}});
  const std::clock_t start = std::clock();
  for (int task = 0; task < 100; ++task) perform_work({}, 0);
  EXPECT_GE(static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC, 0.9 * 100 * 500e-6);
}

}  // namespace
}  // namespace bench
