#pragma once

#include <map>

#include "support/temporary_directory.hpp"

namespace reprise::testing {

/// The mode and a hash of the content of everything below `directory`.
inline auto read_tree(const std::filesystem::path& directory) {
  std::map<std::string, std::pair<std::filesystem::perms, std::size_t>> files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    files[entry.path().lexically_relative(directory)] = {
        entry.status().permissions(), entry.is_directory() ? 0 : std::hash<std::string>()(read_file(entry.path()))};
  }
  return files;
}

}  // namespace reprise::testing
