#pragma once

namespace reprise {

/// Makes a fatal signal name the task that caused it, on standard error. Call it once.
void install_crash_handlers();

}  // namespace reprise
