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

**Cost.** A hash of the file at each such read, and a note for each path and each removal.

**What remains.** On several nodes, a second content stops the run without a failure, as before.
