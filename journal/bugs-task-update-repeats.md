# A recovery repeated a task's update of a file

Cases: appends-task-counter-repeats, appends-task-update-in-place-repeats, updates-task-files-are-exact, updates-locked-file-keeps-other-rows, updates-large-file-repeats, updates-uncopied-file-stops-repeat and updates-locked-counter-repeats.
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

## The restoration lost data, and was narrowed

Found by a model acting as a tester: updates-parallel-restore-loses-writes, updates-lagging-node-loses-write, updates-lock-of-command-is-ignored, updates-resume-undoes-moved-file,
updates-scratch-files-grow-journal, updates-reader-on-other-node-stops, and updates-mapped-file-stops-recovery, which is open.

**Symptom.** Tasks that write their own records of one file had been repeated harmlessly. Now several nodes restored the file at once, or a copy lacked the write of a slower node, with status 0.
Any file above 4 MiB, or with a lock, still had its updates repeated silently.

**Cause.** The design assumed that tasks which use one file are ordered, and looked for signs of the opposite. For writes in place, unordered tasks are the rule.

| Option | Result |
| --- | --- |
| Raise the limits, and stop beyond them | Built first. It passed its cases and left all these losses |
| A lock for the restoration, and more signs of disorder | Not built. A task's permission to open and its first write are separate moments on separate machines, so a copy can always fall between them |
| Never restore, and stop when a repeated task reads a later update | Exact, and the least code. But it stops core-recovery-accepts-own-changes, whose tasks refresh a cache, and which 0.7.0 completes |
| That stop, and a restoration only if tasks have replaced the whole file each time | Chosen. Tasks that read a file and replace it have a race unless they are ordered, so the assumption holds |

**Fix.** Every update leaves its position in the journal, like an append. A descriptor for reading and writing is deferred, so that its first read is reported. A write in place, a lock in any process of the task,
a change out of order or a later change by something else only prevents the restoration, and the stop then applies. The read lease and the notes for scratch files are gone. The copies of a node share
256 MiB. A mark tells other nodes that a task has read the file.

**Cost.** A `rename` in the journal for each update. Updates in place or under a lock now stop a recovery even if they are idempotent, and so do writes through a mapping, whose reads are not visible.
With 0.7.0 they stopped it too, as a changed input, once a checkpoint had followed their first read. Three cases that expected a restoration or a repeat now expect the stop: appends-task-update-in-place-repeats,
updates-locked-file-keeps-other-rows and the tester's updates-lock-of-command-is-ignored. updates-large-file-repeats and updates-task-files-are-exact now replace their files. The update in place of the former moved to updates-uncopied-file-stops-repeat.

**What remains.** An unlocked change by another job within 10 s of a task's is undone, and is then only in `replaced-files/`. A repeated task finds a file that tasks have created after the checkpoint and not yet updated
(updates-created-counter-repeats). Removing it at its first use would be exact for a counter. But a cache that whichever task comes first creates has no dependences, so a task of one node would remove it between
another node's test and its `open`, and a stop would refuse every such cache.
