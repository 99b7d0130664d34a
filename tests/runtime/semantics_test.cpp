// The programming model against hand-computed values. This is what makes the sequential mode a valid oracle.
#include <gmock/gmock.h>

#include <limits>
#include <numeric>

#include "runtime/modes.hpp"

namespace reprise::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Indices = std::vector<std::size_t>;

void assign_sequence(Write<int> output, int first) { std::iota(output.begin(), output.end(), first); }
void assign_first(Write<int> output, int value) { output[0] = value; }
void assign_point(Write<int> output, PointIndex point) { std::ranges::fill(output, static_cast<int>(point.value)); }
void copy_values(Read<int> input, Write<int> output) { std::ranges::copy(input, output.begin()); }
void assign_values(Write<int> output, std::span<const int> values) { std::ranges::copy(values, output.begin()); }
void append_digit(ReadWrite<int> values, int digit) {
  for (int& value : values) value = value * 10 + digit;
}
void append_point(ReadWrite<int> values, PointIndex point) { append_digit(values, static_cast<int>(point.value) + 1); }
void add_neighbour(Read<int> neighbour, ReadWrite<int> tile) { tile[0] += neighbour[0]; }
int sum_values(Read<int> values) { return std::accumulate(values.begin(), values.end(), 0); }
std::vector<int> list_values(Read<int> values) { return {values.begin(), values.end()}; }
int get_answer() { return 42; }
int subtract_values(int first, const int& second) { return first - second; }
std::size_t count_characters(std::string_view text) { return text.size(); }
double get_first(Read<double> values) { return values[0]; }
std::array<int, 2> get_signed_pair(Read<int> values) { return {values[0], -values[0]}; }
template <class View, class T>
void accumulate_values(View output, std::span<const T> values) {
  for (std::size_t index = 0; index < values.size(); ++index) output.accumulate(index % output.size(), values[index]);
}

/// A field of 6 integers in 3 tiles, with the values 1 to 6.
struct Numbers {
  explicit Numbers(Runtime& runtime)
      : tiles(runtime.create_partition(6, 3)), field(runtime.create_field<int>("numbers", tiles)) {
    runtime.launch<assign_sequence>(get_whole(), 1);
  }
  [[nodiscard]] Access<int> get_whole() const { return field[tiles.get_whole()]; }
  Partition tiles;
  Field<int> field;
};

using Semantics = ModeTest;
INSTANTIATE_FOR_ALL_MODES(Semantics);

TEST_P(Semantics, PartitionsCoverTheFieldAndFieldsStartZeroed) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition even = runtime.create_partition(7, 3);
    for (std::size_t tile = 0; tile < 3; ++tile) {
      EXPECT_THAT(even.get_offset(tile + 1) - even.get_offset(tile), ::testing::AnyOf(2U, 3U));
    }
    const Partition uneven = runtime.create_partition(Indices{2, 0, 1, 4});
    const auto field = runtime.create_field<int>("field", even);
    EXPECT_THAT(runtime.read(field[even.get_whole()]), ElementsAre(0, 0, 0, 0, 0, 0, 0));
    runtime.launch_index<assign_point>(4, field[uneven], point_index);
    EXPECT_THAT(runtime.read(field[even.get_whole()]), ElementsAre(0, 0, 2, 3, 3, 3, 3));
    EXPECT_THAT(runtime.read(field[uneven[1]]), IsEmpty());
    runtime.destroy(field);
    EXPECT_THAT(runtime.read(runtime.create_field<int>("recycled", even)[uneven[3]]), ElementsAre(0, 0, 0, 0));
  });
}

TEST_P(Semantics, ViewsFollowTheOrderOfTheIndexList) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Numbers numbers(runtime);
    const auto input = numbers.field[runtime.create_subset(Indices{5, 0, 5})];
    EXPECT_THAT(runtime.read(input), ElementsAre(6, 1, 6));
    runtime.launch<copy_values>(input, numbers.field[runtime.create_subset(Indices{4, 2, 1})]);
    EXPECT_THAT(runtime.read(numbers.get_whole()), ElementsAre(1, 6, 1, 4, 6, 6));
  });
}

TEST_P(Semantics, OverlappingWritesApplyInProgramOrder) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Numbers numbers(runtime);
    runtime.launch<append_digit>(numbers.field[runtime.create_range(1, 5)], 7);
    runtime.launch_at<append_digit>(numbers.tiles.get_placement(2), numbers.field[numbers.tiles[0]], 8);
    runtime.write(numbers.field[runtime.create_subset(Indices{5, 2})], std::vector{-1, -2});
    runtime.launch<append_digit>(numbers.field[runtime.create_subset(Indices{4, 1, 2})], 9);
    EXPECT_THAT(runtime.read(numbers.get_whole()), ElementsAre(18, 2789, -11, 47, 579, -1));
  });
}

TEST_P(Semantics, PartialWriteKeepsTheOtherElements) {
  run_program([](Node& node) {
    const Numbers numbers(node.runtime);
    node.runtime.launch<assign_first>(numbers.field[node.runtime.create_subset(Indices{3, 0, 5})], 9);
    node.runtime.launch_at<assign_first>(numbers.tiles.get_placement(0), numbers.field[numbers.tiles[2]], 8);
    EXPECT_THAT(node.runtime.read(numbers.get_whole()), ElementsAre(1, 2, 3, 9, 8, 6));
  });
}

TEST_P(Semantics, IndexLaunchMeansTheEquivalentLoop) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Numbers numbers(runtime);
    const Partition& tiles = numbers.tiles;
    const SubsetList previous_tiles = runtime.create_subset_list(std::vector{tiles[2], tiles[0], tiles[1]});
    runtime.launch_index<add_neighbour>(3, numbers.field[previous_tiles], numbers.field[tiles]);
    EXPECT_THAT(runtime.read(numbers.get_whole()), ElementsAre(6, 2, 9, 4, 14, 6));
    runtime.launch_index<append_point>(3, numbers.field[tiles[1]], point_index);
    runtime.launch_index<append_point>(0, numbers.field[tiles[1]], point_index);
    EXPECT_THAT(runtime.read(numbers.field[tiles[1]]), ElementsAre(9123, 4123));
  });
}

TEST_P(Semantics, FieldReductionsCombineWithTheCurrentValues) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Numbers numbers(runtime);
    const auto ends = numbers.field[runtime.create_subset(Indices{5, 0})];
    runtime.launch<accumulate_values<Sum<int>, int>>(ends, std::vector{10, 20, 100});
    runtime.launch<accumulate_values<Min<int>, int>>(numbers.get_whole(), std::vector{7, 9, -3});
    EXPECT_THAT(runtime.read(numbers.get_whole()), ElementsAre(7, 2, -3, 4, 5, 116));
    runtime.launch<accumulate_values<Max<int>, int>>(numbers.get_whole(), std::vector{1, 8});
    EXPECT_THAT(runtime.read(numbers.get_whole()), ElementsAre(7, 8, -3, 4, 5, 116));
  });
}

// 1e16 + 1 rounds to 1e16, so these terms sum to 1 in program order and to 0 or 2 in other orders.
constexpr std::array ordered_terms{1.0, 1e16, -1e16, 1.0};

TEST_P(Semantics, FloatingPointSumsFoldInProgramOrder) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition tiles = runtime.create_partition(4, 4);
    const auto terms = runtime.create_field<double>("terms", tiles);
    const auto total = runtime.create_field<double>("total", tiles)[tiles[0]];
    runtime.write(terms[tiles.get_whole()], ordered_terms);
    EXPECT_EQ(runtime.wait(runtime.reduce(Reduction::sum, runtime.launch_index<get_first>(4, terms[tiles]))), 1.0);
    std::vector<Future<double>> futures;
    for (std::size_t tile = 4; tile-- > 0;) futures.push_back(runtime.launch<get_first>(terms[tiles[tile]]));
    std::swap(futures[0], futures[2]);  // 1e16, -1e16, 1, 1
    EXPECT_EQ(runtime.wait(runtime.reduce(Reduction::sum, futures)), 2.0);

    for (std::size_t tile = 0; tile < 4; ++tile) {
      runtime.launch_at<accumulate_values<Sum<double>, double>>(tiles.get_placement(3 - tile), total,
                                                                std::vector{ordered_terms[tile]});
    }
    EXPECT_THAT(runtime.read(total), ElementsAre(1.0));
    // The private buffer sums to 0 before it is folded into the field.
    runtime.launch<accumulate_values<Sum<double>, double>>(total, std::vector{1e16, -1e16});
    EXPECT_THAT(runtime.read(total), ElementsAre(1.0));
  });
}

TEST_P(Semantics, ReductionLeavesElementsWithoutContributionUnchanged) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition tiles = runtime.create_partition(3, 3);
    const auto values = runtime.create_field<double>("values", tiles)[tiles.get_whole()];
    const double infinity = std::numeric_limits<double>::infinity();
    runtime.write(values, std::vector{infinity, -infinity, -0.0});
    runtime.launch<accumulate_values<Min<double>, double>>(values, std::vector<double>{});
    runtime.launch<accumulate_values<Max<double>, double>>(values, std::vector<double>{});
    runtime.launch<accumulate_values<Sum<double>, double>>(values, std::vector<double>{});
    EXPECT_THAT(runtime.read(values), ElementsAre(infinity, -infinity, 0.0));
  });
}

TEST_P(Semantics, FuturesCarryValuesBetweenTasks) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Numbers numbers(runtime);
    const Future<int> last_sum = runtime.launch<sum_values>(numbers.field[numbers.tiles[2]]);
    const Future<int> difference = runtime.launch<subtract_values>(runtime.launch<get_answer>(), last_sum);
    runtime.launch<assign_sequence>(numbers.field[numbers.tiles[0]], difference);
    runtime.launch<assign_values>(numbers.field[numbers.tiles[2]],
                                  runtime.launch<list_values>(numbers.field[numbers.tiles[0]]));
    EXPECT_THAT(runtime.read(numbers.get_whole()), ElementsAre(31, 32, 3, 4, 31, 32));
    EXPECT_EQ(runtime.wait(last_sum), 11);
    EXPECT_EQ(runtime.wait(last_sum), 11);
    EXPECT_EQ(runtime.wait(runtime.launch<count_characters>(std::string("coast"))), 5U);
  });
}

TEST_P(Semantics, FuturesAreReducedAndGathered) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Numbers numbers(runtime);
    const auto tiles = numbers.field[numbers.tiles];
    const FutureList<int> sums = runtime.launch_index<sum_values>(3, tiles);
    const Future<int> minimum = runtime.reduce(Reduction::min, sums);
    const Future<int> maximum = runtime.reduce(Reduction::max, sums);
    EXPECT_THAT(runtime.wait(runtime.gather(sums)), ElementsAre(3, 7, 11));
    EXPECT_THAT(runtime.wait(runtime.gather(std::vector{maximum, minimum, maximum})), ElementsAre(11, 3, 11));
    EXPECT_EQ(runtime.wait(runtime.reduce(Reduction::sum, std::vector{minimum, maximum, minimum})), 17);
    EXPECT_THAT(runtime.wait(runtime.gather(runtime.launch_index<list_values>(3, tiles))),
                ElementsAre(1, 2, 3, 4, 5, 6));
    EXPECT_THAT(runtime.wait(runtime.reduce(Reduction::max, runtime.launch_index<get_signed_pair>(3, tiles))),
                ElementsAre(5, -1));
  });
}

TEST_P(Semantics, ReusedFutureMemoryKeepsNoEarlierState) {
  constexpr int future_count = 10'000;    // More than the pool holds.
  std::array<Future<int>, 16> survivors;  // Released on this thread, after their runtimes and threads have ended.
  run_program([&](Node& node) {
    Runtime& runtime = node.runtime;
    for (int round = 0; round < 3; ++round) {
      std::vector<Future<int>> futures(future_count);
      for (std::uint32_t index = 0; index < futures.size(); ++index)
        futures[index] = runtime.launch_at<subtract_values>(Placement{index % 3, 3}, round, 1);
      EXPECT_EQ(runtime.wait(runtime.reduce(Reduction::sum, futures)), future_count * (round - 1));
      EXPECT_EQ(runtime.wait(futures.back()), round - 1);
      survivors.at(node.index) = futures.front();
    }
  });
}

TEST_P(Semantics, ArgumentsAreCopiedAtTheLaunch) {
  run_program([](Node& node) {
    const Numbers numbers(node.runtime);
    std::vector values{7, 8};
    node.runtime.launch<assign_values>(numbers.field[numbers.tiles[2]], values);
    values = {9, 10};
    node.runtime.write(numbers.field[numbers.tiles[1]], values);
    values = {0, 0};
    EXPECT_THAT(node.runtime.read(numbers.get_whole()), ElementsAre(1, 2, 9, 10, 7, 8));
  });
}

TEST_P(Semantics, DestructionTakesEffectInProgramOrder) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Numbers numbers(runtime);
    const Subset ends = runtime.create_subset(Indices{0, 5});
    const SubsetList list = runtime.create_subset_list(std::vector{ends, numbers.tiles[0]});
    runtime.destroy(ends);
    runtime.create_subset(Indices{1, 4});
    runtime.destroy(numbers.tiles);
    const FutureList<int> sums = runtime.launch_index<sum_values>(2, numbers.field[list]);
    runtime.destroy(list);
    runtime.destroy(numbers.field);
    const Numbers replacement(runtime);
    runtime.launch<assign_sequence>(replacement.get_whole(), 100);
    EXPECT_THAT(runtime.wait(runtime.gather(sums)), ElementsAre(7, 3));
  });
}

TEST_P(Semantics, ChecksumCoversTheValuesOfLiveFields) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Numbers numbers(runtime);
    const std::uint64_t original = runtime.compute_checksum();
    const Numbers second(runtime);
    EXPECT_NE(runtime.compute_checksum(), original);
    runtime.destroy(second.field);
    EXPECT_EQ(runtime.compute_checksum(), original);
    runtime.write(numbers.get_whole(), std::vector{3, 4, 1, 2, 5, 6});
    EXPECT_NE(runtime.compute_checksum(), original);
  });
}

TEST_P(Semantics, StatisticsCountEachTaskOnce) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Numbers numbers(runtime);
    for (int step = 0; step < 100; ++step) {
      runtime.wait(runtime.reduce(Reduction::sum, runtime.launch_index<sum_values>(3, numbers.field[numbers.tiles])));
      runtime.mark_time();
    }
    runtime.read(numbers.get_whole());
    const Statistics statistics = runtime.collect_statistics();
    EXPECT_EQ(statistics.tasks_issued, 301U);
    EXPECT_EQ(statistics.tasks_analyzed + statistics.tasks_replayed, 301U);
    const std::vector<double> times = runtime.collect_times();
    EXPECT_EQ(times.size(), 100U);
    EXPECT_TRUE(std::ranges::is_sorted(times));
    EXPECT_THAT(runtime.collect_times(), IsEmpty());
  });
}

class ShiftedClock final : public Clock {
 public:
  explicit ShiftedClock(Duration offset) : offset_(offset) {}
  Duration get_time() override { return get_system_clock().get_time() + offset_; }
  void sleep_for(Duration duration) override { get_system_clock().sleep_for(duration); }

 private:
  Duration offset_;
};

void sleep_on_last_point(PointIndex point) {
  if (point.value == 2) get_system_clock().sleep_for(std::chrono::seconds(1));
}

TEST(TimeMarks, IncludeTheSlowestNodeWhateverTheOriginsOfTheClocks) {
  std::array clocks{ShiftedClock(std::chrono::hours(1)), ShiftedClock(std::chrono::hours(2)), ShiftedClock({})};
  ClusterConfig config = create_config(3);
  config.configure_node = [&](NodeContext& context) { context.clock = &clocks[context.options.node_index]; };
  run_cluster(config, [](Node& node) {
    node.runtime.collect_times();
    node.runtime.mark_time();
    node.runtime.launch_index<sleep_on_last_point>(3, point_index);
    node.runtime.mark_time();
    const std::vector<double> times = node.runtime.collect_times();
    ASSERT_EQ(times.size(), 2U);
    EXPECT_GE(times[1] - times[0], 0.5);
    EXPECT_LE(times[1] - times[0], 200);
  });
}

TEST_P(Semantics, ValuesLargerThanAFrameAreTransferred) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    constexpr std::size_t tile_size = max_frame_bytes / sizeof(int) + 1000;
    const Partition tiles = runtime.create_partition(2 * tile_size, 2);
    const auto field = runtime.create_field<int>("large", tiles);
    std::vector<int> expected(tile_size);
    std::iota(expected.begin(), expected.end(), 5);
    runtime.write(field[tiles[0]], expected);
    runtime.launch<copy_values>(field[tiles[0]], field[tiles[1]]);
    EXPECT_TRUE(runtime.wait(runtime.launch<list_values>(field[tiles[1]])) == expected);
    EXPECT_TRUE(runtime.read(field[tiles[1]]) == expected);
  });
}

}  // namespace
}  // namespace reprise::testing
