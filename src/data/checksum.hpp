// The formula of Runtime::compute_checksum. Starting from 0, add each live field in creation order.
#pragma once

#include <xxhash.h>

#include <span>

#include "reprise/detail/issue_state.hpp"

namespace reprise {

inline std::uint64_t hash_tile(std::span<const std::byte> bytes, std::size_t tile) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), tile);
}

/// `tile_hash_sum` is the wrapping sum of hash_tile over the field's tiles.
inline std::uint64_t add_field_to_checksum(std::uint64_t checksum, std::uint64_t tile_hash_sum) {
  return detail::mix_hash(checksum, tile_hash_sum);
}

}  // namespace reprise
