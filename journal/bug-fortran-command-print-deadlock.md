# `print *, reprise_compute_checksum()` hangs for ever if a pending task calls `execute_command_line`

- Cases: fortran-command-print-deadlock, fortran-command-results-in-task
- Finder: the model that fixed fortran-flush-all-print-deadlock
- Cause: `execute_command_line` and `system` first flush all units by a hidden function, and the program holds the lock of one.
- Fix: libreprise replaces both intrinsics. In a task, they flush as a task's `flush()` does, and then call the C library's `system`.
  The main program still uses libgfortran's own, and the second case compares the results of the two.
- With `wait=.false.`, the shell starts the command in the background. Case: fortran-background-command-print-deadlock.
- Cost: Such a command has no standard input, and ignores SIGINT.
- A comparison with the main program's `wait=.false.` was dropped: after that call, the results of later commands varied. Presumably
  libgfortran's handler of SIGCHLD takes their status. A task installs no handler.
