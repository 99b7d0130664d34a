// The formula of Runtime::compute_checksum. Starting from 0, add each live field in creation order.
#pragma once

#include <xxhash.h>

#include <array>
#include <span>

#include "reprise/detail/issue_state.hpp"

namespace reprise {

/// XXH3 XORs its seed into a short input, so two tiles whose values differ by those bits exchange their hashes, and the
/// sum stays. That takes only small numbers in a tile of under 4 bytes, or in one of 8 or 16 that
/// `has_several_integers`. The other tiles keep the hash of Reprise 0.7, and so does the first, which then has no
/// partner.
inline std::uint64_t hash_tile(std::span<const std::byte> bytes, std::size_t tile, bool has_several_integers = false) {
  const std::size_t size = bytes.size();
  const bool can_collide = (size >= 1 && size <= 3) || (has_several_integers && (size == 8 || size == 16));
  if (tile == 0 || !can_collide) return XXH3_64bits_withSeed(bytes.data(), size, tile);
  const std::array<std::uint64_t, 2> words{XXH3_64bits(bytes.data(), size), tile};
  return XXH3_64bits(words.data(), sizeof words);
}

/// `tile_hash_sum` is the wrapping sum of hash_tile over the field's tiles.
inline std::uint64_t add_field_to_checksum(std::uint64_t checksum, std::uint64_t tile_hash_sum) {
  return detail::mix_hash(checksum, tile_hash_sum);
}

}  // namespace reprise
