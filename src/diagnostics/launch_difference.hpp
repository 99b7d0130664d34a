#pragma once

#include <string>

#include "data/launch.hpp"
#include "diagnostics/documents.hpp"

namespace reprise {

/// The first part in which two unequal launches differ.
struct LaunchDifference {
  MismatchKind kind = MismatchKind::task;
  std::size_t access_index = 0;
};

LaunchDifference find_difference(LaunchView actual, LaunchView expected);
/// The fields and subsets of `expected` may have been freed.
std::string describe_difference(const Registry& registry, LaunchView actual, LaunchView expected);

}  // namespace reprise
