# With `local`, a task cannot read an output after a skipped launch with its path

Case: delivery-local-task-refuses-skipped-output, which is expected to stop. A cost of the fix of
[delivery-local-task-reads-leftover](bug-delivery-local-task-reads-leftover.md).

**Symptom.** The run stops with the error for an output that the task's machine does not have, although that has the last version.

**Cause.** Only rank 0's catalog knows whether a predicated task has written the path on another machine.

**Fix.** None. Rank 0 would have to send the position of the last version to all machines before the next launch.

**Rejected.** Accepting an earlier version after any predicated launch gives a wrong answer if its task has run elsewhere.
