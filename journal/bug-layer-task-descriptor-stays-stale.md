# A descriptor that tasks keep open does not show later writes

Case: layer-task-descriptor-stays-stale. Found by a model tester of the part `layer`.

**Symptom.** The first task opened a file of `main` and stored the descriptor in a global. Later tasks read the first content, with
status 0. In 0.4.0 they read the present one, which is right if `main` waits for each launch.

**Cause.** A task gets a snapshot of the file, which belongs to its launch. This was a regression of the fix of clients-task-sees-later-write.

**Fix.** The descriptor of a snapshot carries a token of its path and inode. At another task's first read, `fstat`, `fseek` or seek to the end,
the server returns the snapshot of that task's launch, which replaces the descriptor at the same offset.

**Cost.** One `stat` for each task that uses such a descriptor, and a request if the file has changed. Positional reads of one descriptor are serial.

**Mistakes of the first fix.** A model tester of the part `branches` found three:

- branches-kept-descriptor-races-between-workers: another launch replaced the snapshot between the renewal and the `pread`. A lock now covers both.
- branches-kept-descriptor-reads-recreated-file: a new file reused the inode number. The token now includes the position of its creation.
- branches-kept-descriptor-slows-tasks: each task made a request, which took 40 times as long. The file's change time now saves it.

**A mistake of the lock** (branches-kept-descriptor-slows-concurrent-launches; found by CI, where the first of those cases timed out now and then).
With free cores, the tasks of two launches took turns at the lock, and each read made up to two requests to the server: over 15 s instead of 1 s.
It looked like a hang, and never showed on an overloaded machine, where one worker runs at a time; real-time priority showed it in 8 of 8 runs.
A task that needs another snapshot now waits, for at most 50 ms, until the descriptor has been unused for 0.2 ms. Only the time depends on that.

**Rejected.** Updating the snapshot in place would change it under earlier tasks. Renewing all kept descriptors when a task starts would let an
unrelated later task move them.

**Not covered.** A file that tasks opened before `main` first wrote to it.

**A removed or replaced file** (limits-kept-descriptor-after-removal). The descriptor kept its previous snapshot, and missed the writes before the removal. Any kept descriptor whose
file has left its path now restarts the run with synchronous launches, as only a renamed one did. Comparing the final size and time was rejected: `main` can still write to a removed file.

**`posix_spawn`** (limits-kept-descriptor-in-posix-spawn). Only `exec` renewed the descriptors that a child inherits. A spawn now renews the sources of its `dup2` actions.
It leaves the other descriptors alone, since it would move them under the running tasks of other launches.

**Open case.** limits-kept-stream-reads-wide-characters: the wide functions of the C library are not intercepted.
