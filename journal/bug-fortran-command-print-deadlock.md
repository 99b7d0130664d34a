# `print *, reprise_compute_checksum()` hangs for ever if a pending task calls `execute_command_line`

- Cases: fortran-command-print-deadlock, fortran-command-results-in-task
- Finder: the model that fixed fortran-flush-all-print-deadlock
- Cause: `execute_command_line` and `system` first flush all units by a hidden function, and the program holds the lock of one.
- Fix: libreprise replaces both intrinsics. In a task, they flush as a task's `flush()` does, and then call the C library's `system`.
  The main program still uses libgfortran's own, and the second case compares the results of the two.
- Remainder: `wait=.false.` is left to libgfortran, which starts and reaps that child itself, so it still hangs.
  fortran-background-command-print-deadlock is expected to fail.
