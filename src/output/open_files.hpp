#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace reprise::output {

/// Returns the descriptors with which this process can write the file `path`.
inline std::vector<int> list_writable_descriptors(const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  std::vector<int> descriptors;
  std::error_code error;
  const fs::path file = fs::canonical(path, error);
  if (error) return descriptors;
  for (fs::directory_iterator link("/proc/self/fd", error), end; link != end; link.increment(error)) {
    if (fs::read_symlink(*link, error) == file &&
        (fs::symlink_status(*link, error).permissions() & fs::perms::owner_write) != fs::perms::none) {
      descriptors.push_back(std::stoi(link->path().filename()));
    }
  }
  return descriptors;
}

}  // namespace reprise::output
