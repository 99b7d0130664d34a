// The minimum and maximum operations of IEEE 754-2019, which every reduction uses.
//
// If an operand is a NaN, the result is the positive quiet NaN with no payload, and -0 is less than +0. So the order in
// which values are combined never changes a bit of the result. The comparisons are on integers, and therefore
// unaffected by -ffast-math, flush-to-zero modes and floating-point traps.
#pragma once

#include <bit>
#include <cstdint>
#include <limits>
#include <type_traits>

namespace reprise {
namespace detail {

template <bool IsMinimum, class T>
constexpr T select_extreme(T left, T right) {
  if constexpr (std::is_integral_v<T>) {
    return (left < right) == IsMinimum ? left : right;
  } else {
    static_assert(std::is_same_v<T, float> || std::is_same_v<T, double>, "expected an integer, float or double");
    using Bits = std::conditional_t<sizeof(T) == 4, std::int32_t, std::int64_t>;
    constexpr Bits magnitude_mask = std::numeric_limits<Bits>::max();
    constexpr Bits quiet_bit = Bits{1} << (std::numeric_limits<T>::digits - 2);
    constexpr Bits infinity = magnitude_mask & ~(2 * quiet_bit - 1);
    const auto get_order = [](Bits bits) { return bits < 0 ? bits ^ magnitude_mask : bits; };
    const auto left_bits = std::bit_cast<Bits>(left);
    const auto right_bits = std::bit_cast<Bits>(right);
    const bool has_nan = (left_bits & magnitude_mask) > infinity || (right_bits & magnitude_mask) > infinity;
    const Bits selected = (get_order(left_bits) < get_order(right_bits)) == IsMinimum ? left_bits : right_bits;
    return std::bit_cast<T>(has_nan ? infinity | quiet_bit : selected);
  }
}

}  // namespace detail

template <class T>
constexpr T minimum(T left, T right) {
  return detail::select_extreme<true>(left, right);
}

template <class T>
constexpr T maximum(T left, T right) {
  return detail::select_extreme<false>(left, right);
}

}  // namespace reprise
