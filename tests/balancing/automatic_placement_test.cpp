// The runtime measures and moves tiles by itself. Tasks sleep, so that their durations do not depend on free cores.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <thread>

#include "runtime/harness.hpp"
#include "support/socket_free_transport.hpp"

namespace reprise::testing {
namespace {

constexpr std::uint32_t node_count = 3;
constexpr std::uint32_t tile_count = 18;

thread_local std::uint32_t current_node = 0;
std::array<std::atomic<std::uint32_t>, tile_count> last_nodes;
std::array<int, node_count> slowness;

Word mix_tile(Read<Word> neighbor, ReadWrite<Word> cells, std::uint32_t tile, int duration_ms) {
  std::this_thread::sleep_for(std::chrono::milliseconds(duration_ms * slowness[current_node]));
  last_nodes[tile] = current_node;
  return cells[0] = hash_value(cells[0] + tile, neighbor[0]);
}

class AutomaticPlacement : public ::testing::Test {
 protected:
  /// Each step has two phases, each of which ends in a wait.
  void run_steps(const std::function<int(std::uint32_t tile, int phase)>& get_duration_ms, int step_count) {
    const auto program = [&](Node& node) {
      current_node = node.index;
      const Partition tiles = node.runtime.create_partition(tile_count, tile_count);
      const std::array fields{node.runtime.create_field<Word>("even", tiles),
                              node.runtime.create_field<Word>("odd", tiles)};
      for (int phase = 0; phase < 2 * step_count; ++phase) {
        std::vector<Future<Word>> results;
        results.reserve(tile_count);
        for (std::uint32_t tile = 0; tile < tile_count; ++tile) {
          results.push_back(node.runtime.launch<mix_tile>(fields[phase % 2][tiles[(tile + 1) % tile_count]],
                                                          fields[1 - phase % 2][tiles[tile]], tile,
                                                          get_duration_ms(tile, phase % 2)));
        }
        node.observe(node.runtime.wait(node.runtime.reduce(Reduction::sum, results)));
      }
    };
    slowness = {};
    const ClusterResult expected = run_cluster(create_sequential_config(), program);
    slowness = node_slowness;
    const ClusterResult result = run_cluster(config, program);
    expect_equal_results(expected, result);
    migration_count = result.nodes[0].report.migrations.count;
  }

  /// Of the tiles [begin, end), those whose last task ran on `node`.
  static std::ptrdiff_t count_tiles(std::uint32_t node, std::uint32_t begin, std::uint32_t end) {
    return std::count(last_nodes.begin() + begin, last_nodes.begin() + end, node);
  }

  ClusterConfig config = create_config(node_count);
  std::array<int, node_count> node_slowness{1, 1, 1};
  std::uint64_t migration_count = 0;
};

int get_uneven_duration_ms(std::uint32_t tile, int /*phase*/) { return tile < 6 ? 3 : 0; }

TEST_F(AutomaticPlacement, SpreadsTheBusyTiles) {
  run_steps(get_uneven_duration_ms, 250);
  for (std::uint32_t node = 0; node < node_count; ++node) EXPECT_LE(count_tiles(node, 0, 6), 3) << node;
}

TEST_F(AutomaticPlacement, IsOffWithStaticPlacement) {
  config.options.is_placement_static = true;
  run_steps(get_uneven_duration_ms, 50);
  EXPECT_EQ(migration_count, 0);
  EXPECT_EQ(count_tiles(0, 0, 6), 6);
}

TEST_F(AutomaticPlacement, UnloadsASlowNode) {
  node_slowness[1] = 6;
  run_steps([](std::uint32_t, int) { return 1; }, 150);
  EXPECT_LE(count_tiles(1, 0, tile_count), 3);
}

TEST_F(AutomaticPlacement, SpreadsTheBusyTilesOfEachPhase) {
  run_steps([](std::uint32_t tile, int phase) { return (tile < 9) == (phase == 0) ? 2 : 0; }, 250);
  for (std::uint32_t node = 0; node < node_count; ++node) {
    EXPECT_LE(std::max(count_tiles(node, 0, 9), count_tiles(node, 9, 18)), 5) << node;
  }
}

std::atomic<int> executed_count;

void count_execution(ReadWrite<Word> /*cells*/) {
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  ++executed_count;
}

/// The limits of issuing follow the measured rate. By this clock it is the nominal one, however loaded the machine is.
struct ExecutionClock final : Clock {
  Duration get_time() override { return (executed_count + 1) * std::chrono::microseconds(500); }
  void sleep_for(Duration duration) override { std::this_thread::sleep_for(duration); }
};

/// The median number of tasks by which node 0's issuing leads execution, after `migration_count` early migrations.
int measure_lead(std::uint64_t migration_count) {
  constexpr int step_count = 1500;
  ClusterConfig config = create_config(2);
  ExecutionClock clock;
  config.configure_node = [&](NodeContext& context) {
    context.clock = &clock;
    context.transport = std::make_shared<SocketFreeTransport>(context.transport);
    context.choose_tile_map = [=](TileMap map) {
      if (map.get_version() < migration_count) map.set_homes(2, {map.get_home(1, 2), map.get_home(0, 2)});
      return map;
    };
  };
  executed_count = 0;
  std::vector<int> leads;
  run_cluster(config, [&](Node& node) {
    const Partition tiles = node.runtime.create_partition(2, 2);
    const auto field = node.runtime.create_field<Word>("field", tiles);
    // Each migration ends before the next one is proposed.
    for (int step = 0; step < 20; ++step)
      node.runtime.wait(node.runtime.launch<mix_tile>(field[tiles[0]], field[tiles[1]], 0U, 0));
    for (int step = 0; step < step_count; ++step) {
      for (std::uint32_t tile = 0; tile < 2; ++tile) node.runtime.launch<count_execution>(field[tiles[tile]]);
      if (node.index == 0 && step >= step_count / 2) leads.push_back(2 * step - executed_count);
    }
  });
  std::ranges::sort(leads);
  return leads[leads.size() / 2];
}

TEST(SkewLimiter, ShortensTheLeadOfIssuingAfterTheSecondMigration) { EXPECT_LT(2 * measure_lead(2), measure_lead(1)); }

/// Returns the number of calls so far, and 1 in the byte of the node.
std::array<Word, 2> count_call(ReadWrite<Word> counter) { return {++counter[0], Word{1} << 8 * current_node}; }

TEST(NodeSelection, LeavesFewNodesWithTilesInARunThatWaitsForTheNetwork) {
  ClusterConfig config = create_config(8);
  config.max_message_delay = std::chrono::milliseconds(10);
  const ClusterResult result = run_cluster(config, [](Node& node) {
    current_node = node.index;
    const Partition tiles = node.runtime.create_partition(tile_count, tile_count);
    const auto counters = node.runtime.create_field<Word>("counters", tiles);
    // A run that never leaves nodes empty reaches the timeout of `config`.
    for (Word step = 1, selected_step_count = 0; selected_step_count < 20; ++step) {
      const auto [call_count, tile_counts] = node.runtime.wait(
          node.runtime.reduce(Reduction::sum, node.runtime.launch_index<count_call>(tile_count, counters[tiles])));
      ASSERT_EQ(call_count, step * tile_count);
      if (std::ranges::count(std::bit_cast<std::array<char, 8>>(tile_counts), 0) >= 4) ++selected_step_count;
    }
  });
  for (const NodeResult& node : result.nodes) EXPECT_EQ(node.error, "");
}

}  // namespace
}  // namespace reprise::testing
