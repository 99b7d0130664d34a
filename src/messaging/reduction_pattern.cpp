#include "messaging/reduction_pattern.hpp"

#include <algorithm>

namespace reprise {

ReductionPattern create_exchange_pattern(NodeLayout layout, std::uint32_t radix) {
  const auto [node, node_count] = layout;
  std::uint32_t power = 1;
  while (power < node_count) power *= radix;
  ReductionPattern pattern;
  for (std::uint32_t stride = 1; stride < node_count; stride *= radix) {
    ReductionStage& stage = pattern.emplace_back();
    // If `node_count` is a power of `radix`, the nodes exchange in groups, so TCP acknowledgements travel with data.
    const std::uint32_t group_size = power == node_count ? stride * radix : node_count;
    const std::uint32_t first_node = node - node % group_size;
    for (std::uint32_t offset = stride; offset < std::min(stride * radix, node_count); offset += stride) {
      stage.destinations.push_back(first_node + (node + offset) % group_size);
      stage.sources.push_back(first_node + (node + group_size - offset) % group_size);
    }
  }
  return pattern;
}

ReductionPattern create_tree_pattern(std::uint32_t node_index, std::span<const std::uint32_t> parents, bool flat) {
  std::vector<bool> is_top(parents.size());
  is_top[0] = true;
  for (const std::uint32_t parent : parents) is_top[parent] = parent == 0 || (flat && parents[parent] == 0);
  const auto get_depth = [&](std::uint32_t node) {
    std::size_t depth = 0;
    for (; !is_top[node]; node = parents[node]) ++depth;
    return depth;
  };
  std::size_t height = 0;
  for (std::uint32_t node = 0; node < parents.size(); ++node) height = std::max(height, get_depth(node));
  ReductionPattern pattern(2 * height + 1);
  for (ReductionStage& stage : std::span(pattern).last(height)) stage.has_result = true;
  const std::size_t depth = get_depth(node_index);
  if (depth != 0) {
    pattern[height - depth].destinations.push_back(parents[node_index]);
    pattern[height + depth].sources.push_back(parents[node_index]);
  }
  // Each node starts with its successor, so that no receiver is the last of all senders.
  for (std::uint32_t offset = 1; offset < parents.size(); ++offset) {
    const auto node = static_cast<std::uint32_t>((node_index + offset) % parents.size());
    if (is_top[node] ? depth != 0 : parents[node] != node_index) continue;
    const std::size_t node_depth = get_depth(node);
    pattern[height - node_depth].sources.push_back(node);
    pattern[height + node_depth].destinations.push_back(node);
  }
  return pattern;
}

}  // namespace reprise
