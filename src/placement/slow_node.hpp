#pragma once

#include <cstdint>

namespace reprise {

/// An entry of a list, slowest first. Messages hold no floating-point numbers, so ratios are in percent.
struct SlowNode {
  std::uint32_t node_index = 0;
  std::uint32_t slowdown_percent = 0;
  std::uint32_t gain_percent = 0;  ///< Of wall time, if ordinary machines replace this node and those before it.
};

}  // namespace reprise
