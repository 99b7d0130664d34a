// Which nodes exchange messages in each stage of a reduction of the AllReducer.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "messaging/message.hpp"

namespace reprise {

/// A node sends all values that it has to `destinations`, and then waits for those of `sources`.
struct ReductionStage {
  std::vector<std::uint32_t> destinations;
  std::vector<std::uint32_t> sources;
  bool has_result = false;  ///< The messages hold the result instead of values.
};
/// One node's stages. A message is sent and received in stages of equal index.
using ReductionPattern = std::vector<ReductionStage>;

/// Each stage multiplies the values that a node has by `radix`, with `radix - 1` messages.
ReductionPattern create_exchange_pattern(NodeLayout layout, std::uint32_t radix);

/// The values go up the tree of `parents`. Node 0 and those of its children that have children exchange them in one
/// stage, which saves a hop, and each sends the result down.
ReductionPattern create_tree_pattern(std::uint32_t node_index, std::span<const std::uint32_t> parents, bool flat = true);

}  // namespace reprise
