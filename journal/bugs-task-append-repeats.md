# A recovery repeated a task's append

Cases: admin-undeclared-task-write-repeats, appends-fortran-task-stops-repeat, appends-rewritten-file-recovers. Known as a limit, and shown by a model acting as a tester.

**Symptom.** A file that is no output had some rows twice, with status 0.

| Option | Result |
| --- | --- |
| Stop at any undeclared write | Refuses runs without a failure, and tasks that rewrite scratch files |
| Truncate the file to its size at the checkpoint | Tasks of other nodes from before the checkpoint may have appended later. It also needs a record of every append |
| Stop at the first append that repeats one | Chosen. Each process and epoch keeps its last position for the path, as the name of a link |

A task that truncates, replaces or removes the file clears the record, and so does an empty or missing file, which is the remedy in the message.

The first version missed every Fortran append after the first one of a process (access-fortran-append-repeats-after-checkpoint, found by a model acting as a tester), since only that `open` is deferred.
Now the first write after any `open` without `O_TRUNC` or `O_APPEND` is reported, and its offset decides.

A descriptor that stays open across tasks is reported at each task's first write (appends-kept-stream-repeats, access-open-log-repeats-after-checkpoint, appends-kept-stream-truncates). A new process opens it again, and with `"w"` would lose
the rows before the checkpoint, so that truncation stops the run too. A Fortran unit is reported when its buffer is written.

**Cost.** A request and a `rename` for each task that appends, and a directory in the journal for each such file. On a heavily loaded machine, a Python task that appends one row took 154, 125 and 121 µs,
against 122, 119 and 106 µs with 0.7.0 (5,000 tasks, alternating runs).

**Updates.** A task that reads a file and then replaces it repeated its update. For a while that counted as an append too.
It also stopped the recovery of a program whose tasks refresh a cache (core-recovery-accepts-own-changes), which 0.7.0 completes, and the two cannot be told apart. So that rule was removed.
Small files are now [restored](bugs-task-update-repeats.md).

**What remains.** On separate disks, the rows of a lost machine stay there.
