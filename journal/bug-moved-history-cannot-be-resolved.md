# A history that was moved at one instant ended the run

Found as a rare failure of lab-moved-history-stops-run in a full run of the checks. Test: `DiskTest.ResolvesAPathThatIsBeingMoved`.

**Symptom.** Status 1, with "cannot make canonical path: No such file or directory" for `history.zarr`, which the user may move during a run.

**Cause.** `std::filesystem::weakly_canonical` first tests which part of the path exists, and then resolves that. It throws after a move in between.
The case had passed in six earlier runs, and 24 runs of a variant with a move every 0.5 ms passed too. It then failed 2 of 10, and 0 of 100 with the fix.

**Fix.** `Disk::resolve_path` tries to resolve the whole path, and takes its parent if that is missing. The other callers of `weakly_canonical` resolve inputs and the run's own directories, which must stay.
