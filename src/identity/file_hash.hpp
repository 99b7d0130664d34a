#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace reprise {

/// Hashes up to `size` bytes at `offset` of the open file, continuing from `hash`. Throws std::system_error.
std::uint64_t hash_file_range(int descriptor, std::uint64_t offset, std::uint64_t size, std::uint64_t hash);
/// Returns nothing if `path` is not a readable regular file.
std::optional<std::uint64_t> hash_file(const std::string& path);

}  // namespace reprise
