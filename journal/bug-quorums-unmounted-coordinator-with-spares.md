# The only active node saved checkpoints below an empty mount point

Case: quorums-unmounted-coordinator-with-spares. Found by a model tester of the part `quorums`. It fails on 0.4.0 too.

**Symptom.** After the loss of that machine, the spares waited for the files of an acknowledged checkpoint.

**Cause.** Rank 0 [looks for the packs of the other active nodes](bug-audits-unmounted-checkpoint-directory.md), and there are none. Spares save the record without a look at the directory.

**Fix.** If all active nodes are on one machine, each spare on another one looks for the coordinator's state in its own `--checkpoint-directory`, once in each epoch.
The first commit waits until one of them has found it, and the run fails before that commit if none has. A paused spare is removed after the failure timeout, and then no longer counts.

**Cost.** That wait. A run fails although the active machine has mounted the directory, if no spare has: the two situations look the same.
