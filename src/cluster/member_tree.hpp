// The tree of an epoch's agents. `workers` are by rank, and `rank` is empty for a spare, which is a child of rank 0.
#pragma once

#include <algorithm>

#include "cluster/messages.hpp"

namespace reprise::cluster {

inline constexpr std::uint32_t tree_fan_out = 8;

inline std::optional<std::uint32_t> find_rank(const std::vector<Member>& workers, NodeId node) {
  const auto worker = std::ranges::find(workers, node, &Member::node);
  return worker == workers.end() ? std::nullopt : std::optional<std::uint32_t>(worker - workers.begin());
}

inline std::optional<NodeId> find_parent(const std::vector<Member>& workers, std::optional<std::uint32_t> rank) {
  return rank == 0 ? std::nullopt : std::optional(workers[rank ? (*rank - 1) / tree_fan_out : 0].node);
}

inline std::vector<NodeId> list_worker_children(const std::vector<Member>& workers, std::optional<std::uint32_t> rank) {
  std::vector<NodeId> children;
  const std::size_t first_child = rank ? std::size_t{*rank} * tree_fan_out + 1 : workers.size();
  for (std::size_t child = first_child; child < std::min(first_child + tree_fan_out, workers.size()); ++child)
    children.push_back(workers[child].node);
  return children;
}

/// The spares that can take a rank at once.
inline std::vector<Member> list_available_spares(const EpochState& state) {
  std::vector<Member> spares = state.spares;
  std::erase_if(spares, [&](const Member& spare) {
    return std::ranges::count(state.history.excluded_nodes, spare.node) +
               std::ranges::count(state.lagging_spares, spare.node) !=
           0;
  });
  return spares;
}

}  // namespace reprise::cluster
