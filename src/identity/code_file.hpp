#pragma once

#include <sys/stat.h>

#include <string>

#include "platform/clock.hpp"

namespace reprise {

inline Duration get_modification_time(const struct stat& status) {
  return std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec);
}

/// A file of loaded code, as it was when the process first saw it.
struct CodeFile {
  std::string path;
  std::uint64_t inode = 0;
  Duration modification_time{0};

  bool operator==(const CodeFile&) const = default;
  /// False if another file has replaced it, which leaves the loaded code intact.
  [[nodiscard]] bool is_overwritten() const {
    struct stat status {};
    return stat(path.c_str(), &status) == 0 && status.st_ino == inode &&
           get_modification_time(status) != modification_time;
  }
};

}  // namespace reprise
