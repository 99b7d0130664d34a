// Minima and maxima have the same bits in every order. This file is compiled with -ffast-math, as a model's may be.
#include <gmock/gmock.h>

#include <algorithm>
#include <bit>

#include "runtime/modes.hpp"

namespace reprise::testing {
namespace {

using Words = std::vector<Word>;

constexpr Word sign = Word{1} << 63;
constexpr Word one = 0x3ff0000000000000;
constexpr Word two = 0x4000000000000000;
constexpr Word infinity = 0x7ff0000000000000;
constexpr Word canonical_nan = 0x7ff8000000000000;
constexpr Word signaling_nan = infinity | 5;
constexpr Word subnormal = 1;

struct Case {
  Words operands;
  Word minimum;
  Word maximum;
};

const std::array cases{Case{{one, two, sign | canonical_nan}, canonical_nan, canonical_nan},
                       Case{{signaling_nan, canonical_nan | 7, sign | infinity}, canonical_nan, canonical_nan},
                       Case{{sign | signaling_nan}, canonical_nan, canonical_nan},
                       Case{{0, sign}, sign, 0},
                       Case{{subnormal, 0, sign | subnormal}, sign | subnormal, subnormal},
                       Case{{sign | one, sign | two}, sign | two, sign | one},
                       Case{{infinity, one, sign | infinity}, sign | infinity, infinity}};

double get_operand(std::span<const Word> operands, PointIndex point) {
  return std::bit_cast<double>(operands[point.value]);
}

template <class View>
void accumulate_operands(View output, std::span<const Word> operands) {
  for (const Word operand : operands) output.accumulate(0, std::bit_cast<double>(operand));
}

/// Calls `check(operands, expected case)` for every order of the operands of every case.
template <class Check>
void for_each_order(const Check& check) {
  for (const Case& expected : cases) {
    Words operands = expected.operands;
    std::ranges::sort(operands);
    do {
      check(operands, expected);
    } while (std::ranges::next_permutation(operands).found);
  }
}

using MinMax = ModeTest;
INSTANTIATE_FOR_ALL_MODES(MinMax);

TEST_P(MinMax, OfFuturesDoNotDependOnTheOrder) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    for_each_order([&](const Words& operands, const Case& expected) {
      const auto values = runtime.launch_index<get_operand>(operands.size(), operands, point_index);
      EXPECT_EQ(std::bit_cast<Word>(runtime.wait(runtime.reduce(Reduction::min, values))), expected.minimum);
      EXPECT_EQ(std::bit_cast<Word>(runtime.wait(runtime.reduce(Reduction::max, values))), expected.maximum);
    });
  });
}

TEST_P(MinMax, OfFieldElementsDoNotDependOnTheOrder) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    const Partition tiles = runtime.create_partition(2, 2);
    const auto field = runtime.create_field<double>("extremes", tiles);
    for_each_order([&](const Words& operands, const Case& expected) {
      runtime.write(field[tiles.get_whole()], std::vector(2, std::bit_cast<double>(operands[0])));
      runtime.launch<accumulate_operands<Min<double>>>(field[tiles[0]], std::span(operands).subspan(1));
      runtime.launch<accumulate_operands<Max<double>>>(field[tiles[1]], std::span(operands).subspan(1));
      const std::vector<double> extremes = runtime.read(field[tiles.get_whole()]);
      EXPECT_EQ(std::bit_cast<Word>(extremes[0]), expected.minimum);
      EXPECT_EQ(std::bit_cast<Word>(extremes[1]), expected.maximum);
    });
  });
}

TEST(MinMaxOfFloats, PropagatesNanAndOrdersZeros) {
  const auto combine = [](float (*operation)(float, float), std::uint32_t left, std::uint32_t right) {
    return std::bit_cast<std::uint32_t>(operation(std::bit_cast<float>(left), std::bit_cast<float>(right)));
  };
  const volatile std::uint32_t negative_zero = 0x80000000;
  EXPECT_EQ(combine(minimum, 0, negative_zero), 0x80000000);
  EXPECT_EQ(combine(maximum, negative_zero, 0), 0U);
  EXPECT_EQ(combine(minimum, negative_zero, 0xffc00001), 0x7fc00000U);
  EXPECT_EQ(combine(maximum, 0x7f800001, negative_zero), 0x7fc00000U);
}

}  // namespace
}  // namespace reprise::testing
