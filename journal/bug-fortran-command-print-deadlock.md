# `print *, reprise_compute_checksum()` hangs for ever if a pending task calls `execute_command_line`

- Case: fortran-command-print-deadlock, which is expected to fail
- Finder: the model that fixed fortran-flush-all-print-deadlock
- Cause: `execute_command_line` and `system` first flush all units, and the program holds the lock of one.
- Fix: None. libgfortran calls a hidden function for that, which no wrapper can replace. A fix must reimplement both
  intrinsics. The C library's `system` works, as does a blocking call before the statement.
