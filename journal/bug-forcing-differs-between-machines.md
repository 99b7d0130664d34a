# Machines used different copies of the forcing

**Found by** a model acting as a tester of 0.7.0. A machine with an incomplete or outdated store, or without one file of the pattern, gave its tiles other values, with status 0.

**Cause.** Only files that several nodes had read were compared, and the lists of matches never.

**Fix.** On local disks, each machine hashes the whole of a NetCDF file that it uses, or all chunks of the record, and reports the time of the next record. Rank 0 compares them at each checkpoint.

**Cost.** Each such machine reads the whole of each used record once, in the background. Unused files are no longer hashed.

**Test.** `Bugs.interfaces-forcing-mixes-incomplete-copy` and `interfaces-forcing-mixes-other-file-list`.

## Lines were printed before the comparison

A model acting as a tester found that the program got, and printed, the mixed values until the next checkpoint stopped the run.

| Option | Assessment |
| --- | --- |
| Hash all files in the scan | Each machine would read terabytes that the run may never use |
| Hold the lines until a checkpoint | Progress would be a minute late, and `main` could still write the values to a file |
| The task waits until rank 0 has accepted its hash | Workers have no channel to rank 0 |
| A comparison at each wait that follows a `load_forcing` | A fence in every step, which ends the overlap of lagging waits |
| The same, but only outside the times that the last comparison covers | **Chosen.** Each node contributes the times of the copies that it has hashed, and all get their intersection |

The decision depends only on the stream and on results of collectives, so all nodes agree on it. Uses before the epoch's start do not count, since the nodes may have fast-forwarded differently.

**Cost.** One fence for each series and epoch on several nodes. With copies, also one for each NetCDF file or row of Zarr chunks, at which the hash is no longer hidden.

**Limits.** A machine that first uses a file because a tile has moved, and a time that is not among its series' last 64 before the wait, are compared at the next file or checkpoint.
The first version kept only the last time, and a tester's look-ahead escaped it (`growth-forcing-lookahead-prints-mixed-line`).

**Test.** `Bugs.leads-differing-forcing-prints-lines-before-stop` and `growth-later-forcing-file-differs`.
