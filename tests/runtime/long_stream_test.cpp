// Long streams: periods from 1 to 300,000 tasks are replayed, and memory stays bounded.
#include <gtest/gtest.h>
#include <malloc.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "runtime/ring.hpp"

namespace reprise::testing {
namespace {

constexpr std::int64_t mebibyte = 1 << 20;

/// Resident bytes of the process, after the allocator has released its free pages.
std::int64_t measure_resident_bytes() {
  malloc_trim(0);
  std::int64_t total_pages = 0;
  std::int64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * getpagesize();
}

struct MemoryUse {
  std::int64_t resident_bytes = 0;
  std::int64_t allocated_bytes = 0;
};

/// All nodes must call it. They share the process, and have no operation in flight during node 0's measurement.
MemoryUse measure_idle_memory(Node& node) {
  MemoryUse use;
  node.runtime.compute_checksum();
  if (node.index == 0) {
    const auto heap = mallinfo2();
    use = {measure_resident_bytes(), static_cast<std::int64_t>(heap.uordblks + heap.hblkhd)};
  }
  node.runtime.compute_checksum();
  return use;
}

/// Calls `issue_step(ring, step)` for `step_count` steps. Expects the sequential result, and that the last two thirds
/// of the steps add less than 4 MiB of memory. With `should_drain`, both measurements are those of measure_idle_memory.
ClusterResult check_constant_memory(const ClusterConfig& config, std::size_t step_count,
                                    void (*issue_step)(Node&, const Ring&, std::size_t step),
                                    bool should_drain = false) {
  return check_against_sequential(config, [&](Node& node) {
    const Ring ring(node, 16);
    const auto measure_memory = [&] {
      if (should_drain) return measure_idle_memory(node);
      return MemoryUse{node.index == 0 ? measure_resident_bytes() : 0};
    };
    MemoryUse baseline;
    TaskId id_count = 0;
    for (std::size_t step = 0; step < step_count; ++step) {
      node.next_id %= 1024;
      issue_step(node, ring, step);
      id_count = std::max(id_count, node.next_id);
      if (step == step_count / 3) baseline = measure_memory();
    }
    // A leak raises both measures. A window that is full for the first time raises only the resident bytes, since the
    // heap stays fragmented, and tiles that return to a node raise only the allocated ones.
    const MemoryUse use = measure_memory();
    std::int64_t added_bytes = use.resident_bytes - baseline.resident_bytes;
    if (should_drain) added_bytes = std::min(added_bytes, use.allocated_bytes - baseline.allocated_bytes);
    EXPECT_LT(added_bytes, 4 * mebibyte);
    node.observe_checksum();
    node.next_id = id_count;  // The harness compares and resets the digests of the ids below it.
  });
}

void expect_replayed_fraction(const ClusterResult& result, double minimum) {
  const auto replayed_count = static_cast<double>(result.count_replayed());
  EXPECT_GE(replayed_count / (replayed_count + static_cast<double>(result.count_analyzed())), minimum);
}

ClusterConfig create_small_cache_config() {
  ClusterConfig config = create_config(2);
  config.options.trace_cache_bytes = mebibyte / 4;
  return config;
}

TEST(LongStream, OneTokenTenMillionTimes) {
  expect_replayed_fraction(check_constant_memory(create_config(2), 10'000'000,
                                                 [](Node& node, const Ring& ring, std::size_t) {
                                                   node.runtime.launch<update_tile>(ring.fields[0][ring.tiles[0]],
                                                                                    node.create_id());
                                                 }),
                           0.999);
}

TEST(LongStream, LoopOfTwoTasks) {
  expect_replayed_fraction(check_constant_memory(create_config(2), 500'000,
                                                 [](Node&, const Ring& ring, std::size_t) {
                                                   ring.issue_launch(3);
                                                   ring.issue_launch(20);
                                                 }),
                           0.999);
}

TEST(LongStream, TemporariesInEveryStep) {
  const auto issue_step = [](Node& node, const Ring& ring, std::size_t) {
    Runtime& runtime = node.runtime;
    const Partition tiles = runtime.create_partition(4096, 4);
    const auto temporary = runtime.create_field<Word>("temporary", tiles);
    const Subset halo = runtime.create_subset(std::vector<std::size_t>{1, 1030, 4000});
    runtime.launch<copy_tile>(ring.fields[0][ring.tiles[15]], temporary[halo], node.create_id());
    const Future<double> future = runtime.launch<measure_tile>(temporary[halo], node.create_id());
    runtime.launch<scale_tile>(ring.fields[0][ring.tiles[0]], future, node.create_id());
    runtime.destroy(halo);
    runtime.destroy(temporary);
    runtime.destroy(tiles);
    ring.issue_steps(1);
  };
  expect_replayed_fraction(check_constant_memory(create_config(2), 30'000, issue_step), 0.99);
}

TEST(LongStream, DataThatIsReadButNeverRewritten) {
  const auto issue_step = [](Node&, const Ring& ring, std::size_t) { ring.issue_launches(0, 16); };
  ClusterConfig config = create_config(2);
  expect_replayed_fraction(check_constant_memory(config, 100'000, issue_step), 0.999);
  config.options.is_tracing = false;
  check_constant_memory(config, 100'000, issue_step);
}

TEST(LongStream, NewPatternEveryFewHundredSteps) {
  const auto issue_step = [](Node&, const Ring& ring, std::size_t step) {
    for (std::size_t index = 0; index < 24; ++index) ring.issue_launch(mix_words(mix_words(step / 200, 0), index) % 32);
  };
  expect_replayed_fraction(check_constant_memory(create_small_cache_config(), 60'000, issue_step), 0.9);
}

void check_never_repeating_subsets(bool is_placement_static) {
  const auto issue_step = [](Node& node, const Ring& ring, std::size_t step) {
    std::vector<std::size_t> indices(6);
    for (std::size_t index = 0; index < indices.size(); ++index)
      indices[index] = (mix_words(step, 0) >> (6 * index)) % 64;
    const Subset subset = node.runtime.create_subset(indices);
    node.runtime.launch<copy_tile>(ring.fields[step % 2][subset], ring.fields[1 - step % 2][ring.tiles[step % 13]],
                                   node.create_id());
    node.runtime.destroy(subset);
  };
  // A key takes a few bytes until 2^16 keys are recycled together, so memory is level only after that many steps.
  ClusterConfig config = create_small_cache_config();
  config.options.is_placement_static = is_placement_static;
  check_constant_memory(config, 3 << 18, issue_step, true);
}

TEST(LongStream, NeverRepeatingShortLivedSubsets) { check_never_repeating_subsets(false); }

// A migration can free 26 MiB, which would hide a leak.
TEST(LongStream, NeverRepeatingShortLivedSubsetsWithStaticPlacement) { check_never_repeating_subsets(true); }

TEST(LongStream, NeverRepeatingRemoteRangesOfWideElements) {
  using Column = std::array<Word, 512>;
  constexpr auto read_columns = [](Read<Column> columns, ReadWrite<Word> count) { count[0] += columns.size(); };
  const std::int64_t baseline_bytes = measure_resident_bytes();
  check_against_sequential(create_config(2), [&](Node& node) {
    Runtime& runtime = node.runtime;
    const Ring ring(node, 2);
    const auto columns = runtime.create_field<Column>("columns", runtime.create_partition(2048, 1));
    for (std::size_t step = 0; step < 1000; ++step) {
      const Subset range = runtime.create_range(step, step + 256);
      runtime.launch<read_columns>(columns[range], ring.fields[0][ring.tiles[1]]);
      runtime.destroy(range);
    }
    node.observe(runtime.read(ring.fields[0][ring.tiles[1]]));
    // The copies of all ranges would take 1,000 MiB.
    EXPECT_LT(measure_resident_bytes() - baseline_bytes, 512 * mebibyte);
  });
}

using LongPeriod = ::testing::TestWithParam<std::size_t>;

TEST_P(LongPeriod, IsReplayedAfterThreePeriods) {
  ClusterConfig config = create_config(2);
  const ClusterResult result = check_against_sequential(config, [](Node& node) {
    Ring(node, GetParam() / 2, 1).issue_steps(8);
    node.observe_checksum();
  });
  EXPECT_LE(result.count_analyzed(), 3 * GetParam() + 1000);
}

INSTANTIATE_TEST_SUITE_P(, LongPeriod, ::testing::Values(1'000, 30'000, 300'000), ::testing::PrintToStringParamName());

TEST(LongStream, OneChangedCallInALongTraceCostsAtMost1000AnalyzedTasks) {
  const auto count_analyzed = [](std::optional<std::size_t> changed_index) {
    return check_against_sequential(create_config(3),
                                    [&](Node& node) {
                                      const Ring ring(node, 5000, 1);
                                      ring.issue_steps(12);
                                      ring.issue_launches(0, changed_index.value_or(0));
                                      if (changed_index) {
                                        node.runtime.launch<copy_tile>(ring.fields[0][ring.tiles[4999]],
                                                                       ring.fields[1][ring.tiles[7]], node.create_id());
                                      }
                                      ring.issue_launches(changed_index.value_or(0), ring.get_step_length());
                                      ring.issue_steps(3);
                                    })
        .count_analyzed();
  };
  const std::uint64_t warm_up_count = count_analyzed(std::nullopt);
  for (const std::size_t changed_index : {0, 1234, 5000, 7777, 9999}) {
    EXPECT_LE(count_analyzed(changed_index), warm_up_count + 1000) << "changed launch " << changed_index;
  }
}

// Backpressure

std::atomic<std::uint64_t> issued_count;
std::atomic<std::uint64_t> consumed_count;
std::atomic<bool> is_consumer_paused;

void produce_tile(Write<Word> tile, Word sequence_number) { std::ranges::fill(tile, sequence_number); }

void consume_tile(Read<Word> tile, ReadWrite<Word> last_sequence_number) {
  is_consumer_paused.wait(true);
  if (tile.front() != last_sequence_number[0] + 1 || tile.back() != tile.front()) throw Error("dropped or reordered");
  last_sequence_number[0] = tile.front();
  ++consumed_count;
}

/// The first node produces `tile_count` tiles and the last one consumes them. Returns the greatest number of tiles by
/// which the first node's issuing led the consumer.
std::uint64_t run_pipeline(const ClusterConfig& config, std::size_t tile_size, Word tile_count) {
  issued_count = consumed_count = 0;
  std::uint64_t max_lead = 0;
  const ClusterResult result = run_cluster(config, [&](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition tiles = runtime.create_partition(std::vector<std::size_t>{tile_size, 1});
    const auto field = runtime.create_field<Word>("pipeline", tiles);
    for (Word sequence_number = 1; sequence_number <= tile_count; ++sequence_number) {
      runtime.launch<produce_tile>(field[tiles[0]], sequence_number);
      runtime.launch<consume_tile>(field[tiles[0]], field[tiles[1]]);
      if (node.index == 0)
        max_lead = std::max(max_lead, ++issued_count - std::min(sequence_number, consumed_count.load()));
    }
    EXPECT_EQ(runtime.read(field[tiles[1]]), std::vector{tile_count});
  });
  for (const NodeResult& node : result.nodes) EXPECT_EQ(node.error, "");
  EXPECT_EQ(consumed_count, tile_count);
  return max_lead;
}

TEST(Backpressure, SlowAnalysisBlocksIssuing) {
  for (const std::uint32_t node_count : {1, 2}) {
    ClusterConfig config = create_config(node_count, 2);
    config.options.window_size = 64;
    config.options.window_bytes = config.options.peer_credit_bytes = 4096;
    config.configure_node = [](NodeContext& context) {
      if (context.options.node_index + 1 < context.options.node_count) return;
      context.options.is_replay_disabled = true;
      context.options.analysis_delay = std::chrono::microseconds(100);
    };
    // The bound allows for both windows, the credit, and launches that are buffered until their fragment ends.
    EXPECT_LT(run_pipeline(config, 64, 10'000), 2500U) << "node_count " << node_count;
  }
}

std::vector<double> create_samples(Read<Word> /*tile*/) { return std::vector<double>(5 * mebibyte, 1); }

// Each value exceeds the window, and has no credit until its receiver reaches the fragment that consumes it.
TEST(Backpressure, LargeFuturesThatCrossInOneFragmentDoNotDeadlock) {
  ClusterConfig config = create_config(2);
  config.options.mean_fragment_length = 4096;
  config.timeout = std::chrono::seconds(30);
  check_against_sequential(config, [](Node& node) {
    Runtime& runtime = node.runtime;
    const Ring ring(node, 2);
    const auto first = runtime.launch<create_samples>(ring.fields[0][ring.tiles[0]]);
    const auto second = runtime.launch<create_samples>(ring.fields[0][ring.tiles[1]]);
    node.observe_checksum();
    runtime.launch<absorb_samples>(ring.fields[0][ring.tiles[1]], first, node.create_id());
    runtime.launch<absorb_samples>(ring.fields[0][ring.tiles[0]], second, node.create_id());
    node.observe_checksum();
  });
}

using SlowConsumer = ::testing::TestWithParam<std::tuple<std::uint32_t, std::size_t>>;

// Without backpressure, the large tiles would take 1.2 GiB, and all launches of the small ones would be issued.
TEST_P(SlowConsumer, BlocksTheProducerWithBoundedMemory) {
  const auto [worker_count, tile_size] = GetParam();
  const Word tile_count = tile_size == 1 ? 1'000'000 : 20'000;
  const std::int64_t baseline_bytes = measure_resident_bytes();
  issued_count = 0;
  is_consumer_paused = true;
  const std::jthread observer([&] {
    for (std::uint64_t previous_count = 0; issued_count == 0 || issued_count != previous_count;) {
      previous_count = issued_count;
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
    }
    EXPECT_LT(issued_count, tile_count / 2);
    EXPECT_LT(measure_resident_bytes() - baseline_bytes, 128 * mebibyte);
    is_consumer_paused = false;
    is_consumer_paused.notify_all();
  });
  EXPECT_LT(run_pipeline(create_config(2, worker_count), tile_size, tile_count), tile_count / 2);
}

INSTANTIATE_TEST_SUITE_P(, SlowConsumer, ::testing::Combine(::testing::Values(1, 3), ::testing::Values(1, 8192)));

}  // namespace
}  // namespace reprise::testing
