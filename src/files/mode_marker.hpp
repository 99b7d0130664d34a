#pragma once

#include "platform/disk.hpp"

namespace reprise::files {

/// A directory that exists if the mode of the file `staging_path` has been set, even if to the default one.
inline Path get_mode_marker(const Path& staging_path) {
  return staging_path.parent_path() / ".reprise-modes" / staging_path.filename();
}

}  // namespace reprise::files
