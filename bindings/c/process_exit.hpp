#pragma once

/// Finishes the shared runtime, if there is one, during exit(). Ends the process with status 1 if that fails. It is
/// exported for libreprise_python, whose interpreter must outlive the tasks.
extern "C" void reprise_finish_at_exit();

/// Blocks until this node's tasks have finished, if the calling thread issues them. It is no part of the stream, and
/// the runtime stays usable. Ends the process with status 1 if a task fails.
extern "C" void reprise_wait_at_exit();

/// Records that a Python exception ends the program, which therefore saves no final checkpoint.
extern "C" void reprise_record_python_exception();
