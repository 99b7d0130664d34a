#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "checkpoint/storage.hpp"

namespace reprise::storage {

inline constexpr std::size_t replication_factor = 3;

/// Returns the number of machines that must hold a copy: replication_factor, or all those of `peers`.
std::size_t count_required_copies(std::span<const StoragePeer> peers);

/// Returns `members` in the order in which the node `node_index` offers them its copies: itself, then the nodes with
/// the same rank on the following machines, then the others. Every node thus receives about as much as it sends.
std::vector<StoragePeer> order_replica_candidates(std::span<const StoragePeer> members, std::uint32_t node_index);

}  // namespace reprise::storage
