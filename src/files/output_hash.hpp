// The hash of an output's whole content. That of a store is the sum over its files, so each node can hash its own.
#pragma once

#include <cstdint>
#include <span>
#include <stop_token>
#include <string>

#include "platform/disk.hpp"

namespace reprise::files {

/// The share of `member_names` in the hash of the store `directory`. An unreadable file counts as an empty one.
std::uint64_t hash_members(const Path& directory, std::span<const std::string> member_names);
/// Of the file or store `path`. The result is meaningless after `stop`.
std::uint64_t hash_output(const Path& path, const std::stop_token& stop = {});

}  // namespace reprise::files
