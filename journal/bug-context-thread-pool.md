# Through a pool that the program has started, a task read what was written after its launch

Cases: context-thread-pool, context-thread-pool-directory and context-thread-pool-environment. The model that fixed a related bug noted them as
a remainder.

**Cause.** A thread that the program has started keeps the program's scope, and nothing tells for whom it works.

**Fix.** If such a thread reads, looks up or lists a path that has changed since the launch of an unfinished task, it first waits for the earlier
tasks that are running. Those that finish did not need it. If one is blocked on a lock after 2 s, or still runs after 30 s, the run restarts
with synchronous launches (bug-libraries-task-misses-unflushed-hdf5.md), under which both views are equal. The same holds for a relative path
after a change of the working directory, and for `getenv` of a changed variable.

**Cost.** Such a call may take as long as a running task.

**Rejected.** Giving the thread the view of a running task is wrong whenever it works for `main`. Restarting without the wait would make every
program with a background thread synchronous.

**Not covered.** The umask of such a thread.
