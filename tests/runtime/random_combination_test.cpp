// Seeded random programs that combine wavefronts, compiled fragments, reductions, migrations, commands, and resumes in
// other modes give the result of the sequential mode.

#include <gtest/gtest.h>

#include <thread>

#include "runtime/chain_program.hpp"
#include "runtime/combination_options.hpp"
#include "runtime/memory_checkpoints.hpp"
#include "runtime/seeds.hpp"
#include "support/random_tile_maps.hpp"

namespace reprise::testing {
namespace {

ClusterConfig create_combination_config(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  if (random() % 6 == 0) return create_sequential_config();
  ClusterConfig config =
      create_config(std::array{1, 1, 2, 2, 3, 5}[random() % 6], std::array{1, 2, 2, 3}[random() % 4]);
  config.seed = seed;
  config.max_message_delay = std::chrono::microseconds(std::array{0, 0, 20, 120}[random() % 4]);
  config.options.stall_report_interval = config.timeout;  // A probe would hide a deadlock.
  choose_combination_options(seed, config.options);
  config.configure_node = [seed, has_migrations = random() % 3 == 0](NodeContext& context) {
    choose_combination_options(seed, context.options);
    if (has_migrations) context.choose_tile_map = create_random_placement(seed, {1, 2, 3, 4, 6, 8, 12}, 200);
  };
  return config;
}

/// As with a real command, the other nodes stay outside the runtime until node 0 has got that far.
Program create_combination(std::uint64_t seed, const RuntimeOptions& options) {
  // The only worker would finish its tasks first, for which this program has no call.
  const bool has_commands = options.worker_count > 1 || options.are_launches_synchronous;
  return [=, next_iteration = std::make_shared<std::atomic<std::size_t>>(0)](Node& node) {
    const auto run_command = [&](std::size_t iteration) {
      if (node.index == 0) *next_iteration = iteration + 1;
      while (has_commands && *next_iteration <= iteration) std::this_thread::sleep_for(std::chrono::microseconds(200));
    };
    ChainProgram(node, seed, true).run_phases([](std::size_t, Access<Word>) {}, run_command);
  };
}

class RandomCombinations : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomCombinations, EqualTheSequentialModeAndResumeInAnother) {
  strip_count = 0;
  std::uint64_t compiled_count = 0;
  check_seeds(8, [&](std::uint64_t index) {
    const std::uint64_t seed = 4 * index + GetParam();
    const auto run_program = [&](MemoryCheckpointStore& store, ClusterConfig config) {
      config.description = "REPRISE_FIRST_SEED=" + std::to_string(index);
      return store.run(config, create_combination(mix_words(seed, 1), config.options));
    };
    SCOPED_TRACE(index);
    MemoryCheckpointStore expected_store;
    const ClusterResult expected = run_program(expected_store, create_sequential_config());
    MemoryCheckpointStore store;
    // Automatic checkpoints fall at any position, but end most chains.
    if (seed % 3 == 0) store.set_request(MemoryCheckpointStore::Request::checkpoint);
    const ClusterResult result = run_program(store, create_combination_config(2 * seed));
    expect_equal_results(expected, result);
    compiled_count += result.sum_counter(&NodeReport::tasks_compiled);
    if (store.count_acknowledged() == 0) return;
    MemoryCheckpointStore resumed_store(&store.get_checkpoint(mix_words(seed, 2) % store.count_acknowledged()));
    expect_equal_results(expected, run_program(resumed_store, create_combination_config(2 * seed + 1)));
  });
  EXPECT_GT(strip_count, 0U);
  EXPECT_GT(compiled_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(, RandomCombinations, ::testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace reprise::testing
