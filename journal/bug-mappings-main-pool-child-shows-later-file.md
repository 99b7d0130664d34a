# A child process of `main` gave a task a later file

Cases: mappings-main-pool-child-shows-later-file, found by a model tester of the part `mappings`; layer-main-process-pool-shows-later-file.

**Symptom.** A task had a pool of `main` run `cat`, or used a pool of processes. It got rows from after its launch, with status 0.

**Cause.** Such a child has the program's view, and only the calls of a pool's thread itself were [checked](bug-context-thread-pool.md).

**Fix.** The same check precedes the thread's start of a process and its write to a pipe. Any change since an unfinished launch counts, since
the files of the child are unknown. The wait in that check releases Python's lock, and no longer makes its thread the issuing one.

**Cost.** After such a change, the thread waits for the running tasks. If one takes over 30 s, launches become synchronous.

**Rejected.** A check in the child: it cannot wait for tasks, so each background `gzip` of a new file would cause the restart.

**Not covered.** A task that itself writes to the pipe of a child of `main`.
