#include "files/output_hash.hpp"

#include <xxhash.h>

#include "identity/file_hash.hpp"

namespace reprise::files {

std::uint64_t hash_members(const Path& directory, std::span<const std::string> member_names) {
  std::uint64_t hash = 0;
  for (const std::string& name : member_names)
    hash += XXH3_64bits_withSeed(name.data(), name.size(), hash_file(directory / name).value_or(0));
  return hash;
}

std::uint64_t hash_output(const Path& path, const std::stop_token& stop) {
  if (!is_directory(path)) return hash_file(path).value_or(0);
  std::uint64_t hash = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
    if (stop.stop_requested()) break;
    const std::string name = entry.path().lexically_relative(path);
    if (!entry.is_directory()) hash += hash_members(path, {&name, 1});
  }
  return hash;
}

}  // namespace reprise::files
