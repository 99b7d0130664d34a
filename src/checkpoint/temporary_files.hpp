#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <string>
#include <system_error>

#include "platform/platform.hpp"

namespace reprise::storage {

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

inline bool is_out_of_space(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

}  // namespace reprise::storage
