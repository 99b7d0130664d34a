# Updating the header of a history file with `fprintf` copies the whole file in each step

- Cases: layer-header-update-copies-file
- Finder: a model tester of the part `layer`
- Trigger: Each of 300 steps launches tasks, rewrites the 17-byte header with `rewind` and `fprintf`, and appends 256 KiB. No task
  reads a file. The case takes 200 steps and reads a field every 20, to bound the disk space.
- Expected: About 0.05 s, as on the release.
- Got: 13 s for a file of 75 MiB; 6 s in the case.
- Cause, as the tester read it: `fprintf` reports `unknown_size`, so `ContentHistory::keep_range` copies everything from the
  offset to the end of the file. By reading, each node holds one such copy for each step with unfinished tasks.
- Fix: A regression of the fix of clients-task-sees-later-write. The case takes 0.14 s since the repair of `fprintf` in a30b84d.
- Test: `Bugs.layer-header-update-copies-file`
