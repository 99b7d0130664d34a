# A reused run directory destroyed another case's checkpoint directory

Cases: faults-checkpoint-directory-adopts-other-run, operator-checkpoint-directory-foreign-state. Found by model testers of the
parts `faults` and `operator`.

**Symptom.** Case A was resumed through a scratch directory that case B had used since. B's record replaced A's in A's checkpoint
directory.

**Cause.** `load_state` merged the node's state and the shared one by epoch and position.

**Fix.** The shared state decides. Rank 0 saves each record there before it is acknowledged, so a node's own is never needed. The
launcher drops the other run's count of printed lines, and refuses if the node directories hold that run's packs.

**Tests.** The cases, `AnOlderCopyOfTheCheckpointDirectoryResumesThroughTheSameRunDirectory` and
`ACheckpointDirectoryDoesNotReplaceTheCheckpointsInTheRunDirectory`.

**Cost.** None.

**Wrong guess.** Comparing run ids is not enough: a copy of the checkpoint directory has the same id.
