#pragma once

#include <cstdint>
#include <string>

#include "encoding/document.hpp"

namespace reprise::files {

/// In the directory of the node whose program has ended as rank 0. It holds an `epoch` and its `changes`.
inline constexpr const char* final_changes_name = "changed-outputs";

/// Code outside tasks has removed or replaced the output at `path`, or has given an output that further path.
struct OutputChange {
  std::string path;  ///< Absolute, and without symbolic links. It may lie within a store.
  std::uint64_t position = 0;

  // These are set if `path` holds an output from then on: the last one at `source_path` before `source_position`.
  std::string source_path{};
  std::uint64_t source_position = 0;
  std::string short_path{};  ///< `path`, relative to the working directory if it lies within.
  std::string location{};    ///< Where the file server needs a copy of that output, if it does.

  /// Instead, a launch at `position` replaces the program's file, unless its task is skipped. With a `location`, this
  /// is a query: the catalog creates an empty file there if no task has written `path` since.
  bool is_launch = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OutputChange, path, position, source_path, source_position, short_path, location,
                                   is_launch)

}  // namespace reprise::files
