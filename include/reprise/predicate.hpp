// The condition of a predicated launch.
#pragma once

#include <type_traits>
#include <utility>

#include "reprise/data.hpp"
#include "reprise/future.hpp"

namespace reprise {

template <class T>
struct PredicateWithDefault;

/// False if the magnitude of the future's value is at most `threshold`, and true otherwise, for a NaN too. The value is
/// a bool or a number; of a std::array of numbers, the first counts.
struct Predicate {
  template <class T>
  Predicate(const Future<T>& future, double threshold = 0) : future(future), threshold(threshold) {
    static_assert(std::is_same_v<T, bool> || scalar_type_of<T> != ScalarType::none,
                  "a predicate is a future of bool, float, double, a 32-bit or 64-bit integer, or an array of numbers");
  }
  /// For Runtime::launch_dynamic, which checks the type of `future`.
  Predicate(DynamicFuture future, double threshold) : future(std::move(future)), threshold(threshold) {}

  /// Makes `result` the result of each skipped task, in place of zero or an empty vector.
  template <class T>
  [[nodiscard]] PredicateWithDefault<T> with_default(T result) const {
    return {*this, std::move(result)};
  }

  DynamicFuture future;
  double threshold = 0;
};

template <class T>
struct PredicateWithDefault {
  Predicate predicate;
  T default_result;
};

}  // namespace reprise
