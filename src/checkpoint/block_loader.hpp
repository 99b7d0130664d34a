#pragma once

#include <cstddef>
#include <span>

#include "checkpoint/replicated_store.hpp"

namespace reprise::storage {

/// Copies each of `blocks` to the address with the same index in `destinations`, and blocks until all are found.
/// Further threads take a part if there is much to read, so that round trips, disks and holders overlap.
void load_blocks(Platform& platform, const StorageClientOptions& options, ReplicatedStore& store,
                 const PackTable& packs, std::span<const Block> blocks, std::span<std::byte* const> destinations);

}  // namespace reprise::storage
