#pragma once

#include <xxhash.h>

#include <cstdint>
#include <span>

namespace coastal::mesh {

/// `values` is a contiguous range whose elements have no padding.
std::uint64_t extend_digest(std::uint64_t digest, const auto& values) {
  return XXH3_64bits_withSeed(values.data(), std::span(values).size_bytes(), digest);
}

}  // namespace coastal::mesh
