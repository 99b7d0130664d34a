#pragma once

#include <algorithm>

#include "platform/clock.hpp"

namespace reprise {

/// Something whose interval follows its own measured cost, so that it takes a bounded share of time on any machine.
struct PacedAction {
  int cost_factor;
  Duration cost{};
  Duration end_time{};

  [[nodiscard]] bool is_due(Duration now) const { return now >= end_time + cost_factor * cost; }
  /// One slow measurement, such as a preemption, moves the cost by a bounded factor.
  void record(Duration start, Duration end) {
    cost += (std::min(end - start, 4 * cost + std::chrono::microseconds(1)) - cost) / 8;
    end_time = end;
  }
};

}  // namespace reprise
