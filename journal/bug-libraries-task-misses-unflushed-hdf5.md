# No snapshot is exact for a file that the program changes in its memory

Cases: libraries-task-misses-unflushed-hdf5, libraries-task-reads-open-hdf5, libraries-task-reads-sqlite-in-transaction and
libraries-task-reads-sqlite-wal, found by a model tester of the part `libraries`; layer-mapping-write-reaches-earlier-tasks, found by one of
the part `layer`.

**Symptom.** A task summed an old state of an HDF5 file that `main` had open, with status 0. Other tasks could not open such a file, or ended
the run with a `select` on `main`'s database. These four were regressions of the snapshots for tasks. As in 0.4.0, tasks also read what `main`
stored to an `np.memmap` after their launch.

**Cause.** HDF5 and SQLite find the files that their process has open by inode, and share caches and locks between them. A snapshot has
another inode. A store to a mapping makes no call, so nothing can keep the earlier bytes.

**Fix.** The server records the launches during which the program has a file mapped for writing, or open for writing in HDF5. If a task of such
a launch opens the file, or if a task asks for a write lock on a snapshot, the run restarts with `are_launches_synchronous`. Each launch then
ends its fragment and waits for the node's tasks, which get the real file, as with `--sequential`.

**Cost.** One recovery. Afterwards single launches no longer overlap on a node, for the rest of the run. That includes programs that were right
before, because they waited in each step or never stored to their mapping. `close` and `munmap` are now interposed.

**Rejected.**

- Giving tasks the real inode, as 0.4.0 did. They then share HDF5's cache with a `main` that has moved on.
- Waiting in each launch while any such file is open. That needs no restart, but slows every program with a NetCDF history.
- Write-protecting mappings. A `read` into one would fail with EFAULT, and programs have their own SIGSEGV handlers.
- Deciding by the file's times whether a mapping was changed. They change only at a page's first store, and not at all on tmpfs.

**Not covered.** A statically linked HDF5, which is recognized by the name of its library.
