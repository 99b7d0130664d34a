// Sums that overflow, skipped reductions and subsets of other grids give an exact result or an error.
#include <gmock/gmock.h>

#include <bit>
#include <cfenv>
#include <limits>
#include <set>

#include "runtime/modes.hpp"

namespace reprise::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr const char* overflow_message = "a sum reduction overflows";

template <class T>
T return_value(T value) {
  return value;
}
template <class T>
void add_value(Sum<T> totals, T value) {
  totals.accumulate(0, value);
}
void add_twice(Sum<int> totals, int value) {
  for (int repeat = 0; repeat < 2; ++repeat) totals.accumulate(0, value);
}
std::array<int, 2> return_pair(int value) { return {1, value}; }
template <class View>
void accumulate_one(View values) {
  values.accumulate(0, 1);
}

template <class T>
Future<T> sum_values(Runtime& runtime, const std::vector<T>& values) {
  std::vector<Future<T>> futures;
  for (std::size_t index = 0; index < values.size(); ++index)
    futures.push_back(
        runtime.launch_at<return_value<T>>(Placement{static_cast<std::uint32_t>(index), 3}, values[index]));
  return runtime.reduce(Reduction::sum, futures);
}

Future<int> create_overflow(Runtime& runtime) {
  return runtime.reduce(Reduction::sum, runtime.launch_index<return_value<int>>(4, 1 << 30));
}

class ExactValues : public ModeTest {
 protected:
  static void expect_overflow_failure(const Program& program) {
    EXPECT_THAT(run_cluster(GetParam().config, program).nodes,
                Contains(::testing::Field(&NodeResult::error, HasSubstr(overflow_message))));
  }

  template <class T>
  static void check_sums() {
    constexpr T max = std::numeric_limits<T>::max();
    run_program([](Node& node) {
      const auto throws_overflow = ThrowsMessage<Error>(HasSubstr(overflow_message));
      const Future<T> total = sum_values<T>(node.runtime, {max, 0, 1});
      EXPECT_THAT([&] { node.runtime.wait(total); }, throws_overflow);
      EXPECT_EQ(node.runtime.wait(sum_values<T>(node.runtime, {max - 1, 0, 1})), T{max});
      if constexpr (std::is_signed_v<T>) {
        EXPECT_EQ(node.runtime.wait(sum_values<T>(node.runtime, {max, max, -max})), T{max});
        const Future<T> negative_total = sum_values<T>(node.runtime, {-max, -1, -1});
        EXPECT_THAT([&] { node.runtime.wait(negative_total); }, throws_overflow);
      }
    });
    expect_overflow_failure([](Node& node) {
      const Partition tiles = node.runtime.create_partition(4, 4);
      const auto totals = node.runtime.create_field<T>("totals", tiles);
      node.runtime.launch_index<add_value<T>>(4, totals[tiles[3]], T{max / 3});
    });
  }
};
INSTANTIATE_FOR_ALL_MODES(ExactValues);

TEST_P(ExactValues, IntegerSumIsExactOrAnError) {
  check_sums<std::int32_t>();
  check_sums<std::int64_t>();
  check_sums<std::uint32_t>();
}

TEST_P(ExactValues, SumOfUnsigned64BitIntegersIsModular) {
  run_program([](Node& node) { EXPECT_EQ(node.runtime.wait(sum_values<Word>(node.runtime, {~Word{0}, 2, 3})), 4U); });
}

TEST_P(ExactValues, EachConsumerOfAnOverflowFails) {
  expect_overflow_failure([](Node& node) { node.runtime.launch<return_value<int>>(create_overflow(node.runtime)); });
  expect_overflow_failure(
      [](Node& node) { node.runtime.launch_if<return_value<int>>(create_overflow(node.runtime), 1); });
  expect_overflow_failure([](Node& node) { node.runtime.gather(std::vector{create_overflow(node.runtime)}); });
  expect_overflow_failure(
      [](Node& node) { node.runtime.reduce(Reduction::max, std::vector{create_overflow(node.runtime)}); });
  expect_overflow_failure([](Node& node) {
    node.runtime.wait(node.runtime.reduce(Reduction::sum, node.runtime.launch_index<return_pair>(4, 1 << 30)));
  });
}

TEST_P(ExactValues, OverflowWithinATaskFails) {
  expect_overflow_failure([](Node& node) {
    const Partition tiles = node.runtime.create_partition(1, 1);
    node.runtime.launch<add_twice>(node.runtime.create_field<int>("totals", tiles)[tiles[0]], 1 << 30);
  });
}

TEST_P(ExactValues, SkippedReductionChangesNoBit) {
  run_program([](Node& node) {
    using Bits = std::array<Word, 5>;
    using Values = std::array<double, 5>;
    const Bits bits{0x7ff80000000007a2, 0xfff0000000000005, 0, Word{1} << 63, 1};
    Runtime& runtime = node.runtime;
    const Partition tiles = runtime.create_partition(bits.size(), bits.size());
    const auto elements = runtime.create_field<double>("field", tiles)[tiles.get_whole()];
    const auto values = std::bit_cast<Values>(bits);
    runtime.write(elements, std::vector(values.begin(), values.end()));
    const Future<int> zero = runtime.launch<return_value<int>>(0);
    std::fesetround(FE_DOWNWARD);  // Then 0.0 + -0.0 is -0.0.
    runtime.launch_if<accumulate_one<Sum<double>>>(zero, elements);
    runtime.launch_if<accumulate_one<Min<double>>>(zero, elements);
    runtime.launch_index_if<accumulate_one<Max<double>>>(zero, 3, elements);
    std::fesetround(FE_TONEAREST);
    Values result{};
    std::ranges::copy(runtime.read(elements), result.begin());
    EXPECT_EQ(std::bit_cast<Bits>(result), bits);
  });
}

TEST_P(ExactValues, SubsetOfAnotherGridNamesTheSameCellsOrIsRefused) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const auto throws_mismatch = ThrowsMessage<Error>(HasSubstr("numbers its cells differently"));
    const Partition grid = runtime.create_grid({{4, 2, 1}, {2, 1, 1}});
    const Subset box = runtime.create_box(grid, {1, 1}, {3, 2});
    const Partition work_grid = runtime.create_grid({{4, 2, 1}, {2, 1, 1}}, Stencil::local);
    for (const Partition& other : {work_grid, runtime.create_grid({{4, 1}, {2, 2}}), runtime.create_grid({{8, 2}}),
                                   runtime.create_grid({{5, 2}, {2, 1}})}) {
      const auto field = runtime.create_field<int>("other", other);
      EXPECT_THAT([&] { runtime.read(field[box]); }, throws_mismatch);
      EXPECT_THAT([&] { runtime.write(field[box], std::vector{1, 2}); }, throws_mismatch);
      EXPECT_THAT([&] { runtime.launch_index<add_value<int>>(2, field[grid], 1); }, throws_mismatch);
      EXPECT_THAT(runtime.read(field[runtime.create_range(0, 4)]), ElementsAre(0, 0, 0, 0));
    }
    const auto work_array = runtime.create_field<int>("work", work_grid);
    EXPECT_THAT([&] { runtime.read(work_array[grid.get_whole()]); }, throws_mismatch);
    const auto plain = runtime.create_field<int>("plain", runtime.create_partition(8, 1));
    EXPECT_THAT([&] { runtime.read(plain[box]); }, throws_mismatch);

    const Partition wide_grid = runtime.create_grid({{4, 2, 2, true}, {2, 1}}, Stencil::star);
    const auto wide = runtime.create_field<int>("wide", wide_grid);
    runtime.write(wide[runtime.create_box(wide_grid, {0, 0}, {4, 2})], std::vector{1, 2, 3, 4, 5, 6, 7, 8});
    EXPECT_THAT(runtime.read(wide[box]), ElementsAre(6, 7));
    EXPECT_THAT(runtime.read(wide[grid[1]]), ElementsAre(3, 4, 7, 8));
    EXPECT_THAT(runtime.read(wide[runtime.create_box(runtime.create_grid({{4, 1}, {2, 1}}), {0, 0}, {2, 1})]),
                ElementsAre(1, 2));
  });
}

TEST(Checksum, DistinguishesSmallTilesOfIntegers) {
  const ClusterResult result = run_cluster(create_sequential_config(), [](Node& node) {
    for (std::size_t tile_size = 1; tile_size <= 16; ++tile_size) {
      const Partition tiles = node.runtime.create_partition(2 * tile_size, 2);
      const Field<std::uint8_t> flags = node.runtime.create_field<std::uint8_t>("flags", tiles);
      // Two tiles that are equal collide with two others if their bytes differ as their seeds do.
      std::set<std::vector<std::uint8_t>> states;
      for (std::size_t pair = 0; pair < tile_size * tile_size; ++pair) {
        for (std::uint8_t bits = 0; bits < 64; ++bits) {
          std::vector<std::uint8_t> values(2 * tile_size);
          for (const std::size_t offset : {std::size_t{0}, tile_size}) {
            values[offset + pair / tile_size] = bits / 8;
            values[offset + pair % tile_size] = bits % 8;
          }
          states.insert(values);
        }
      }
      std::set<std::uint64_t> checksums;
      for (const std::vector<std::uint8_t>& values : states) {
        node.runtime.write(flags[tiles.get_whole()], values);
        checksums.insert(node.runtime.compute_checksum());
      }
      EXPECT_EQ(checksums.size(), states.size()) << tile_size;
      node.runtime.destroy(flags);
    }
  });
  EXPECT_EQ(result.nodes[0].error, "");
}

}  // namespace
}  // namespace reprise::testing
