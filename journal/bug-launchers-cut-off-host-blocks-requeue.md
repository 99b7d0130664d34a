# The agent of a cut-off host kept the next command from resuming

Case: launchers-cut-off-host-blocks-requeue. Found by a model tester of the part `launchers`.

**Symptom.** The requeued job failed, because a node directory was still locked.

**Cause.** An agent without its launcher and a quorum waited for ever.

**Fix.** It exits after 15 s without the launcher's heartbeats, and `--resume` waits that long for the lock.

**Tests.** The case.

**Cost.** A cut of the launcher's link or a pause of the launcher for over 15 s costs a recovery.
