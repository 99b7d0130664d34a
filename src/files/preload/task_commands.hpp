// system() and popen() for a task. Those of the C library would start the shell without `task_process_variable`.
#pragma once

#include <cstdio>
#include <optional>

namespace reprise::files {

/// Unlike system(), it leaves the signals of the process alone.
int run_task_command(const char* command);
FILE* open_task_command(const char* command, const char* mode);
/// Returns nothing unless `stream` is a result of open_task_command().
std::optional<int> close_task_command(FILE* stream);

}  // namespace reprise::files
