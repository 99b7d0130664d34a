#pragma once

#include <filesystem>

namespace reprise {

/// Whether `path` exists and has another owner than an entry that this process creates beside it. Does not follow a
/// symbolic link.
bool belongs_to_other_user(const std::filesystem::path& path);

}  // namespace reprise
