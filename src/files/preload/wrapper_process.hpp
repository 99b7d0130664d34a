// What the library does in a wrapper script and its children, which have the variable `agent_link_variable`.
#pragma once

#include <sys/types.h>

namespace reprise::files {

/// Returns 0 outside a wrapper script.
pid_t get_agent_pid();

/// Call this after a wait has returned `wait_status` for `child_pid`, which may be 0. It does not return if that child
/// was the program, and a fault or the runtime has ended it. Async-signal-safe.
void report_child_status(pid_t child_pid, int wait_status);

}  // namespace reprise::files
