// What a signal handler can tell the user about a crash.
#pragma once

namespace reprise {

/// If this variable is set, a crashed process waits for a debugger.
inline constexpr const char* debugger_variable = "REPRISE_WAIT_FOR_DEBUGGER";

/// Call this before a crash, since it loads the unwinder.
void prepare_crash_report();
/// Writes the stack of the interrupted code to standard error, and then waits for a debugger if that was requested.
void write_crash_report(const void* fault_address);

}  // namespace reprise
