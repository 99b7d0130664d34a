#pragma once

#include <optional>
#include <string>
#include <vector>

namespace reprise::files {

/// Returns the sorted paths that `pattern` matches as in a shell, or nothing if a directory cannot be read. A relative
/// pattern and its matches start at the absolute `directory`.
std::optional<std::vector<std::string>> list_matches(const std::string& directory, const std::string& pattern);

}  // namespace reprise::files
