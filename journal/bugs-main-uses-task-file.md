# A fast-forward saw the last state of a task's undeclared file

Cases: updates-main-rereads-task-file, updates-recovery-overwrites-archived-copies, updates-main-removes-task-file, updates-setup-removal-stops-recovery and updates-main-uses-task-files.
Found by a model acting as a tester.

**Symptom.** A task left its result in a file, and `main` logged or archived it. A recovery wrote the last result into every row and every archive, with status 0. If `main` removed the file, a slower node
or a fast-forward did not find it. If the set-up had missed it, the recovery refused it as added.

**Cause.** Such a file is no input on the node of its task, so nothing recorded its use. A fast-forward runs no task, and took it for an original.

| Option | Result |
| --- | --- |
| Make it an input at its first use | Stops a run on one node at the second content, although no failure may follow |
| Keep each content that `main` reads, by position | Exact, but it is what a declared output does already |
| Note the first size and content, and the position at which they first differ | Chosen. A repeat stops unless the file still has what each use has seen |

A removal leaves a note with the size, from which other processes get a placeholder at that position. Listings record these names like those of originals. A creation of a file that the program has missed leaves a note too.

## Mistakes of the first fix

Found by a model acting as a tester.

| Case | Cause | Fix |
| --- | --- | --- |
| updates-follower-archives-zeros, updates-follower-rereads-task-file | The notes were read once, and only after the first epoch. A follower repeats the running one, and read the placeholder's zeros | A follower reads them until it finds one, and a placeholder refuses every use of its content |
| updates-existence-test-stops-recovery, updates-removed-work-file-stops-recovery | `stat` does not tell whether its caller uses the size, so each new size stopped the recovery | The writer logs each new size, and a fast-forward shows it |
| updates-removals-grow-journal | A note for each removal | That log, with 24 bytes for each |
| updates-listed-task-file-stops-recovery | A listed file that a later task had removed counted as a missing input | The listing shows it again |
| updates-recreated-file-is-hidden | Any record of the program counted as a miss | Only a miss does |
| updates-write-by-dd-stops-recovery | `dup` and `fdopen` reported a read | They report a possible one, and the wrappers of streams report the real one |

**Cost.** A hash of the file at each such read, and two notes for each path. A listing whose task files have changed adds all its names to the journal.

**What remains.** On several nodes, a second content stops the run without a failure, as before. If `main` removes the file and a task of another node writes it again, rank 0 does not see it
(updates-main-misses-removal-on-other-node, open). Showing it there would not be exact, since that node may run the next task before rank 0 has made the previous removal. A stop would refuse every set-up that removes its tasks' stale files.
