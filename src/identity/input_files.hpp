// The implementation of declare_input_file().
#pragma once

#include <memory>
#include <optional>

#include "identity/program_identity.hpp"

namespace reprise {

/// Hashes up to `size` bytes at `offset` of the open file, continuing from `hash`. Throws std::system_error.
std::uint64_t hash_file_range(int descriptor, std::uint64_t offset, std::uint64_t size, std::uint64_t hash);
/// Returns nothing if `path` is not a readable regular file.
std::optional<std::uint64_t> hash_file(const std::string& path);

/// Later calls of declare_input_file() in this process add their files to `identity`. The first receiver also gets the
/// earlier ones.
void set_input_file_receiver(std::shared_ptr<ProgramIdentity> identity);

/// Returns the path of an input file among `components` whose content has changed. Each of `node_count` nodes checks
/// its share of the files. A file that no longer exists cannot affect the result, and counts as unchanged.
std::optional<std::string> find_changed_input_file(const ComponentHashes& components, std::uint32_t node_index,
                                                   std::uint32_t node_count);

}  // namespace reprise
