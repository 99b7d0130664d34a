#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace reprise {

/// This node's neighbours in a tree rooted at node 0.
struct NodeTree {
  struct Child {
    std::uint32_t node;
    bool is_leaf;
  };
  std::optional<std::uint32_t> parent;
  std::vector<Child> children;

  NodeTree(std::uint32_t node_index, std::span<const std::uint32_t> parents);
};

/// The most children of a node, apart from the neighbours below.
inline constexpr std::uint32_t max_fan_out = 16;

/// Returns the parent of each node; node 0 is its own. `peers[node]` lists the nodes to which it often sends data.
///
/// Two nodes that list each other are neighbours, and a message between them can share a frame with their data. So as
/// many nodes as possible become leaves of a neighbour. The others form a tree of the fewest levels, with those that
/// have the fewest peers at the top. Those without peers are at the bottom: the balancer takes all tiles from a slow
/// machine.
std::vector<std::uint32_t> choose_parents(const std::vector<std::vector<std::uint32_t>>& peers);

}  // namespace reprise
