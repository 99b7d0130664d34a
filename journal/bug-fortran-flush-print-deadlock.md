# `print *, reprise_compute_checksum()` hangs for ever if a pending task flushes standard output

- Case: fortran-flush-print-deadlock. It fails on 3920f81 too
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: FLUSH takes the lock of the unit that the program holds. Wrappers of it worked, but broke `-static-libgfortran` and were
  removed.
- Fix: The wrappers are back, as symbols of the non-default version `GFORTRAN_8`. The linker ignores those, so a static
  libgfortran keeps its own FLUSH, and the dynamic loader binds to them. The other symbols of libreprise got the version `REPRISE`,
  because a version script cannot mix named and unnamed versions.
- Failed attempt: The same for the wrappers of WRITE. The preloaded library finds them with `dlsym`, which skips such symbols.
- Remainder: INQUIRE on a standard unit still waits for the program's statement.
