# With `-static-libgfortran`, `flush (unit)` ends the run, and `call flush(unit)` does nothing

- Cases: bindings-static-libgfortran-flush
- Finder: a model tester of the part `bindings`
- Trigger: A Fortran program that flushes a file and is linked with `-static-libgfortran`.
- Expected: Status 0 and a flushed file.
- Got: "Fortran runtime error: Specified UNIT in FLUSH is not connected", and status 2. `call flush(unit)` silently leaves the
  data in the buffer: a child process that reads the file afterwards finds 0 bytes.
- Cause, as the tester read it: bindings/fortran/standard_units.cpp exports `_gfortran_st_flush` and `_gfortran_flush_i4`.
  libreprise precedes libgfortran.a on the link line, so the program binds them to libreprise, which forwards to the shared
  libgfortran. That copy has another unit table. By reading: the program takes `_gfortran_st_write` from the archive, so the print
  deadlock remains too, and a library with a bundled libgfortran (a SciPy wheel in an embedded interpreter) mixes two copies
  likewise.
- Fix: A regression of the fix of clients-fortran-print-deadlock. The wrappers of `flush` were removed.
- Test: `Bugs.bindings-static-libgfortran-flush`
