#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "data/placement.hpp"

namespace reprise {

/// This node's neighbours in a tree rooted at node 0. Every subtree is a consecutive range of nodes, so most edges join
/// nodes that exchange halos anyway.
struct NodeTree {
  std::optional<std::uint32_t> parent;
  std::vector<std::uint32_t> children;

  explicit NodeTree(NodeLayout layout) {
    // Each level costs a message's latency twice, and each child costs its parent about a fifth of that.
    std::uint32_t fan_out = 6;
    while (fan_out < 16 && 1 + fan_out * (1 + fan_out * (1 + fan_out)) < layout.node_count) ++fan_out;
    std::uint32_t root = 0;
    std::uint32_t end = layout.node_count;
    while (true) {
      const std::uint32_t descendant_count = end - root - 1;
      const std::uint32_t child_count = std::min(fan_out, descendant_count);
      children.clear();
      for (std::uint32_t child = 0; child < child_count; ++child)
        children.push_back(root + 1 + child * descendant_count / child_count);
      if (root == layout.node_index) return;
      parent = root;
      const auto next = std::upper_bound(children.begin(), children.end(), layout.node_index);
      root = *(next - 1);
      if (next != children.end()) end = *next;
    }
  }
};

}  // namespace reprise
