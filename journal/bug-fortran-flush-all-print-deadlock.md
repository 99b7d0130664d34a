# `print *, reprise_compute_checksum()` hangs for ever if a pending task flushes all units

- Cases: fortran-flush-all-print-deadlock, fortran-flush-all-write-deadlock
- Finder: the model that fixed fortran-flush-print-deadlock noted it as a remainder
- Cause: `call flush()` takes the lock of every unit, and the program holds that of its statement's unit while it waits.
- Fix: The wrappers of WRITE count the unfinished statements of each unit. A task's `flush()` flushes the written units that have
  none at once, and each other one at the end of its statements.
- Cost: A WRITE to a unit with a number of 0 or more locks a mutex twice.
