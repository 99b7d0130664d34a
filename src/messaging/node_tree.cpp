#include "messaging/node_tree.hpp"

#include <algorithm>

namespace reprise {
namespace {

constexpr std::uint32_t no_parent = ~std::uint32_t{0};

/// The number of nodes in a full tree with `level_count` levels below the root.
std::size_t count_nodes(std::size_t fan_out, std::size_t level_count) {
  return level_count == 0 ? 1 : 1 + fan_out * count_nodes(fan_out, level_count - 1);
}

/// The smallest fan-out that needs no more levels than the largest.
std::size_t choose_fan_out(std::size_t node_count) {
  std::size_t level_count = 0;
  while (count_nodes(max_fan_out, level_count) < node_count) ++level_count;
  std::size_t fan_out = 1;
  while (count_nodes(fan_out, level_count) < node_count) ++fan_out;
  return fan_out;
}

}  // namespace

NodeTree::NodeTree(std::uint32_t node_index, std::span<const std::uint32_t> parents) {
  if (node_index != 0) parent = parents[node_index];
  for (std::uint32_t node = 1; node < parents.size(); ++node) {
    if (parents[node] == node_index) children.push_back({node, std::ranges::find(parents, node) == parents.end()});
  }
}

std::vector<std::uint32_t> choose_parents(const std::vector<std::vector<std::uint32_t>>& peers) {
  std::vector<std::uint32_t> parents(peers.size(), no_parent);
  std::vector<std::uint32_t> heads;
  // A greedy dominating set: `node` becomes a head if that gives a parent to at least `min_count` more nodes.
  const auto add_head = [&](std::uint32_t node, std::ptrdiff_t min_count) {
    const auto can_be_leaf = [&](std::uint32_t peer) {
      return peer != node && parents.at(peer) == no_parent && std::ranges::count(peers[peer], node) != 0;
    };
    if (std::ranges::count_if(peers[node], can_be_leaf) + (parents[node] == no_parent ? 1 : 0) < min_count) return;
    heads.push_back(parents[node] = node);
    for (const std::uint32_t peer : peers[node]) {
      if (can_be_leaf(peer)) parents[peer] = node;
    }
  };
  add_head(0, 1);
  for (std::ptrdiff_t min_count = max_fan_out + 1; min_count != 0; --min_count) {
    for (std::uint32_t node = 1; node < peers.size(); ++node) add_head(node, min_count);
  }
  std::ranges::stable_sort(heads.begin() + 1, heads.end(), {},
                           [&](std::uint32_t node) { return std::pair(peers[node].empty(), peers[node].size()); });
  const std::size_t fan_out = choose_fan_out(heads.size());
  for (std::size_t index = 1; index < heads.size(); ++index) parents[heads[index]] = heads[(index - 1) / fan_out];
  return parents;
}

}  // namespace reprise
