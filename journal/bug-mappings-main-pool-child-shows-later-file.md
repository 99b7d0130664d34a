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

**Not covered.** A task that itself writes to the pipe of a child of `main`, that computes or polls while the pool works, or that runs while
a task has a thread.

**Open case.** limits-task-uses-child-of-main, for a task that writes to such a pipe.
