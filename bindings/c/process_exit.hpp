#pragma once

/// Finishes the shared runtime, if there is one, during exit(). Ends the process with status 1 if that fails. It is
/// exported for libreprise_python, whose interpreter must outlive the tasks.
extern "C" void reprise_finish_at_exit();
