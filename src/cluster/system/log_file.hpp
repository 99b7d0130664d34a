#pragma once

#include <filesystem>
#include <fstream>
#include <string_view>

namespace reprise::cluster {

/// Appends `text` to the file `path`. A file of over 16 MiB first replaces `path` + ".old". Errors are ignored, since a
/// full disk must not end the run.
inline void append_log(const std::filesystem::path& path, std::string_view text) {
  constexpr std::uintmax_t max_log_bytes = std::uintmax_t{16} << 20;
  std::error_code error;
  const std::uintmax_t size = file_size(path, error);
  if (!error && size > max_log_bytes) rename(path, std::filesystem::path(path) += ".old", error);
  std::ofstream(path, std::ios::app) << text;
}

}  // namespace reprise::cluster
