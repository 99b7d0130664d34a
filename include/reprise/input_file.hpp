#pragma once

#include <string_view>

#include "reprise/error.hpp"

namespace reprise {

/// Call this in a task, or in the program, before it reads the file `path`. Throws Error if the file is unreadable, or
/// if its content differs from that at an earlier declaration in the run. A difference between nodes, or at `--resume`,
/// ends the run too. Thread-safe. A call costs one stat(), and reads the file only if it is new or was modified.
void declare_input_file(std::string_view path);

}  // namespace reprise
