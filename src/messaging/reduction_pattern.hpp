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

/// The values go up the trees of `parents`, in which a root is its own parent. The roots exchange them in one stage,
/// and each sends the result down.
ReductionPattern create_tree_pattern(std::uint32_t node_index, std::span<const std::uint32_t> parents);

/// What all nodes know about the machines.
struct MachineTraits {
  bool are_all_spinning = false;
  bool has_high_latency = false;  ///< On some link, a hop takes longer than sending a frame to each of several peers.
  bool has_very_high_latency = false;  ///< On some link, a round trip takes half a millisecond.
  /// The nodes that have no tile other than that of a one-tile partition, in ascending order. Never all of them.
  std::vector<std::uint32_t> empty_nodes{};
};

/// The pattern that takes the least time. journal/reduction-patterns.md has the measurements. If
/// `are_empty_nodes_omitted`, no node waits for a message from one of MachineTraits::empty_nodes, so those must have no
/// values.
ReductionPattern choose_reduction_pattern(NodeLayout layout, const MachineTraits& traits,
                                          bool are_empty_nodes_omitted = false);

}  // namespace reprise
