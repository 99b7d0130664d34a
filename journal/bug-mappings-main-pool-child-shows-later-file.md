# A child process of `main` gave a task a later file

Cases: mappings-main-pool-child-shows-later-file, found by a model tester of the part `mappings`; layer-main-process-pool-shows-later-file.

**Symptom.** A task had a pool of `main` run `cat`, or used a pool of processes. It got rows from after its launch, with status 0.

**Cause.** Such a child has the program's view, and only the calls of a pool's thread itself were [checked](bug-context-thread-pool.md).

**Fix.** After any change since an unfinished launch, a thread of `main` that starts a process or writes to a pipe first waits for the tasks that are
blocked on a lock. If no task runs for 2 s, launches become synchronous. The wait releases Python's lock, and no longer makes its thread the issuing one.

**Failed attempt** (entries-background-gzip-restarts-task; a model tester of the part `entries`). Waiting for all running tasks delayed each pool of `main`
by a whole task, and restarted a run whose task waited for a thread of its own. The check is now left out while such a thread exists.

**Cost.** 2 to 8 ms for each such call after a change, while tasks run.

**Rejected.** A check in the child: it cannot wait for tasks, so each background `gzip` of a new file would cause the restart.

**A task that itself writes to such a pipe** (limits-task-uses-child-of-main). The server keeps the positions of the unfinished tasks that have written to a pipe or a socket after `main`
started a child. If a child of `main` opens, looks up or lists a file that has changed since such a launch, the run restarts with synchronous launches.
A model tester of the part `descriptors` found two gaps. The check skipped `exec`, `chdir` and `realpath` (descriptors-child-of-main-misses-removed-tool). It also skipped the output of a later
launch, for which the child then waited for ever (descriptors-child-of-main-waits-for-later-output; 0.4.0 passes that one).

**Not covered.** A child that has opened the file before the change, or that a task reaches with `send`. A task that computes or polls while the pool works, or that runs while
a task has a thread.

**Open case.** limits-child-of-main-keeps-file-open. Restarting at any change during such a task would also restart each run whose tasks feed their own children while `main` writes a log.
