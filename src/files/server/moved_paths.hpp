// A case may be moved or copied between two invocations, together with files outside its working directory.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "files/protocol.hpp"

namespace reprise::files {

/// The path that is to `new_directory` what `path` is to `old_directory`.
inline std::string move_path(const std::filesystem::path& path, const std::string& old_directory,
                             const std::string& new_directory) {
  return (new_directory / path.lexically_relative(old_directory)).lexically_normal();
}

/// The other paths that the program means by the shortened `path` now, if it has named that by `..` in one of
/// `former_directories`. If it has named it absolutely, it uses none of them.
inline std::set<std::string> list_moved_paths(const std::string& path, const std::set<std::string>& former_directories,
                                              const std::string& working_directory) {
  std::set<std::string> paths;
  if (!path.starts_with('/')) return paths;
  for (const std::string& former_directory : former_directories) {
    std::string moved_path = move_path(path, former_directory, working_directory);
    if (moved_path != path && !is_within(moved_path, working_directory)) paths.insert(std::move(moved_path));
  }
  return paths;
}

}  // namespace reprise::files
