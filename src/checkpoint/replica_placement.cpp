#include "checkpoint/replica_placement.hpp"

#include <algorithm>
#include <map>
#include <string_view>

namespace reprise::storage {
namespace {

/// Node indices for each machine, in order of first appearance.
std::vector<std::vector<std::size_t>> group_by_machine(std::span<const StoragePeer> members) {
  std::map<std::string_view, std::size_t> machine_indices;
  std::vector<std::vector<std::size_t>> machines;
  for (std::size_t index = 0; index < members.size(); ++index) {
    const auto [entry, is_new] = machine_indices.emplace(members[index].machine, machines.size());
    if (is_new) machines.emplace_back();
    machines[entry->second].push_back(index);
  }
  return machines;
}

}  // namespace

std::size_t count_required_copies(std::span<const StoragePeer> peers) {
  return std::min(replication_factor, group_by_machine(peers).size());
}

std::vector<StoragePeer> order_replica_candidates(std::span<const StoragePeer> members, std::uint32_t node_index) {
  auto machines = group_by_machine(members);
  const auto own_machine = std::find_if(machines.begin(), machines.end(), [&](const auto& nodes) {
    return members[nodes.front()].machine == members[node_index].machine;
  });
  std::rotate(machines.begin(), own_machine, machines.end());
  const auto& own_nodes = machines.front();
  const auto rank =
      static_cast<std::size_t>(std::find(own_nodes.begin(), own_nodes.end(), node_index) - own_nodes.begin());

  std::vector<StoragePeer> candidates;
  for (std::size_t distance = 0; candidates.size() < members.size(); ++distance) {
    for (const auto& nodes : machines) {
      if (distance < nodes.size()) candidates.push_back(members[nodes[(rank + distance) % nodes.size()]]);
    }
  }
  return candidates;
}

}  // namespace reprise::storage
