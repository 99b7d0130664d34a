#pragma once

#include <cstdint>
#include <string>

#include "messaging/reduction_pattern.hpp"
#include "tile_exchange/tile_graph.hpp"

namespace reprise::tile_exchange {

/// One way to run the steps. docs/benchmarks.md describes the members.
struct Variant {
  /// `text` has the form `NAME=VALUE,...`. Throws std::invalid_argument.
  Variant(std::string text, const std::vector<Tile>& tiles, NodeLayout layout);

  std::string name;
  std::uint32_t step_count = 200;
  std::uint32_t lag = 1;
  std::uint32_t work_us = 370;
  std::uint32_t halo_percent = 100;
  std::uint32_t worker_count = 8;
  std::uint32_t spinning_count = 0;
  std::uint32_t node_count;
  std::uint32_t group_size = 0;
  std::uint32_t radix = 0;

  NodeShare share;
  ReductionPattern pattern;  ///< Of the reduction after each step. Empty without one.
};

/// Groups of `group_size` nodes send to their first, and those exchange the values and return the result.
ReductionPattern create_group_pattern(NodeLayout layout, std::uint32_t group_size);

}  // namespace reprise::tile_exchange
