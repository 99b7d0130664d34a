# A recovery repeated a task's update of a file

Cases: appends-task-counter-repeats, appends-task-update-in-place-repeats, updates-task-files-are-exact, updates-locked-file-keeps-other-rows, and updates-large-file-repeats, which is open.
Known as a limit, and shown by a model acting as a tester.

**Symptom.** A task read a file that is no output and wrote it again. After a recovery, a counter or a sum had some steps twice, with status 0. If the checkpoint had recorded the file as an input, the run stopped instead.

| Option | Result |
| --- | --- |
| Stop at a repeated update | [Built earlier, and removed](bugs-task-append-repeats.md): it stops tasks that refresh a cache |
| Stop if the repeat changes the content | Not built. It also stops files with a date in them, and comes after the harm |
| Keep a copy before every update | Not built. Without checkpoints, the space is unbounded |
| Keep a copy before the first update after each checkpoint, and restore it | Chosen |

**Fix.** Each node writes the positions of its checkpoints to the counters that it shares with the server. `TaskUpdates` copies the file at the first update after each. The first task
that uses the file in a later epoch restores it. That needs no lock, since tasks that share a file are ordered by their dependences. The file then counts as the tasks' own, and is not compared as an input.

**A restored copy can lose data,** which the repeat of an idempotent update never did. So a file is left alone once there is a sign of a change that no repeat makes again:

| Sign | Who may have written |
| --- | --- |
| The task has taken a file lock | Another job, or an unordered task. This covers SQLite and HDF5, whose files must also agree with their journals |
| The file is over 10 s newer than the last task's call | Another job, or the user |
| A task before a checkpoint changes it after a copy was made, or a read lease fails | An unordered task, such as one that writes at its own offset |
| A task removes it | It is a scratch file, which its repeat may create exclusively |

**Found by running eight kinds of update under random kills,** on 1 and 3 nodes and with a spare, beside the version without the fix:

- A file that one node had created and another updated was off by one step. The creation is now a mark in the journal.
- A node that first used the file several checkpoints into an epoch took the copies for too new, and stopped the run.
- A duplicate of a descriptor, as in `np.save`, inherited the watch of an earlier descriptor with its number. Its write counted as an append of a kept descriptor, which left the file alone or
  stopped the recovery. That showed in one of ten runs of the case, which now forces the reuse.
- Without any fault, the run stopped at a checkpoint if such a task's tile had moved: two nodes had read different contents of one input. The earlier moves of a latency-bound run made that
  frequent: 9 of 10 runs of one program, against 1 of 12. Reads of one epoch are no longer compared if a task has changed the file, the nodes share the journal, and `main` has not read it.

**Cost.** On a loaded machine, in three alternating runs of 3,000 Python tasks, one that rewrites a file took 639, 636 and 842 µs against 628, 774 and 699. One that updates it took 848, 1,010 and 1,123 µs against 848, 835 and 968.
A node keeps up to four copies each of 64 files of 4 MiB. The path of a launch is unchanged.

**What remains.** The files that are left alone, those beyond the limits, and a failure between a file's creation and its first update. An unlocked change by another job within 10 s of a task's is undone, and is then only in `replaced-files/`.
