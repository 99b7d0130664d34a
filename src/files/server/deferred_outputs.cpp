#include "files/server/deferred_outputs.hpp"

#include <vector>

#include "files/server/file_state.hpp"

namespace reprise::files {

void DeferredOutputs::defer_outputs(std::string prefix, std::function<void()> add_outputs) {
  launches_.emplace(std::move(prefix), std::move(add_outputs));
}

// The function resolves its paths, and so calls this class again.
void DeferredOutputs::expand_prefix(const std::string& prefix) {
  if (const auto launch = launches_.extract(prefix)) launch.mapped()();
}

void DeferredOutputs::expand_path(const std::string& path) {
  for (std::size_t offset = path.rfind('/') + 1; !launches_.empty() && offset < path.size(); ++offset) {
    if ('0' <= path[offset] && path[offset] <= '9') expand_prefix(path.substr(0, offset));
  }
}

void DeferredOutputs::expand_directory(const std::string& directory) {
  std::vector<std::string> prefixes;
  for (const auto& [prefix, add_outputs] : get_descendants(launches_, directory)) {
    if (prefix.rfind('/') == directory.size()) prefixes.push_back(prefix);
  }
  for (const std::string& prefix : prefixes) expand_prefix(prefix);
}

void DeferredOutputs::expand_tree(const std::string& directory) {
  while (true) {
    const auto launches = get_descendants(launches_, directory);
    if (launches.begin() == launches.end()) return;
    expand_prefix(std::string(launches.begin()->first));
  }
}

}  // namespace reprise::files
