# Python tasks that call netCDF4 failed or crashed

- Cases: adapters-python-netcdf-tasks-race, which fails on 3920f81 too, and adapters-python-netcdf-program-races, which is expected to fail
- Finder: a model tester of the part `adapters`
- Symptom: A NetCDF error or SIGSEGV, with several workers and no fault.
- Cause: netCDF4 releases the GIL in calls of libnetcdf, which is not thread-safe, and tasks of over 200 us ran concurrently.
- Fix: Once that module is imported, every Python task waits for its turn, as short ones do.
- Cost: Such a program's tasks no longer overlap while NumPy has released the GIL.
- Open: `main` is not excluded. A restart with one worker would do that, but would also slow the compiled tasks of every model whose Python
  part imports the module.
- Open, from a model tester of the part `branches`: Tasks that already run at the first import stay concurrent. No fix was attempted.
  branches-python-late-netcdf-import-races is expected to fail.

[process-state-of-tasks.md](process-state-of-tasks.md) has replaced this design.
