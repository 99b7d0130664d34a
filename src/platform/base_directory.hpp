#pragma once

#include <filesystem>

namespace reprise {

/// Makes the present working directory the one at which the system disk's resolve_path() starts relative paths. Output
/// files are published after their launch, when the program may have changed its working directory.
void pin_base_directory();
/// Returns an empty path before pin_base_directory(), or if the working directory did not exist then.
std::filesystem::path get_base_directory();
/// Returns the path that leads from the base directory to where `path` leads from the working directory.
std::filesystem::path rebase_path(const std::filesystem::path& path);

}  // namespace reprise
