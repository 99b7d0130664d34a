// Reductions and gathers of the values of futures.
#pragma once

#include <algorithm>
#include <optional>

#include "data/reduction.hpp"
#include "stream/future_state.hpp"

namespace reprise {

/// The argument of Call::combine.
std::uint64_t hash_combination(std::optional<Reduction> reduction, std::span<detail::FutureHeader* const> futures);
/// Folds `values`, which have `size` bytes each, from the first to the last. There must be at least one.
std::string fold_sequence(Reduction reduction, ScalarType scalar, std::size_t size,
                          std::span<const char* const> values);
/// Folds or concatenates `entries` in key order.
std::string combine_entries(std::optional<Reduction> reduction, ElementType type, std::string entries);

/// Returns a function that folds the scalars of its second argument into those of its first.
inline auto create_fold(Reduction reduction, ScalarType scalar) {
  return [=](std::string& total, std::string_view part) {
    fold_values(reduction, scalar, std::as_writable_bytes(std::span(total).first(std::min(total.size(), part.size()))),
                part.data());
  };
}

/// Copies the `value` of a read to the program. Throws Error if their sizes differ.
void copy_read_result(std::string_view value, std::span<std::byte> destination);

}  // namespace reprise
