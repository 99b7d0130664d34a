# A task read another launch's content through a mapping

Cases: launches-private-mapping-stays-stale (a regression of the snapshots for tasks), launches-stale-mapping-detected-after-result,
launches-program-mapping-shows-later-write and launches-child-mapping-reaches-earlier-tasks, found by a model tester of the part `launches`;
launches-mprotect-write-reaches-earlier-tasks, found by the model that fixed them.

**Symptom.** Tasks read the first or the last content of a file that `main` changed in each step, with status 0.

**Cause.** The server knew only two kinds of mapping: a task's shared one, and `main`'s writable one. It reported an outdated one at `main`'s
next file call after the task's end, when results could already be printed and saved.

**Fix.** Any task can read any mapping of its process, with no call. So the server knows every mapping of a file of the view, and the run
restarts with synchronous launches before the first moment at which a mapping differs from the view of an unfinished or later task: at the
program's write, or at the task's `mmap`. A writable mapping counts in every process of the program, also after `mprotect`.

**Cost.** A request for each `mmap` and `munmap` of such a file. Launches become synchronous also where no task would have used the mapping:
`main` overwrites a file that it has mapped while tasks are unfinished, or tasks map a file that `main` overwrites without waiting for the
earlier tasks. Appends beyond a mapping cause no restart.

**Rejected.** A check at the end of the mapping task misses the tasks that run beside it. A write that waits for the tasks could deadlock, since
its caller may hold a lock.

**Not covered.** A private mapping of an existing input keeps the old content after the program's first write, which POSIX allows.
