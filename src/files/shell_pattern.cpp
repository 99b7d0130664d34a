#include "files/shell_pattern.hpp"

#include <absl/strings/str_replace.h>
#include <glob.h>

#include <algorithm>
#include <cerrno>
#include <span>

namespace reprise::files {

std::optional<std::vector<std::string>> list_matches(const std::string& directory, const std::string& pattern) {
  const std::string prefix = pattern.starts_with('/') ? "" : directory + '/';
  const std::string escaped_prefix =
      absl::StrReplaceAll(prefix, {{"\\", "\\\\"}, {"*", "\\*"}, {"?", "\\?"}, {"[", "\\["}});
  glob_t matches{};
  const int status = glob((escaped_prefix + pattern).c_str(), GLOB_NOSORT,
                          [](const char*, int error) { return error == ENOENT || error == ENOTDIR ? 0 : 1; }, &matches);
  std::vector<std::string> paths;
  for (const std::string_view path : std::span(matches.gl_pathv, matches.gl_pathc))
    paths.emplace_back(path.substr(prefix.size()));
  globfree(&matches);
  std::ranges::sort(paths);
  return status == 0 || status == GLOB_NOMATCH ? std::optional(std::move(paths)) : std::nullopt;
}

}  // namespace reprise::files
