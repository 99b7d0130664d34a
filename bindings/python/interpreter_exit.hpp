#pragma once

namespace reprise::python {

/// Makes exit() end the interpreter as the end of a script does. Call it once, with the GIL, on the thread that has
/// started the interpreter.
void schedule_finalization();
bool is_finalized();

}  // namespace reprise::python
