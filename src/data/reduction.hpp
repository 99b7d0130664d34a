#pragma once

#include <cstddef>
#include <span>

#include "reprise/data.hpp"

namespace reprise {

inline bool is_reduction(Privilege privilege) { return privilege >= Privilege::sum && privilege <= Privilege::max; }
inline Reduction get_reduction(Privilege privilege) {
  return static_cast<Reduction>(static_cast<int>(privilege) - static_cast<int>(Privilege::sum));
}

/// Fills `values` with the value that leaves every operand unchanged.
void fill_identity(Reduction reduction, ScalarType scalar, std::span<std::byte> values);
/// Folds each scalar of `operands` into the corresponding one of `values`. Neither needs to be aligned.
void fold_values(Reduction reduction, ScalarType scalar, std::span<std::byte> values, const void* operands);

}  // namespace reprise
