#include "data/reduction.hpp"

#include <limits>

#include "reprise/detail/values.hpp"
#include "reprise/min_max.hpp"

namespace reprise {
namespace {

template <class T>
T get_identity(Reduction reduction) {
  using Limits = std::numeric_limits<T>;
  if constexpr (std::is_floating_point_v<T>) {
    // x + -0.0 is x for every x; x + 0.0 is not when x is -0.0.
    if (reduction == Reduction::sum) return -T{0};
    return reduction == Reduction::min ? Limits::infinity() : -Limits::infinity();
  } else {
    if (reduction == Reduction::sum) return 0;
    return reduction == Reduction::min ? Limits::max() : Limits::min();
  }
}

template <class T>
T fold_scalar(Reduction reduction, T value, T operand) {
  if (reduction == Reduction::min) return minimum(value, operand);
  if (reduction == Reduction::max) return maximum(value, operand);
  return detail::add_to_element(value, operand);
}

/// Only the total must be in range, so the order of the operands is irrelevant.
template <class T>
bool add_exactly(std::byte* value, std::span<const char* const> operand_arrays, std::size_t offset) {
  __int128_t total = detail::load_value<T>(value);
  for (const char* operands : operand_arrays) total += detail::load_value<T>(operands + offset);
  detail::store_value(value, static_cast<T>(total));
  return total == static_cast<T>(total);
}

}  // namespace

void fill_identity(Reduction reduction, ScalarType scalar, std::span<std::byte> values) {
  visit_scalar(scalar, [=]<class T>(T) {
    const T identity = get_identity<T>(reduction);
    for (std::size_t offset = 0; offset < values.size(); offset += sizeof(T)) {
      detail::store_value(&values[offset], identity);
    }
  });
}

void fold_values(Reduction reduction, ScalarType scalar, std::span<std::byte> values, const void* operands) {
  visit_scalar(scalar, [=]<class T>(T) {
    for (std::size_t offset = 0; offset < values.size(); offset += sizeof(T)) {
      const T operand = detail::load_value<T>(static_cast<const std::byte*>(operands) + offset);
      detail::store_value(&values[offset], fold_scalar(reduction, detail::load_value<T>(&values[offset]), operand));
    }
  });
}

bool fold_arrays(Reduction reduction, ScalarType scalar, std::span<std::byte> values,
                 std::span<const char* const> operand_arrays) {
  bool is_in_range = true;
  visit_scalar(scalar, [=, &is_in_range]<class T>(T) {
    for (std::size_t offset = 0; offset < values.size(); offset += sizeof(T)) {
      if constexpr (detail::is_sum_checked<T>) {
        if (reduction == Reduction::sum) {
          is_in_range &= add_exactly<T>(&values[offset], operand_arrays, offset);
          continue;
        }
      }
      T total = detail::load_value<T>(&values[offset]);
      for (const char* operands : operand_arrays)
        total = fold_scalar(reduction, total, detail::load_value<T>(operands + offset));
      detail::store_value(&values[offset], total);
    }
  });
  return is_in_range;
}

}  // namespace reprise
