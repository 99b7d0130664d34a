#pragma once

#include <cstddef>
#include <span>

#include "reprise/data.hpp"
#include "reprise/task.hpp"

namespace reprise {

inline bool is_reduction(Privilege privilege) { return privilege >= Privilege::sum && privilege <= Privilege::max; }
inline Reduction get_reduction(Privilege privilege) {
  return static_cast<Reduction>(static_cast<int>(privilege) - static_cast<int>(Privilege::sum));
}

/// Calls `visit(T{})` with the type of `scalar`, if that can be reduced.
template <class Visitor>
void visit_scalar(ScalarType scalar, const Visitor& visit) {
  if (scalar == ScalarType::float32) visit(float{});
  if (scalar == ScalarType::float64) visit(double{});
  if (scalar == ScalarType::int32) visit(std::int32_t{});
  if (scalar == ScalarType::int64) visit(std::int64_t{});
  if (scalar == ScalarType::uint32) visit(std::uint32_t{});
  if (scalar == ScalarType::uint64) visit(std::uint64_t{});
}

/// Whether a sum of `scalar` is checked for overflow.
inline bool can_overflow(ScalarType scalar) {
  bool is_checked = false;
  visit_scalar(scalar, [&]<class T>(T) { is_checked = detail::is_sum_checked<T>; });
  return is_checked;
}

/// Fills `values` with the value that leaves every operand unchanged.
void fill_identity(Reduction reduction, ScalarType scalar, std::span<std::byte> values);
/// Folds each scalar of `operands` into the corresponding one of `values`. Neither needs to be aligned. Throws Error
/// if an integer sum overflows.
void fold_values(Reduction reduction, ScalarType scalar, std::span<std::byte> values, const void* operands);
/// The same for each element of `operand_arrays` in turn. It suits many short arrays. Returns false if the
/// total of an integer sum overflows.
[[nodiscard]] bool fold_arrays(Reduction reduction, ScalarType scalar, std::span<std::byte> values,
                               std::span<const char* const> operand_arrays);

}  // namespace reprise
