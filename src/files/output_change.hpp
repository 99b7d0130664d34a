#pragma once

#include <cstdint>
#include <string>

#include "encoding/document.hpp"

namespace reprise::files {

/// In the directory of the node whose program has ended as rank 0. It holds an `epoch`, its `changes`, and the
/// working `directory`. Under `--output-location local` the name ends with `-EPOCH`, so that a branch replaces none.
inline constexpr const char* final_changes_name = "changed-outputs";

/// Under `--output-location local`, a node publishes its part of a store at the store's path with this and its id.
inline constexpr const char* part_suffix = ".part-";

/// Code outside tasks has removed or replaced the output at `path`, or has given an output that further path.
struct OutputChange {
  std::string path;  ///< Absolute, and without symbolic links. It may lie within a store.
  std::uint64_t position = 0;

  // These are set if `path` holds an output from then on: the last one at `source_path` before `source_position`.
  std::string source_path{};
  std::uint64_t source_position = 0;
  std::string short_path{};  ///< `path`, relative to the working directory if it lies within.
  std::string location{};    ///< Where the file server needs a copy of that output, if it does.

  /// Instead, a launch at `position` replaces what the program has left at `path`, unless its task is skipped. With a
  /// `location`, this is a query. If no task has written `path` since, the catalog links `path` to the source and
  /// restores that at `location`. Without a source, it creates an empty file there.
  bool is_launch = false;

  /// Unless this is 0, the only change is that the program has set the mode of the source. It includes S_IFREG.
  std::uint32_t new_mode = 0;

  /// Only in the final changes: the stream position after the launch of the source.
  std::uint64_t source_version = 0;

  bool is_removal = false;  ///< Nothing has `path` now.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OutputChange, path, position, source_path, source_position, short_path,
                                                location, is_launch, new_mode, source_version, is_removal)

}  // namespace reprise::files
