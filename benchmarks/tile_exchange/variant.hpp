#pragma once

#include <cstdint>
#include <string>

#include "messaging/reduction_pattern.hpp"
#include "tile_exchange/tile_graph.hpp"

namespace reprise::tile_exchange {

/// One way to run the steps. docs/benchmarks.md describes the members.
struct Variant {
  /// `text` has the form `NAME=VALUE,...`. Throws std::invalid_argument.
  Variant(std::string text, const std::vector<Tile>& tiles, std::uint32_t total_node_count);

  /// Sets `share` and `pattern` for a run on the first `node_count` of `nodes`.
  void place_tiles(const std::vector<Tile>& tiles, std::vector<std::uint32_t> nodes, std::uint32_t node_index);

  std::string name;
  std::uint32_t step_count = 120;
  std::uint32_t lag = 1;
  std::uint32_t work_us = 370;
  std::uint32_t halo_percent = 100;
  std::uint32_t worker_count = 8;
  std::uint32_t spinning_count = 0;
  std::uint32_t node_count;
  std::uint32_t selects_nodes = 0;
  std::uint32_t group_size = 0;
  std::uint32_t radix = 0;

  std::vector<std::uint32_t> parts;  ///< By tile.
  NodeShare share;
  ReductionPattern pattern;  ///< Of the reduction after each step. Empty without one.
};

/// Groups of `group_size` nodes send to their first, and those exchange the values and return the result.
ReductionPattern create_group_pattern(NodeLayout layout, std::uint32_t group_size);

}  // namespace reprise::tile_exchange
