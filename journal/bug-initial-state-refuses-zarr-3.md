# `coastal` refused a state in Zarr 3

**Found by** a model acting as a tester of 0.7.0. xarray saves an edited state in that format.

**Cause.** A store was recognized by `.zgroup` alone.

**Fix.** `zarr.json` and a regular file count too.

**Cost.** None.

**Test.** `Bugs.formats-initial-state-refuses-zarr-3`.
