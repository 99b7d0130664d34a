# `reprise node --overwrite` was refused with a checkpoint directory

Cases: faults-node-overwrite-keeps-checkpoint-directory, operator-node-overwrite-checkpoint-directory. Found by model testers of
the parts `faults` and `operator`.

**Symptom.** The nodes deleted their own directories, and then found the earlier record in the shared one.

**Cause.** No node cleared the shared directory.

**Fix.** Rank 0 clears it before it passes the first epoch on, beginning with the record.

**Tests.** The cases.

**Cost.** None.
