#pragma once

#include <functional>
#include <map>
#include <string>

namespace reprise::files {

/// The outputs of index launches that a view has yet to add. Most programs never use those paths, and an entry for each
/// would need a kilobyte on every node.
class DeferredOutputs {
 public:
  /// `add_outputs` adds paths that consist of `prefix`, a number and the rest of a file name. No other call may have
  /// had that `prefix`.
  void defer_outputs(std::string prefix, std::function<void()> add_outputs);

  /// Adds the outputs of each launch that may have `path`.
  void expand_path(const std::string& path);
  /// Adds those directly in `directory`.
  void expand_directory(const std::string& directory);
  /// Adds those at any depth below `directory`, which is empty for the root.
  void expand_tree(const std::string& directory);

 private:
  void expand_prefix(const std::string& prefix);

  std::map<std::string, std::function<void()>> launches_;  ///< By prefix.
};

}  // namespace reprise::files
