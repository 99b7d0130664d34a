// The tree of an epoch's agents. `active_nodes` are by rank, and `rank` is empty for a spare, a child of rank 0.
#pragma once

#include <algorithm>

#include "cluster/messages.hpp"

namespace reprise::cluster {

inline constexpr std::uint32_t tree_fan_out = 8;

inline std::optional<std::uint32_t> find_rank(const std::vector<Member>& active_nodes, NodeId node) {
  const auto active_node = std::ranges::find(active_nodes, node, &Member::node);
  return active_node == active_nodes.end() ? std::nullopt
                                           : std::optional<std::uint32_t>(active_node - active_nodes.begin());
}

inline std::optional<NodeId> find_parent(const std::vector<Member>& active_nodes, std::optional<std::uint32_t> rank) {
  return rank == 0 ? std::nullopt : std::optional(active_nodes[rank ? (*rank - 1) / tree_fan_out : 0].node);
}

inline std::vector<NodeId> list_active_children(const std::vector<Member>& active_nodes,
                                                std::optional<std::uint32_t> rank) {
  std::vector<NodeId> children;
  const std::size_t first_child = rank ? std::size_t{*rank} * tree_fan_out + 1 : active_nodes.size();
  for (std::size_t child = first_child; child < std::min(first_child + tree_fan_out, active_nodes.size()); ++child)
    children.push_back(active_nodes[child].node);
  return children;
}

/// The spares that can take a rank at once.
inline std::vector<Member> list_available_spares(const EpochState& state) {
  std::vector<Member> spares = state.spares;
  std::erase_if(spares, [&](const Member& spare) {
    return state.history.is_excluded(spare.node) || std::ranges::count(state.lagging_spares, spare.node) != 0 ||
           state.history.is_leaving(spare);
  });
  return spares;
}

}  // namespace reprise::cluster
