// Seeded random programs on grids, with work arrays, write-discard and splittable tasks, give the result of the
// sequential mode, whatever interrupts their chains at any position.
#include <gtest/gtest.h>

#include "runtime/chain_program.hpp"
#include "runtime/memory_checkpoints.hpp"
#include "runtime/seeds.hpp"
#include "support/random_tile_maps.hpp"

namespace reprise::testing {
namespace {

/// Strips of one row or a few, so that small tiles run as wavefronts.
ClusterConfig create_chain_config(std::uint64_t seed) {
  ClusterConfig config = create_random_config(seed);
  config.options.node_count = 1 + seed % 4;
  config.options.strip_bytes = std::array{8, 8, 32, 100, 400}[seed % 5];
  if (seed % 7 == 6) config.options.window_size = 32;
  return config;
}

Program create_program(std::uint64_t seed, Interruption interruption, bool reads_star_corners = true) {
  return [=](Node& node) {
    ChainProgram(node, mix_words(seed, static_cast<Word>(interruption)), reads_star_corners).run(interruption, 2);
  };
}

void check_interruption(Interruption interruption, const std::function<void(ClusterConfig&)>& configure = {}) {
  strip_count = 0;
  std::uint64_t replayed_count = 0;
  check_seeds(24, [&](std::uint64_t seed) {
    ClusterConfig config = create_chain_config(seed);
    if (configure) configure(config);
    replayed_count += check_against_sequential(config, create_program(seed, interruption)).count_replayed();
  });
  EXPECT_GT(strip_count, 0U);
  EXPECT_GT(replayed_count, 0U);
}

TEST(RandomChains, SurviveAChangedLaunch) { check_interruption(Interruption::changed_launch); }
TEST(RandomChains, ShowEveryValueToARead) { check_interruption(Interruption::read); }
TEST(RandomChains, ShowEveryValueToADump) { check_interruption(Interruption::dump); }
TEST(RandomChains, SeeAPartialWrite) { check_interruption(Interruption::write); }
TEST(RandomChains, SeeAReplacedField) { check_interruption(Interruption::replaced_field); }

TEST(RandomChains, SurviveMigrations) {
  check_interruption(Interruption::migration, [](ClusterConfig& config) {
    config.options.node_count = 2 + config.seed % 3;
    config.options.mean_fragment_length = 1;  // Tiles move only between fragments.
    config.configure_node = [seed = config.seed](NodeContext& context) {
      context.choose_tile_map = create_random_placement(seed, {1, 2, 3, 4, 6, 8, 12}, 4);
    };
  });
}

/// Compares every checkpoint with that of the sequential mode, and resumes from one.
ClusterResult check_checkpoints(const ClusterConfig& config, const Program& program) {
  const std::uint64_t seed = config.seed;
  SCOPED_TRACE(config.description);
  MemoryCheckpointStore expected_store;
  MemoryCheckpointStore store;
  const ClusterResult expected = expected_store.run(create_sequential_config(), program);
  ClusterResult result = store.run(config, program);
  expect_equal_results(expected, result);
  EXPECT_EQ(store.count_acknowledged(), expected_store.count_acknowledged());
  for (std::size_t index = 0; index < store.count_acknowledged(); ++index)
    EXPECT_TRUE(store.get_checkpoint(index).tiles == expected_store.get_checkpoint(index).tiles) << index;
  expect_equal_results(expected, MemoryCheckpointStore(&store.get_checkpoint(seed % store.count_acknowledged()))
                                     .run(create_chain_config(seed + 1), program));
  return result;
}

TEST(RandomChains, SaveEveryValueInACheckpoint) {
  check_seeds(16, [](std::uint64_t seed) {
    check_checkpoints(create_chain_config(seed), create_program(seed, Interruption::checkpoint));
  });
}

/// Traces are so short that their schedules are stored between any two interruptions.
void check_stored_schedules(Interruption interruption) {
  std::uint64_t stored_count = 0;
  check_seeds(4, [&](std::uint64_t seed) {
    ClusterConfig config = create_chain_config(seed);
    config.max_message_delay /= 10;
    config.options.node_count = 2 + seed % 3;
    config.options.mean_fragment_length = 1;
    config.options.mean_trace_weight = 8U << seed % 2;
    config.options.window_size = 32U << seed % 3;
    config.configure_node = [=](NodeContext& context) {
      context.options.is_replay_disabled = context.options.node_index == 2;
      if (interruption == Interruption::migration)
        context.choose_tile_map = create_random_placement(seed, {1, 2, 3, 4, 6, 8, 12}, 40);
    };
    const Program program = [=](Node& node) {
      ChainProgram(node, mix_words(seed, static_cast<Word>(interruption)), true).run(interruption, 14);
    };
    stored_count +=
        (interruption == Interruption::checkpoint ? check_checkpoints : check_against_sequential)(config, program)
            .sum_counter(&NodeReport::tasks_with_stored_rounds);
  });
  EXPECT_GT(stored_count, 0U);
}

TEST(StoredSchedules, SurviveAChangedLaunch) { check_stored_schedules(Interruption::changed_launch); }
TEST(StoredSchedules, ShowEveryValueToARead) { check_stored_schedules(Interruption::read); }
TEST(StoredSchedules, ShowEveryValueToADump) { check_stored_schedules(Interruption::dump); }
TEST(StoredSchedules, SaveEveryValueInACheckpoint) { check_stored_schedules(Interruption::checkpoint); }
TEST(StoredSchedules, SurviveMigrations) { check_stored_schedules(Interruption::migration); }

TEST(RandomChains, PassTheCheckedMode) {
  const auto check_seed = [](std::uint64_t seed) {
    ClusterConfig config = create_chain_config(seed);
    config.options.is_checked = true;
    config.options.worker_count = 3;
    // The checked mode rightly reports a read of a diagonal ghost cell under the star stencil.
    check_against_sequential(config, create_program(seed, Interruption::dump, false));
  };
  check_seeds(8, check_seed);
  // Their random assignments resemble a read and a write beyond the ghost width.
  for (const std::uint64_t seed : {105, 708}) check_seed(seed);
}

}  // namespace
}  // namespace reprise::testing
