#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace bench {

/// Apophenia's mining step: long repeated substrings whose occurrences do not overlap, longest first. Each is
/// returned once, as a part of `tokens`.
std::vector<std::span<const std::uint64_t>> mine_repeats(std::span<const std::uint64_t> tokens, std::size_t min_length);

}  // namespace bench
