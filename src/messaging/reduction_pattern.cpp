#include "messaging/reduction_pattern.hpp"

#include <algorithm>

#include "messaging/node_tree.hpp"

namespace reprise {
namespace {

/// On more nodes, recursive doubling takes more hops than a tree, and many more frames. That pays only if no frame must
/// wake its receiver.
constexpr std::uint32_t max_sleeping_node_count = 4;
constexpr std::uint32_t max_spinning_node_count = 256;

/// Parents for groups of consecutive nodes. A group's parent handles a frame for each member and for each group, so
/// both counts are the square root of `node_count`.
std::vector<std::uint32_t> choose_group_parents(std::uint32_t node_count, std::span<const std::uint32_t> silent_nodes) {
  std::uint32_t group_size = 1;
  while (group_size * group_size < node_count) ++group_size;
  std::vector<std::uint32_t> parents(node_count);
  for (std::uint32_t first = group_size; first < node_count; first += group_size) {
    const std::uint32_t end = std::min(first + group_size, node_count);
    std::uint32_t parent = first;
    while (parent + 1 < end && std::ranges::binary_search(silent_nodes, parent)) ++parent;
    for (std::uint32_t node = first; node < end; ++node) parents[node] = node == parent ? 0 : parent;
  }
  return parents;
}

}  // namespace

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

ReductionPattern create_tree_pattern(std::uint32_t node_index, std::span<const std::uint32_t> parents) {
  std::vector<bool> is_top(parents.size());
  is_top[0] = true;
  for (const std::uint32_t parent : parents) is_top[parent] = parents[parent] == 0;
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

ReductionPattern choose_reduction_pattern(NodeLayout layout, const MachineTraits& traits) {
  const auto [node, node_count] = layout;
  if (traits.has_high_latency && node_count <= max_fan_out) return create_exchange_pattern(layout, node_count);
  const bool are_hops_cheap = traits.are_all_spinning && !traits.has_high_latency;
  if (node_count <= (are_hops_cheap ? max_spinning_node_count : max_sleeping_node_count))
    return create_exchange_pattern(layout, 2);
  if (node_count <= max_fan_out * max_fan_out)
    return create_tree_pattern(node, choose_group_parents(node_count, traits.silent_nodes));
  // choose_parents puts nodes without peers at the bottom. A node is never its own neighbour.
  std::vector<std::vector<std::uint32_t>> peers(node_count);
  for (std::uint32_t index = 0; index < node_count; ++index) {
    if (!std::ranges::binary_search(traits.silent_nodes, index)) peers[index] = {index};
  }
  return create_tree_pattern(node, choose_parents(peers));
}

}  // namespace reprise
