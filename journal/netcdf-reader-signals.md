# A suspended NetCDF reader hung the run, and two killed ones ended it

**Found by** models acting as testers of 0.7.0.

**Cause.** The reader is detached, so no agent watches it. Its client waited without a timeout, and tried two readers.

**Fix.** The reader reports its process id. The client sends it SIGCONT after each second without an answer, which is harmless during a long read, and tries ten readers.
A file that crashes libnetcdf thus costs ten starts before its error.

**Test.** `leads-suspended-netcdf-reader-hangs-run`, `formats-two-killed-readers-end-run`.
