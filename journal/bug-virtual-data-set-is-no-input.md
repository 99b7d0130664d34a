# A resume accepted a changed source of a virtual data set

**Found by** a model acting as a tester of 0.7.0. The values of an HDF5 virtual data set changed between a run and its extension, with status 0.

**Cause.** HDF5 opens the sources in the reader process, outside the file layer.

**Fix.** Such a variable is refused. Comparing its values would have caught the change, but HDF5 also reads a missing source as fill values. netCDF 4.9.0 reports the storage as unknown, not as virtual.

**Cost.** These files need a copy by `nccopy`.

**Test.** `Bugs.formats-resume-misses-changed-virtual-source`.
