#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>

namespace reprise {

/// The model times from `first` to `last`.
struct TimeInterval {
  double first = -std::numeric_limits<double>::infinity();
  double last = std::numeric_limits<double>::infinity();
};

/// The latest load_forcing of one series.
struct ForcingUse {
  std::uint64_t position = 0;  ///< Of its launch.
  double time = 0;
  /// Once its tasks have finished, returns the times for which this machine needs no other copy of a file.
  std::function<TimeInterval()> find_copy_interval;
};

/// By a hash of the series, which is equal on all nodes.
using ForcingUses = std::map<std::uint64_t, ForcingUse>;

}  // namespace reprise
