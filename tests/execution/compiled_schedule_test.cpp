// Fragments that are compiled for the workers give the results of the sequential mode.
#include <gmock/gmock.h>

#include <atomic>
#include <cmath>
#include <thread>

#include "runtime/memory_checkpoints.hpp"
#include "runtime/ring.hpp"
#include "runtime/script.hpp"
#include "runtime/seeds.hpp"
#include "support/random_tile_maps.hpp"
#include "support/socket_free_transport.hpp"

namespace reprise::testing {
namespace {

ClusterConfig create_compiled_config(std::uint32_t worker_count, bool may_spin = false) {
  ClusterConfig config = create_config(1, worker_count);
  config.options.is_compilation_forced = true;
  config.options.may_spin = may_spin;
  return config;
}

std::uint64_t count_compiled(const ClusterResult& result) { return result.sum_counter(&NodeReport::tasks_compiled); }

double initialize_cells(Write<double> cells, double value) {
  for (double& cell : cells) cell = value *= -1.7;
  return value;
}
double smooth_cells(Read<double> halo, ReadWrite<double> cells, double total) {
  double sum = 0;
  for (const double value : halo) sum += value;
  for (double& cell : cells) sum += cell = 0.3 * cell + 0.1 * sum / (1 + std::abs(total)) + 1;
  return sum;
}
double scale_cells(ReadWrite<double> cells, double total, double maximum) {
  for (double& cell : cells) cell *= 0.5 + maximum / (1 + std::abs(total) + std::abs(maximum));
  return cells[0];
}
double halve_value(double value) { return value / 2; }

/// An iteration with halos, dependent reductions, a predicate, a list that is used twice and a single task.
struct Solver {
  std::size_t tile_count = 7;
  std::size_t step_count = 120;
  std::size_t checkpoint_step = step_count;

  void operator()(Node& node) const {
    Runtime& runtime = node.runtime;
    const std::size_t cell_count = 3 * tile_count;
    const auto tiles = runtime.create_partition(cell_count, tile_count);
    const std::array fields{runtime.create_field<double>("even", tiles), runtime.create_field<double>("odd", tiles)};
    std::vector<Subset> subsets;
    for (std::size_t tile = 0; tile < tile_count; ++tile) {
      std::vector<std::size_t> indices{(3 * tile + 4) % cell_count, (3 * tile + cell_count - 1) % cell_count};
      std::ranges::sort(indices);
      subsets.push_back(runtime.create_subset(indices));
    }
    const auto halos = runtime.create_subset_list(subsets);
    auto total =
        runtime.reduce(Reduction::sum, runtime.launch_index<initialize_cells>(tile_count, fields[0][tiles], 1.0));
    const Future<double> first_total = total;
    for (std::size_t step = 0; step < step_count; ++step) {
      const auto& source = fields[step % 2];
      const auto& destination = fields[1 - step % 2];
      const auto parts = runtime.launch_index<smooth_cells>(tile_count, source[halos], destination[tiles], total);
      total = runtime.reduce(Reduction::sum, parts);
      Future<double> maximum = step % 3 == 0 ? runtime.reduce(Reduction::max, parts) : first_total;
      if (step == checkpoint_step) runtime.request_checkpoint();
      if (step % 16 == 5) maximum = runtime.launch<halve_value>(maximum);
      const auto minimum = runtime.reduce(
          Reduction::min, runtime.launch_index_if<scale_cells>(Predicate(total, step % 4 == 1 ? 1e300 : 0), tile_count,
                                                               destination[tiles], total, maximum));
      if (step % 10 == 9) node.observe(runtime.wait(minimum));
      if (step % 25 == 24) node.observe(runtime.wait(runtime.gather(parts)).back());
    }
    node.observe(runtime.wait(total));
    node.observe_checksum();
  }
};

TEST(CompiledSchedule, FoldsReductionsInPointOrder) {
  for (const std::size_t tile_count : {2, 7, 40}) {
    for (const std::uint32_t worker_count : {2, 5}) {
      const ClusterResult result = check_against_sequential(create_compiled_config(worker_count, worker_count == 2),
                                                            Solver{.tile_count = tile_count});
      EXPECT_GT(2 * count_compiled(result), result.count_replayed()) << tile_count << " tiles";
    }
  }
}

TEST(CompiledSchedule, ExchangesHalosAndReductionsBetweenNodes) {
  for (const std::size_t tile_count : {2, 7, 40}) {
    ClusterConfig config = create_compiled_config(2, tile_count == 7);
    config.options.node_count = 3;
    config.options.is_placement_static = true;
    const ClusterResult result = check_against_sequential(config, Solver{.tile_count = tile_count});
    EXPECT_GT(2 * count_compiled(result), result.count_replayed()) << tile_count << " tiles";
  }
}

TEST(CompiledSchedule, SavesFuturesThatWorkersHaveFolded) {
  for (const std::size_t checkpoint_step : {72, 73, 75}) {
    const Solver program{.checkpoint_step = checkpoint_step};
    const ClusterResult expected = run_cluster(create_sequential_config(), program);
    MemoryCheckpointStore store;
    const ClusterResult result = store.run(create_compiled_config(3), program);
    expect_equal_results(expected, result);
    EXPECT_GT(count_compiled(result), 0U);
    ASSERT_EQ(store.count_acknowledged(), 1U);
    expect_equal_results(expected,
                         MemoryCheckpointStore(&store.get_checkpoint(0)).run(create_compiled_config(2), program));
  }
}

std::atomic<std::size_t> finished_task_count;

void count_task(ReadWrite<double> cells, bool should_fail) {
  if (should_fail) throw std::runtime_error("injected failure");
  ++cells[0];
  ++finished_task_count;
}

/// The launch `failing_step` fails.
void issue_counted_steps(Runtime& runtime, std::size_t tile_count, std::size_t step_count, std::size_t failing_step) {
  const auto tiles = runtime.create_partition(tile_count, tile_count);
  const auto field = runtime.create_field<double>("counts", tiles);
  for (std::size_t step = 0; step < step_count; ++step) {
    runtime.launch_index<count_task>(tile_count, field[tiles], step == failing_step);
    runtime.flush_launches();
  }
}

// A launch has more tasks for the issuing thread than that runs before it returns.
TEST(CompiledSchedule, FinishesWhileTheProgramIsOutsideTheRuntime) {
  for (const bool may_spin : {false, true}) {
    finished_task_count = 0;
    const ClusterResult result = run_cluster(create_compiled_config(3, may_spin), [](Node& node) {
      issue_counted_steps(node.runtime, 300, 20, 20);
      while (finished_task_count != 300 * 20) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    });
    EXPECT_EQ(result.nodes[0].error, "");
    EXPECT_GT(count_compiled(result), 0U);
  }
}

// Node 0 cannot finish its compiled fragments before node 1 continues, and that waits until node 0 has issued others.
TEST(CompiledSchedule, IssuesOtherFragmentsWhileAPeerIsOutsideTheRuntime) {
  ClusterConfig config = create_compiled_config(2);
  config.options.node_count = 2;
  config.options.mean_fragment_length = 2;
  config.options.is_placement_static = true;
  std::atomic<bool> has_issued_all = false;
  const Program program = [&](Node& node) {
    const Ring ring(node, 4);
    ring.issue_steps(20);
    node.observe(node.runtime.wait(ring.issue_sum()));
    if (node.index == 1) has_issued_all.wait(false);
    ring.issue_steps(4);
    const Ring new_ring(node, 2);
    new_ring.issue_steps(1);
    const auto sum = ring.issue_sum();
    node.runtime.flush_launches();
    has_issued_all = true;
    has_issued_all.notify_all();
    node.observe(node.runtime.wait(sum));
  };
  const ClusterResult result = run_cluster(config, program);
  expect_equal_results(run_cluster(create_sequential_config(), program), result);
  EXPECT_GT(result.nodes[0].report.tasks_compiled, 0U);
}

void add_previous_tile(Read<Word> previous, ReadWrite<Word> tile) { tile[0] = mix_words(previous[0], tile[0] + 1); }

// The issuing thread delays its task for the launch's transfers, of which one needs the result of that task.
TEST(CompiledSchedule, RunsALaunchWhosePointsDependOnOneAnother) {
  ClusterConfig config = create_static_config(2, 2);
  config.options.is_compilation_forced = true;
  config.options.mean_fragment_length = 4;
  config.configure_node = [](NodeContext& context) {
    context.transport = std::make_shared<SocketFreeTransport>(context.transport);
  };
  const Program program = [](Node& node) {
    constexpr std::size_t tile_count = 4;
    Runtime& runtime = node.runtime;
    const auto tiles = runtime.create_partition(tile_count, tile_count);
    const auto field = runtime.create_field<Word>("chain", tiles);
    const auto sources = runtime.create_subset_list(std::vector{tiles[3], tiles[0], tiles[1], tiles[2]});
    for (std::size_t step = 0; step < 100; ++step)
      runtime.launch_index<add_previous_tile>(tile_count, field[sources], field[tiles]);
    node.observe_checksum();
  };
  const ClusterResult result = run_cluster(config, program);
  expect_equal_results(run_cluster(create_sequential_config(), program), result);
  EXPECT_GT(count_compiled(result), 0U);
}

void shift_slowly(Read<Word> input, Write<Word> output) {
  std::this_thread::sleep_for(std::chrono::microseconds(200));
  output[0] = mix_words(input[0], 1);
}

// With spinning allowed, idle workers move the messages during the tasks of the issuing thread.
TEST(CompiledSchedule, WorkersMoveMessagesUnderBothSchedulers) {
  const Program program = [](Node& node) {
    constexpr std::size_t tile_count = 5;
    Runtime& runtime = node.runtime;
    const auto tiles = runtime.create_partition(tile_count, tile_count);
    const std::array fields{runtime.create_field<Word>("even", tiles), runtime.create_field<Word>("odd", tiles)};
    std::vector<Subset> subsets;
    for (std::size_t tile = 0; tile < tile_count; ++tile) subsets.push_back(tiles[(tile + 2) % tile_count]);
    const auto sources = runtime.create_subset_list(subsets);
    runtime.write(fields[0][tiles[0]], std::array{Word{7}});
    for (std::size_t step = 0; step < 200; ++step) {
      runtime.launch_index<shift_slowly>(tile_count, fields[step % 2][sources], fields[1 - step % 2][tiles]);
      if (step % 50 == 49) node.observe_checksum();
    }
  };
  for (const bool is_compiled : {false, true}) {
    ClusterConfig config = create_static_config(2, 3);
    config.options.may_spin = true;
    config.options.is_compilation_forced = is_compiled;
    config.options.mean_fragment_length = 4;
    check_against_sequential(config, program);
  }
}

TEST(CompiledSchedule, ReportsAFailedTask) {
  const ClusterResult result =
      run_cluster(create_compiled_config(3), [](Node& node) { issue_counted_steps(node.runtime, 6, 100, 80); });
  EXPECT_THAT(result.nodes[0].error, ::testing::HasSubstr("injected failure"));
}

void assign_cells(Write<double> cells, double value) { std::ranges::fill(cells, value); }

TEST(CompiledSchedule, ChecksThatResultsAreFinite) {
  ClusterConfig config = create_compiled_config(3);
  config.options.is_finite_checked = true;
  const auto run_loop = [&](double value) {
    return run_cluster(config, [&](Node& node) {
      const auto tiles = node.runtime.create_partition(12, 6);
      const auto field = node.runtime.create_field<double>("level", tiles);
      for (int step = 0; step < 400; ++step)
        node.runtime.launch_index<assign_cells>(6, field[tiles], step == 300 ? value : 1.0);
      node.observe_checksum();
    });
  };
  EXPECT_GT(count_compiled(run_loop(2)), 6 * 200U);
  EXPECT_THAT(run_loop(std::nan("")).nodes[0].error, ::testing::HasSubstr("of field \"level\" into NaN"));
}

TEST(CompiledSchedule, RandomProgramsEqualSequential) {
  std::uint64_t compiled_count = 0;
  check_seeds(16, [&](std::uint64_t seed) {
    ClusterConfig config = create_random_config(seed);
    config.options.node_count = 1;
    config.options.worker_count = 2 + seed % 4;
    config.options.is_compilation_forced = true;
    config.options.may_spin = seed % 8 == 0;
    config.options.mean_fragment_length = 1U << (seed % 3);
    if (seed % 7 == 3) config.options.window_size = 32;
    if (seed % 7 == 5) config.options.trace_cache_bytes = 64 << 10;
    ScriptProfile profile{.max_body_length = 12, .min_iteration_count = 30, .mutation_interval = 12};
    if (seed % 5 == 0) profile.injected_kinds = std::vector{Kind::evict_subsets, Kind::evict_fields};
    for (int index = 0; index < 3; ++index) profile.injected_kinds.push_back(Kind::checkpoint);
    const Script script = generate_script(seed, profile);
    const Program program = [&](Node& node) { run_script(script, node); };
    const ClusterResult result = MemoryCheckpointStore().run(config, program);
    expect_equal_results(run_cluster(create_sequential_config(), program), result);
    compiled_count += count_compiled(result);
  });
  EXPECT_GT(compiled_count, 0U);
  RecordProperty("compiled_task_count", std::to_string(compiled_count));
}

TEST(CompiledSchedule, RandomProgramsEqualSequentialOnSeveralNodes) {
  std::uint64_t compiled_count = 0;
  std::uint64_t migration_count = 0;
  check_seeds(20, [&](std::uint64_t seed) {
    ClusterConfig config = create_random_config(seed);
    config.options.node_count = 2 + seed % 3;
    config.options.worker_count = 2 + seed % 2;
    config.options.may_spin = false;
    config.options.mean_fragment_length = 1U << (seed / 3 % 3);
    if (seed % 7 == 3) config.options.window_size = 32;
    if (seed % 7 == 5) config.options.trace_cache_bytes = 64 << 10;
    ScriptProfile profile{.max_body_length = 12, .min_iteration_count = 30, .mutation_interval = 12};
    for (int index = 0; index < 3; ++index) profile.injected_kinds.push_back(Kind::checkpoint);
    const Script script = generate_script(seed, profile);
    std::vector<std::uint32_t> tile_counts;
    for (const Layout::Tiling& tiling : script.layout.tilings) tile_counts.push_back(tiling.tile_sizes.size());
    config.configure_node = [&](NodeContext& context) {
      context.options.is_compilation_forced = context.options.node_index != seed % 8;
      if (seed / 16 % 2 == 1) context.transport = std::make_shared<SocketFreeTransport>(context.transport);
      if (seed % 2 == 0) context.choose_tile_map = create_random_placement(seed, tile_counts, 2);
    };
    const Program program = [&](Node& node) { run_script(script, node); };
    const ClusterResult result = MemoryCheckpointStore().run(config, program);
    expect_equal_results(run_cluster(create_sequential_config(), program), result);
    compiled_count += count_compiled(result);
    migration_count += result.nodes[0].report.migrations.count;
  });
  EXPECT_GT(compiled_count, 0U);
  EXPECT_GT(migration_count, 0U);
  RecordProperty("compiled_task_count", std::to_string(compiled_count));
  RecordProperty("migration_count", std::to_string(migration_count));
}

}  // namespace
}  // namespace reprise::testing
