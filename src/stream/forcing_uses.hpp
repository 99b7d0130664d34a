#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <limits>
#include <map>

namespace reprise {

/// The model times from `first` to `last`.
struct TimeInterval {
  double first = -std::numeric_limits<double>::infinity();
  double last = std::numeric_limits<double>::infinity();
};

/// The latest calls of load_forcing for one series.
struct ForcingUse {
  static constexpr std::size_t max_time_count = 64;

  std::deque<std::pair<std::uint64_t, double>>
      times;  ///< Each after the position of its launch. The last is the latest.
  /// Once their tasks have finished, returns the times around the latest for which this machine needs no other copy of
  /// a file.
  std::function<TimeInterval()> find_copy_interval;
};

/// By a hash of the series, which is equal on all nodes.
using ForcingUses = std::map<std::uint64_t, ForcingUse>;

}  // namespace reprise
