// Tasks and folds run in the floating-point environment that the program had at their launch.
#include "data/float_environment.hpp"

#include <cfenv>
#include <cmath>

#include "runtime/memory_checkpoints.hpp"
#include "runtime/modes.hpp"

namespace reprise::testing {
namespace {

constexpr std::size_t tile_count = 12;

class FloatingPointEnvironment : public ModeTest {};
INSTANTIATE_FOR_ALL_MODES(FloatingPointEnvironment);

/// The default environment comes first.
std::vector<FloatEnvironment> list_environments() {
  const FloatEnvironmentScope scope;
  std::vector<FloatEnvironment> environments;
  for (const int rounding_mode : {FE_TONEAREST, FE_UPWARD, FE_DOWNWARD}) {
    std::fesetround(rounding_mode);
    environments.push_back(get_float_environment());
  }
#ifdef __x86_64__
  // Flush-to-zero, denormals-are-zero, the SSE trap for a division by zero, and x87 double precision.
  for (const std::uint32_t bit : {1U << 15, 1U << 6, 1U << 9, 1U << 24})
    environments.push_back(FloatEnvironment{static_cast<std::uint32_t>(environments[0]) ^ bit});
#endif
  return environments;
}

void count_wrong_environment(ReadWrite<std::uint64_t> error_count, FloatEnvironment expected) {
  error_count[0] += get_float_environment() != expected ? 1 : 0;
  std::fesetround(FE_TOWARDZERO);
}

/// Changes the environment between the launches of replayed fragments, differently in each step.
void run_changing_environments(Node& node) {
  const std::vector<FloatEnvironment> environments = list_environments();
  const Partition tiles = node.runtime.create_partition(tile_count, tile_count);
  const auto error_counts = node.runtime.create_field<std::uint64_t>("error_counts", tiles);
  for (std::size_t step = 0; step < 200; ++step) {
    for (std::size_t tile = 0; tile < tile_count; ++tile) {
      const FloatEnvironment environment = environments[(step + tile / 2) % environments.size()];
      const FloatEnvironmentScope scope(environment);
      node.runtime.launch<count_wrong_environment>(error_counts[tiles[tile]], environment);
      ASSERT_EQ(get_float_environment(), environment);
    }
    node.runtime.launch_index<count_wrong_environment>(tile_count, error_counts[tiles], environments[0]);
    if (step == 100) node.runtime.wait(node.runtime.request_checkpoint());
  }
  for (std::size_t tile = 0; tile < tile_count; ++tile) EXPECT_EQ(node.runtime.read(error_counts[tiles[tile]])[0], 0U);
  EXPECT_EQ(std::fegetround(), FE_TONEAREST);
}

TEST_P(FloatingPointEnvironment, OfTheLaunchAppliesToItsTaskAndATaskCannotChangeIt) {
  const ClusterResult result = run_program(run_changing_environments);
  const RuntimeOptions& options = GetParam().config.options;
  EXPECT_EQ(result.count_replayed() > 0, options.is_tracing && !options.is_sequential);
}

TEST_P(FloatingPointEnvironment, OfTheLaunchAppliesAfterAResume) {
  MemoryCheckpointStore store;
  store.run(create_config(2), run_changing_environments);
  const ClusterResult result =
      MemoryCheckpointStore(&store.get_checkpoint(0)).run(GetParam().config, run_changing_environments);
  EXPECT_EQ(result.count_analyzed() + result.count_replayed(), tile_count * 2 * 99);
}

TEST_P(FloatingPointEnvironment, OfASkippedIterationIsRestoredWithTheLoopState) {
  const Program program = [](Node& node) {
    const FloatEnvironmentScope scope;
    for (int step = 0; step < 10; ++step) {
      node.runtime.register_loop_state(step);
      node.observe(step);
      if (step == 2) std::fesetround(FE_UPWARD);
      if (step == 7) node.runtime.wait(node.runtime.request_checkpoint());
    }
    EXPECT_EQ(std::fegetround(), FE_UPWARD);
  };
  MemoryCheckpointStore store;
  store.run(create_config(2), program);
  const ClusterResult result = MemoryCheckpointStore(&store.get_checkpoint(0)).run(GetParam().config, program);
  EXPECT_EQ(result.nodes[0].observations.size(), 4U);  // A checkpoint holds the previous loop mark.
}

void add_operand(Sum<double> sum, double operand) { sum.accumulate(0, operand); }
double create_operand(Read<double> /*tile*/, PointIndex point) { return point.value == 0 ? 1 : 0x1p-80; }

TEST_P(FloatingPointEnvironment, OfTheCallAppliesToFolds) {
  run_program([](Node& node) {
    const Partition tiles = node.runtime.create_partition(tile_count, tile_count);
    const auto sums = node.runtime.create_field<double>("sums", tiles);
    node.runtime.launch<add_operand>(sums[tiles[0]], 1.0);
    const auto operands = node.runtime.launch_index<create_operand>(tile_count, sums[tiles], point_index);
    std::fesetround(FE_UPWARD);
    for (std::uint32_t tile = 1; tile < tile_count; ++tile)
      node.runtime.launch_at<add_operand>(Placement{tile, tile_count}, sums[tiles[0]], 0x1p-80);
    const Future<double> total = node.runtime.reduce(Reduction::sum, operands);
    std::fesetround(FE_TONEAREST);
    constexpr double expected = 1 + (tile_count - 1) * 0x1p-52;
    EXPECT_EQ(node.runtime.wait(total), expected);
    EXPECT_EQ(node.runtime.read(sums[tiles[0]])[0], expected);
  });
}

}  // namespace
}  // namespace reprise::testing
