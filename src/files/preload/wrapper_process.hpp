// What the library does in a wrapper script and its children, which have the variable `agent_link_variable`.
#pragma once

#include "files/agent_socket.hpp"

namespace reprise::files {

/// Returns 0 outside a wrapper script.
pid_t get_agent_pid();
/// This process becomes the program, whose children and signals are its own matter.
void leave_wrapper_script();

/// Blocks until the agent has handled `request`, and returns whether it has answered. Async-signal-safe.
bool call_agent(const AgentRequest& request);

/// Call this after a wait has returned `wait_status` for `child_pid`, which may be 0. It does not return if that child
/// was the program, and a fault or the runtime has ended it. Async-signal-safe.
void report_child_status(pid_t child_pid, int wait_status);

}  // namespace reprise::files
