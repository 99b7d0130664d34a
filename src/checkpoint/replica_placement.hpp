#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "checkpoint/storage.hpp"

namespace reprise::storage {

/// Returns the number of machines that must hold a copy: 3, or all the machines of `members` if there are fewer.
std::size_t count_required_copies(std::span<const StoragePeer> members);

/// Returns `members` in the order in which the node `node_index` offers them its copies: itself, then the nodes with
/// the same rank on the following machines, then the others. Every node thus receives about as much as it sends.
std::vector<StoragePeer> order_replica_candidates(std::span<const StoragePeer> members, std::uint32_t node_index);

}  // namespace reprise::storage
