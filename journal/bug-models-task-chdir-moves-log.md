# A task's `chdir` moved `main` and the other tasks

Cases: models-task-chdir-moves-log, found by a model tester of the part `models`; launches-task-chdir-returns-to-earlier-directory, found by the
model that fixed it.

**Symptom.** A task entered a directory and returned. Rows of `main`'s log went to that directory, with status 0.

**Cause.** The working directory belongs to the process. With one worker, the task still returned to the directory of its launch, which `main`
might have left.

**Fix.** Before a task's first `chdir` takes effect, the run restarts with one worker. If `main` has changed its directory since the launch,
launches become synchronous too. A child process of a task may change its directory freely.

**Cost.** A recovery, and the parallelism within a node.

**Rejected.** `unshare(CLONE_FS)` on each worker: the default seccomp profile of containers refuses it, and the issuing thread runs tasks too. A
directory that only the server knows would not reach a child's direct calls.

**Not covered.** A task's `umask` still applies to the whole process.
