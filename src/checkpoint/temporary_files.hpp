#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <string>
#include <system_error>

#include "platform/platform.hpp"
#include "reprise/error.hpp"

namespace reprise::storage {

/// Temporary files avoid a disk with less free space than this, since a task that cannot write its file ends the run.
inline constexpr std::uint64_t reserved_disk_bytes = std::uint64_t{256} << 20;

/// Returns random hexadecimal digits that make a file name unique.
inline std::string generate_token(Platform& platform) {
  std::string token;
  for (const char byte : platform.generate_random_bytes(8))
    token += fmt::format("{:02x}", static_cast<unsigned char>(byte));
  return token;
}

/// For temporary files, which only waste space if they remain.
inline void try_remove(Disk& disk, const Path& path) {
  try {
    disk.remove(path);
  } catch (const std::system_error&) {
  }
}

inline Path resolve_output_path(Disk& disk, const std::string& final_path) {
  try {
    return disk.resolve_file(final_path);
  } catch (const std::system_error& error) {
    throw Error(fmt::format("cannot publish output file '{}': {}", final_path, error.what()));
  }
}

inline bool is_out_of_space(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

inline Path generate_spool_path(Platform& platform, const Path& directory) {
  return directory / ("spool-" + generate_token(platform) + ".tmp");
}

/// Returns null if the disk is nearly full. The parent of `path` is created if it is missing.
inline std::unique_ptr<File> create_spool_file(Disk& disk, const Path& path) {
  disk.create_directory(path.parent_path());
  if (disk.get_free_bytes(path.parent_path()) < reserved_disk_bytes) return nullptr;
  return disk.open_file(path, OpenMode::replace_private);
}

}  // namespace reprise::storage
