// Counts the messages of a process: its writes to standard error, and those of its tasks to standard output. Unlike
// other lines, a fast-forward need not repeat them.
#pragma once

#include <cstdint>

namespace reprise::files {

/// Call this before a write to `descriptor`, or the start of a child process that inherits it.
void count_message(int descriptor);
std::uint64_t get_message_count();

}  // namespace reprise::files
