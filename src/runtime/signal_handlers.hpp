#pragma once

namespace reprise {

/// Makes a fatal signal name the task that caused it, on standard error. Call it once.
void install_crash_handlers();
/// For the program of a run, which must live to save a final checkpoint. It keeps a handler of its own, and its
/// children get the default action.
void ignore_sigterm();

}  // namespace reprise
