# A drain was listed as a recovery

**Found by** a model acting as a tester of 0.7.0. On separate disks, `main` continued a log that only the first host had, and that host was drained.

**Cause.** The new rank 0 ends its standby, so that a new process starts with the checkpoint's content of the log. That counted as a killed program.

**Fix.** It is a failure kind of its own. After a handover it is part of that handover, since no task has run yet.

**Test.** `Bugs.admin-drain-counts-as-recovery`.
