#include "messaging/reduction_pattern.hpp"

#include <algorithm>
#include <numeric>

#include "messaging/node_tree.hpp"

namespace reprise {
namespace {

/// On more nodes, recursive doubling takes more hops than a tree, and many more frames. That pays only if no frame must
/// wake its receiver.
constexpr std::uint32_t max_sleeping_node_count = 4;
constexpr std::uint32_t max_spinning_node_count = 256;
/// With a high latency, so many nodes all exchange their values, and so many send them to one node.
constexpr std::uint32_t max_root_count = 8;
constexpr std::uint32_t max_star_node_count = 32;
/// A node with several cores handles so many frames in the time of one very slow hop.
constexpr std::uint32_t max_wide_star_node_count = 128;

std::uint32_t compute_square_root_ceiling(std::size_t value) {
  std::uint32_t root = 1;
  while (std::size_t{root} * root < value) ++root;
  return root;
}

/// Trees over `node_count` nodes that all have values.
std::vector<std::uint32_t> choose_forest(std::uint32_t node_count, const MachineTraits& traits) {
  std::vector<std::uint32_t> parents(node_count);
  if (node_count <= max_fan_out * max_fan_out) {
    // A group's root handles a frame for each member and for each group, so both counts are about equal.
    std::uint32_t group_size = compute_square_root_ceiling(node_count);
    const bool is_wide = traits.has_very_high_latency && traits.are_all_spinning;
    if (traits.has_high_latency && node_count <= (is_wide ? max_wide_star_node_count : max_star_node_count))
      group_size = node_count <= max_root_count ? 1 : node_count;
    for (std::uint32_t node = 0; node < node_count; ++node) parents[node] = node - node % group_size;
    return parents;
  }
  parents = choose_parents(std::vector<std::vector<std::uint32_t>>(node_count));
  // The children of node 0 become roots, which saves a hop.
  for (std::uint32_t node = 1; node < node_count; ++node) parents[node] = parents[node] == 0 ? node : parents[node];
  return parents;
}

/// The empty nodes are often the slowest machines, so they are leaves of the others, unless those are very few.
std::vector<std::uint32_t> choose_all_parents(std::uint32_t node_count, const MachineTraits& traits) {
  const std::vector<std::uint32_t>& empty_nodes = traits.empty_nodes;
  std::vector<std::uint32_t> other_nodes;
  for (std::uint32_t node = 0; node < node_count; ++node) {
    if (!std::ranges::binary_search(empty_nodes, node)) other_nodes.push_back(node);
  }
  const std::vector<std::uint32_t> forest = choose_forest(other_nodes.size(), traits);
  std::vector<std::uint32_t> parents(node_count);
  for (std::size_t index = 0; index < forest.size(); ++index) parents[other_nodes[index]] = other_nodes[forest[index]];
  const std::size_t fan_out = std::max<std::size_t>(max_fan_out, compute_square_root_ceiling(empty_nodes.size()));
  const std::size_t direct_count = fan_out * other_nodes.size();
  for (std::size_t index = 0; index < empty_nodes.size(); ++index) {
    // The first of the other nodes is a root, and has the most frames.
    parents[empty_nodes[index]] = index < direct_count
                                      ? other_nodes[other_nodes.size() - 1 - index % other_nodes.size()]
                                      : empty_nodes[index % direct_count];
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
  const auto is_root = [&](std::uint32_t node) { return parents[node] == node; };
  const auto get_depth = [&](std::uint32_t node) {
    std::size_t depth = 0;
    for (; !is_root(node); node = parents[node]) ++depth;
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
    if (is_root(node) ? depth != 0 : parents[node] != node_index) continue;
    const std::size_t node_depth = get_depth(node);
    pattern[height - node_depth].sources.push_back(node);
    pattern[height + node_depth].destinations.push_back(node);
  }
  return pattern;
}

ReductionPattern choose_reduction_pattern(NodeLayout layout, const MachineTraits& traits,
                                          bool are_empty_nodes_omitted) {
  if (!traits.has_high_latency &&
      layout.node_count <= (traits.are_all_spinning ? max_spinning_node_count : max_sleeping_node_count))
    return create_exchange_pattern(layout, 2);
  ReductionPattern pattern = create_tree_pattern(layout.node_index, choose_all_parents(layout.node_count, traits));
  const auto is_empty = [&](std::uint32_t node) { return std::ranges::binary_search(traits.empty_nodes, node); };
  for (ReductionStage& stage : pattern) {
    if (!are_empty_nodes_omitted || stage.has_result) continue;
    std::erase_if(stage.sources, is_empty);
    if (is_empty(layout.node_index)) stage.destinations.clear();
  }
  return pattern;
}

}  // namespace reprise
