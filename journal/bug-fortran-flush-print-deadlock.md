# `print *, reprise_compute_checksum()` hangs for ever if a pending task flushes standard output

- Case: fortran-flush-print-deadlock, which is expected to fail. It fails on 3920f81 too
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: FLUSH takes the lock of the unit that the program holds. Wrappers of it worked, but broke `-static-libgfortran` and were
  removed.
- Fix: none yet
