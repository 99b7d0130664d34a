# Leads without a case, on 0.8.0

Models acting as testers noted these while the fixes of 0.8.0 were landing. None has been confirmed on the final code. "Read" means that nothing was run.

| Area | Lead | Evidence |
| --- | --- | --- |
| Means | `mean[:] = 0` keeps the accumulated duration, so a later mean is too small | Seen |
| Forcing | Lines with mixed values are printed before a run stops for a NetCDF file that differs on one machine | Seen |
| Forcing | A text `valid_range` stops the run. "days since 0000-01-01" without a calendar may be a day off | Seen; read |
| Histories | `reprise export` replaces a history at its path without a message | Seen |
| Histories | A record waited 40 s for publication while `main` was in its own code | Seen |
| Histories | A blank Fortran attribute is stored as 0. After `os.environ.clear()`, an append fails with `EXDEV` | Seen |
| Histories | A run of 0.7.0 that renamed or annotated its history after the checkpoint resumes with missing records, and status 0 | Seen |
| Histories | An extension from `coordinator` to `local` collects a history without its earlier records | Seen |
| Standard output | An extension or branch that is stopped before its first checkpoint repeats lines at the next resume | Seen twice |
| Arguments | `std::span<const T, N>` and `std::wstring_view` parameters copy only the pointer | Read |
| Loop state | A jump invalidates the `data()` of inner vectors. A span inside a structure saves no elements | Read |
| Task names | Unnamed namespaces and Python's qualified names can give equal names | Read |
| Floating point | OpenBLAS threads keep old modes. The service thread merges minima and maxima in the modes of its creation | Read |
| Resize | It waits for a whole fast-forward, and did not return within 25 s when the added host's port was taken | Seen |
| Resize | A refused request leaves `requested_active_count` raised | Read |
| Resume | `--or-start-over` on other hosts starts over with a warning, although status.json names a checkpoint | Seen |
| Permissions | A second user's `--overwrite` in a group-writable case deletes the checkpoints and then fails | Seen |
| Permissions | A second user's `cp -a` omits the journal. A branch of that copy keeps later versions of outputs, with status 0 | Seen |

No tester has tried the exclusion of degraded machines, corrupted or captured frames, relays on over 32 nodes, a site's etcd, or C and Fortran under faults.
