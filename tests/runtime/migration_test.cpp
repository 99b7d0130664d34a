// Tiles that move during a run change no result.
#include <gmock/gmock.h>
#include <malloc.h>

#include <atomic>
#include <thread>

#include "runtime/memory_checkpoints.hpp"
#include "runtime/ring.hpp"
#include "runtime/script.hpp"
#include "runtime/seeds.hpp"
#include "stream/checkpoint_metadata.hpp"
#include "support/random_tile_maps.hpp"

namespace reprise::testing::migration_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Homes = std::vector<std::uint32_t>;

void set_placement(ClusterConfig& config, const decltype(NodeContext::choose_tile_map)& choose_tile_map) {
  config.configure_node = [choose_tile_map](NodeContext& context) { context.choose_tile_map = choose_tile_map; };
}

void add_random_migrations(ClusterConfig& config, const Script& script) {
  Homes tile_counts{1, 2, 3};
  for (const Layout::Tiling& tiling : script.layout.tilings)
    tile_counts.insert(tile_counts.end(), 4, tiling.tile_sizes.size());
  set_placement(config, create_random_placement(config.seed, tile_counts, config.seed % 3 == 0 ? 100 : 2));
}

/// Migrates once, to `homes`, at the first candidate at which `is_due` is set.
void add_migration(ClusterConfig& config, const Homes& homes, const bool& is_due) {
  set_placement(config, [homes, &is_due](TileMap map) {
    if (is_due) map.set_homes(homes.size(), homes);
    return map;
  });
}

/// The waits keep the nodes together, so that a migration takes effect within two steps.
void issue_synchronized_steps(Node& node, const Ring& ring, std::size_t step_count) {
  for (std::size_t step = 0; step < step_count; ++step) {
    ring.issue_steps(1);
    node.observe(node.runtime.wait(ring.issue_sum()));
  }
}

TEST(TileMap, UsesBlocksForTileCountsWithoutAnAssignment) {
  TileMap map(3);
  map.set_homes(4, {2, 2, 0, 2});
  EXPECT_EQ(map.get_homes(6), (Homes{0, 0, 1, 1, 2, 2}));
  EXPECT_THAT(map.list_tiles(2, 4), ElementsAre(IndexRange{0, 2}, IndexRange{3, 4}));
  EXPECT_THAT(map.list_tiles(1, 4), ElementsAre());
  EXPECT_THROW(map.set_homes(2, {0, 3}), Error);
  EXPECT_THROW(map.set_homes(2, {0}), Error);
}

TEST(TileMap, ListsAndAppliesTheDifferenceFromAnother) {
  TileMap map(2);
  map.set_homes(4, {0, 1, 1, 0});
  const std::vector<TileMove> moves = map.list_moves(TileMap(2));
  EXPECT_THAT(moves, ElementsAre(TileMove{1, 4, 1, 0}, TileMove{3, 4, 0, 1}));
  map.apply_moves(moves);
  EXPECT_EQ(map.get_homes(4), (Homes{0, 0, 1, 1}));
  EXPECT_EQ(map.get_version(), 1U);
  EXPECT_THROW(map.apply_moves(moves), Error);
}

struct Variant {
  const char* name;
  void (*configure)(ClusterConfig&, ScriptProfile&);
};

const std::array variants{
    Variant{"Defaults", [](ClusterConfig&, ScriptProfile&) {}},
    Variant{"LinkedTraces",
            [](ClusterConfig& config, ScriptProfile& profile) {
              config.options.mean_fragment_length = 1U << (config.seed % 3);
              config.max_message_delay = {};
              profile = {
                  .operation_count = 4000, .max_body_length = 16, .min_iteration_count = 300, .mutation_interval = 150};
            }},
    Variant{"TinyLimits",
            [](ClusterConfig& config, ScriptProfile& profile) {
              config.options.window_size = 1U << (config.seed % 5);
              config.options.window_bytes = config.options.peer_credit_bytes = 0;
              config.options.trace_cache_bytes = 64 << 10;
              config.options.stall_report_interval = {};
              profile = {.operation_count = 400, .max_body_length = 12};
            }},
    Variant{"RankedTasks",
            [](ClusterConfig& config, ScriptProfile&) { config.task_duration = std::chrono::microseconds(25); }},
    Variant{"EvictedTemporaries",
            [](ClusterConfig&, ScriptProfile& profile) {
              profile.injected_kinds = {Kind::evict_subsets, Kind::evict_subsets, Kind::evict_fields};
            }},
};

using RandomMigrations = ::testing::TestWithParam<Variant>;
INSTANTIATE_TEST_SUITE_P(, RandomMigrations, ::testing::ValuesIn(variants),
                         [](const auto& info) { return info.param.name; });

TEST_P(RandomMigrations, EqualSequential) {
  std::uint64_t migration_count = 0;
  std::uint64_t replayed_count = 0;
  check_seeds(8, [&](std::uint64_t seed) {
    ClusterConfig config = create_random_config(seed);
    ScriptProfile profile;
    GetParam().configure(config, profile);
    const Script script = generate_script(hash_value(seed, std::string_view(GetParam().name)), profile);
    add_random_migrations(config, script);
    const ClusterResult result = check_against_sequential(config, [&](Node& node) { run_script(script, node); });
    migration_count += result.nodes[0].report.migrations.count;
    replayed_count += result.count_replayed();
  });
  EXPECT_GT(migration_count, 8U);
  EXPECT_GT(replayed_count, 0U);
}

TEST(Migration, CheckpointsInFlightResumeUnderAnyMap) {
  std::size_t saved_map_count = 0;
  check_seeds(8, [&](std::uint64_t seed) {
    const Script script =
        generate_script(seed, {.operation_count = 800, .injected_kinds = std::vector(3, Kind::checkpoint)});
    const Program program = [&](Node& node) { run_script(script, node, seed % 2 * 7); };
    const ClusterResult expected = run_cluster(create_sequential_config(), program);
    ClusterConfig config = create_random_config(seed);
    SCOPED_TRACE(config.description);
    add_random_migrations(config, script);
    MemoryCheckpointStore store;
    store.set_request(CheckpointService::Request::checkpoint);
    expect_equal_results(expected, store.run(config, program));
    for (std::size_t index = 0; index < store.count_acknowledged(); index += 1 + store.count_acknowledged() / 4) {
      const MemoryCheckpoint& checkpoint = store.get_checkpoint(index);
      if (decode_metadata(checkpoint.point.metadata).tile_map) ++saved_map_count;
      ClusterConfig resumed_config = config;
      resumed_config.options.node_count += mix_words(seed, index) % 2;
      for (const NodeResult& node : MemoryCheckpointStore(&checkpoint).run(resumed_config, program).nodes) {
        ASSERT_EQ(node.error, "");
        ASSERT_EQ(node.observations, expected.nodes[0].observations);
      }
    }
  });
  EXPECT_GT(saved_map_count, 0U);
}

TEST(Migration, ResumeOnTheSameNodeCountStartsFromTheSavedMap) {
  const Program program = [](Node& node) {
    const Ring ring(node, 4);
    issue_synchronized_steps(node, ring, 5);
    node.runtime.wait(node.runtime.request_checkpoint());
    issue_synchronized_steps(node, ring, 1);
  };
  ClusterConfig config = create_config(2);
  const bool is_due = true;
  add_migration(config, {1, 0, 1, 1}, is_due);
  MemoryCheckpointStore store;
  store.run(config, program);
  const auto get_resumed_homes = [&](std::uint32_t node_count, bool is_placement_static) {
    Homes homes;
    ClusterConfig resumed_config = create_config(node_count);
    resumed_config.options.is_placement_static = is_placement_static;
    set_placement(resumed_config, [&](const TileMap& map) {
      homes = map.get_homes(4);
      return map;
    });
    MemoryCheckpointStore(&store.get_checkpoint(0)).run(resumed_config, program);
    return homes;
  };
  EXPECT_EQ(get_resumed_homes(2, false), (Homes{1, 0, 1, 1}));
  EXPECT_EQ(get_resumed_homes(2, true), (Homes{0, 0, 1, 1}));
  EXPECT_EQ(get_resumed_homes(4, false), (Homes{0, 1, 2, 3}));
}

TEST(Migration, OnlyNodesWhoseShareChangesAnalyzeAgain) {
  bool is_due = false;
  const Program program = [&](Node& node) {
    const Ring ring(node, 12);
    issue_synchronized_steps(node, ring, 10);
    if (node.index == 0) is_due = true;
    issue_synchronized_steps(node, ring, 30);
  };
  ClusterConfig config = create_config(6);
  const ClusterResult unmoved = check_against_sequential(config, program);
  add_migration(config, {0, 0, 1, 2, 2, 2, 3, 3, 4, 4, 5, 5}, is_due = false);
  const ClusterResult moved = run_cluster(config, program);
  expect_equal_results(unmoved, moved);
  for (std::size_t node = 0; node < 6; ++node) {
    const NodeReport& report = moved.nodes[node].report;
    const std::uint64_t added_count = report.tasks_analyzed - unmoved.nodes[node].report.tasks_analyzed;
    EXPECT_EQ(added_count != 0, node == 1 || node == 2) << "node " << node;
    EXPECT_LE(added_count, 2 * 9U) << "two steps of three tiles";
    EXPECT_EQ(report.boundary_digest, unmoved.nodes[node].report.boundary_digest);
    EXPECT_EQ(report.migrations.count, 1U);
    EXPECT_EQ(report.migrations.tile_count, 1U);
    EXPECT_EQ(report.migrations.bytes, sizeof(Word) * 4 * 2);
  }
}

TEST(Migration, ExchangesTilesThatAreLargerThanTheWindow) {
  constexpr std::size_t tile_size = 300'001;
  ClusterConfig config = create_config(3, 2);
  config.options.window_bytes = config.options.peer_credit_bytes = 1 << 16;
  const bool is_due = true;
  add_migration(config, {1, 2, 0}, is_due);
  const ClusterResult result = check_against_sequential(config, [](Node& node) {
    const Ring ring(node, 3, tile_size);
    issue_synchronized_steps(node, ring, 4);
    node.observe_checksum();
  });
  EXPECT_GE(result.nodes[0].report.migrations.bytes, 3 * tile_size * sizeof(Word));
}

TEST(Migration, ReachesANodeThatWaitsForNoOther) {
  bool is_due = false;
  ClusterConfig config = create_config(2);
  add_migration(config, {1}, is_due);
  const ClusterResult result = run_cluster(config, [&](Node& node) {
    const Partition tiles = node.runtime.create_partition(1, 1);
    const auto field = node.runtime.create_field<Word>("field", tiles);
    if (node.index == 0) std::this_thread::sleep_for(std::chrono::milliseconds(100));
    for (int step = 0; step < 20'000; ++step) {
      if (node.index == 0) is_due = true;
      node.runtime.launch<update_tile>(field[tiles[0]], node.create_id());
    }
  });
  EXPECT_GT(result.nodes[1].report.tasks_replayed, 15'000U);
}

/// Advances by 1 ms for each counted task, and by a hundredth of the real time, for the runtime's timers.
struct TaskClock final : Clock {
  Duration get_time() override {
    return get_system_clock().get_time() / 100 + std::chrono::milliseconds(task_count.load());
  }
  void sleep_for(Duration duration) override { get_system_clock().sleep_for(duration); }

  std::atomic<int> task_count = 0;
};

TEST(Migration, DurationLeavesOutTheWaitOfANodeThatIsAhead) {
  bool is_due = false;
  TaskClock clock;
  ClusterConfig config = create_config(2);
  add_migration(config, {1}, is_due);
  config.configure_node = [&clock, set_migration = config.configure_node](NodeContext& context) {
    set_migration(context);
    context.clock = &clock;
  };
  static thread_local TaskClock* old_home_clock = nullptr;  // A node with one worker runs tasks on its own thread.
  constexpr auto run_task = [](ReadWrite<Word> /*tile*/) {
    if (old_home_clock == nullptr) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    ++old_home_clock->task_count;
  };
  const ClusterResult result = run_cluster(config, [&](Node& node) {
    const Partition tiles = node.runtime.create_partition(1, 1);
    const auto field = node.runtime.create_field<Word>("field", tiles);
    if (node.index == 0) old_home_clock = &clock;
    for (int step = 0; step < 2500; ++step) {
      if (node.index == 0 && step == 1000) is_due = true;
      node.runtime.launch<run_task>(field[tiles[0]]);
    }
  });
  ASSERT_GE(clock.task_count, 1000);
  ASSERT_EQ(result.nodes[0].report.migrations.count, 1U);
  EXPECT_LT(result.nodes[0].report.migrations.duration, std::chrono::milliseconds(300));
}

TEST(SkewLimiter, BoundsTheLeadOfANodeWithoutTilesUnderBothPlacements) {
  constexpr int step_count = 16'000;
  for (const bool is_placement_static : {false, true}) {
    ClusterConfig config = create_config(2);
    config.options.is_placement_static = is_placement_static;
    config.task_duration = std::chrono::microseconds(200);
    std::atomic<int> busy_node_step = 0;
    int max_lead = 0;
    run_cluster(config, [&](Node& node) {
      const Partition tiles = node.runtime.create_partition(1, 1);
      const auto field = node.runtime.create_field<Word>("field", tiles);
      for (int step = 0; step < step_count; ++step) {
        node.runtime.launch<update_tile>(field[tiles[0]], node.create_id());
        if (node.index == 0) {
          busy_node_step = step;
        } else {
          max_lead = std::max(max_lead, step - busy_node_step);
        }
      }
    });
    EXPECT_EQ(busy_node_step, step_count - 1);
    EXPECT_LT(max_lead, 5000) << "one second of tasks; static: " << is_placement_static;
  }
}

TEST(Migration, FreesTheCopiesOfTasksThatHaveMovedAway) {
  constexpr std::uint32_t tile_count = 256;
  constexpr std::size_t table_bytes = std::size_t{64} << 20;
  std::uint32_t visited_tile = 0;
  ClusterConfig config = create_config(2);
  set_placement(config, [&](TileMap map) {
    Homes homes(tile_count, 0);
    homes[visited_tile] = 1;
    map.set_homes(tile_count, homes);
    return map;
  });
  std::vector<std::size_t> heap_sizes;
  const Program program = [&](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition rows = runtime.create_partition(table_bytes / sizeof(Word), tile_count);
    const auto table = runtime.create_field<Word>("table", runtime.create_partition(rows.get_element_count(), 1));
    runtime.launch<update_tile>(table[rows.get_whole()], node.create_id());
    for (std::uint32_t step = 0; step < 10 * tile_count; ++step) {
      if (node.index == 0) visited_tile = step / 10;
      runtime.wait(
          runtime.launch_at<measure_tile>(rows.get_placement(step / 10), table[rows[step / 10]], node.create_id()));
      if (node.index == 1) heap_sizes.push_back(mallinfo2().uordblks + mallinfo2().hblkhd);
    }
  };
  const ClusterResult result = check_against_sequential(config, program);
  EXPECT_GT(result.nodes[1].report.tasks_analyzed, tile_count / 2);
  EXPECT_LT(heap_sizes.back(), heap_sizes.front() + table_bytes / 4);
}

TEST(Migration, DoesNotHideADivergence) {
  check_seeds(8, [](std::uint64_t seed) {
    ClusterConfig config = create_config(3);
    config.options.stall_report_interval = std::chrono::milliseconds(20);
    config.options.mean_fragment_length = 2;
    set_placement(config, create_random_placement(seed, {6}, 1));
    const ClusterResult result = run_cluster(config, [&](Node& node) {
      const Ring ring(node, 6);
      issue_synchronized_steps(node, ring, seed);
      for (std::size_t index = 0; node.index == seed % 3 && index <= seed; ++index)
        ring.issue_launch(index % ring.get_step_length());
      issue_synchronized_steps(node, ring, 5);
    });
    for (const NodeResult& node : result.nodes) EXPECT_THAT(node.error, HasSubstr("the program diverged"));
  });
}

}  // namespace
}  // namespace reprise::testing::migration_test
