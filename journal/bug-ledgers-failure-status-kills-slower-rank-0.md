# A non-zero exit status on another node kills rank 0

Cases: ledgers-failure-status-kills-slower-rank-0, core-early-exit-kills-slower-rank-0. Found by a model tester of the part `ledgers`. 0.4.0 has it too.

**Symptom.** A program that returned 3 lost its last lines and files if rank 0 was over a second behind another node.

**Cause.** The coordinator ended the run a quarter of the failure timeout after any node's error.

**Fix.** It waits for its own program, unless that may never exit: a node has reported an error of the runtime, an unfinished one has lost a peer, only some have created a `Runtime`,
or the run is stopping.

**Cost.** A failure of one node after its `Runtime` is reported when rank 0 ends.

**Limit.** After an exit before the end of the `Runtime`, the wait lasts at most 30 s. See also [bug-exits-early-exit-waits-30-seconds.md](bug-exits-early-exit-waits-30-seconds.md).

**Mistakes of the first fix,** found by CI (TaskCrash.ExitInATaskIsNamedAndKeepsItsStatus and two tests of Fortran). `needs_abort` was not serialized, so
a task's `exit()` on another rank hung the run. It would also have waited those 30 s; the process now reports such an exit.
