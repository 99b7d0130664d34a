#pragma once

#include <filesystem>
#include <fstream>
#include <string_view>

#include "support/temporary_directory.hpp"

namespace reprise::fuzzing {

/// Unlike a truncation, this makes no file system flush the file.
inline void replace_file(const std::filesystem::path& path, std::string_view content) {
  remove(path);
  std::ofstream(path, std::ios::binary) << content;
}

/// Returns the path of the file `name` in a temporary directory.
inline std::filesystem::path write_input_file(const std::string& name, std::string_view content) {
  static const testing::TemporaryDirectory directory;
  replace_file(directory / name, content);
  return directory / name;
}

}  // namespace reprise::fuzzing
