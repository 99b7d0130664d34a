#pragma once

#include <optional>
#include <string>
#include <system_error>

#include "checkpoint/temporary_files.hpp"

namespace reprise::storage {

/// Returns a message if the disk of `node_directory` has failed. Such an error must end only its node, not the run.
inline std::optional<std::string> find_disk_failure(Disk& disk, const Path& node_directory) {
  const Path path = node_directory / "disk-probe";
  std::optional<std::string> message;
  try {
    write_file(disk, path, "probe");
    sync_file(disk, path);
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::io_error || error.code() == std::errc::read_only_file_system)
      message = std::string("its disk has failed: ") + error.what();
  }
  try_remove(disk, path);
  return message;
}

}  // namespace reprise::storage
