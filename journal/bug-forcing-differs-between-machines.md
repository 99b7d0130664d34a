# Machines used different copies of the forcing

**Found by** a model acting as a tester of 0.7.0. A machine with an incomplete or outdated store, or without one file of the pattern, gave its tiles other values, with status 0.

**Cause.** Only files that several nodes had read were compared, and the lists of matches never.

**Fix.** On local disks, each machine hashes the whole of a NetCDF file that it uses, or all chunks of the record, and reports the time of the next record. Rank 0 compares them at each checkpoint.

**Cost.** Each such machine reads the whole of each used record once, in the background. Unused files are no longer hashed.

**Test.** `Bugs.interfaces-forcing-mixes-incomplete-copy` and `interfaces-forcing-mixes-other-file-list`.
