# A node saved its only copy below the empty mount point of `--checkpoint-directory`

Cases: audits-unmounted-checkpoint-directory, audits-unshared-checkpoint-directory. Found by a model tester of the part `audits`.

**Symptom.** Checkpoints were acknowledged, and the complete ones deleted. After the loss of that one machine, none could be resumed.

**Cause.** Nothing checked that the nodes see the same directory.

**Fix.** `reprise node` is refused if it has a commit record but finds nothing in that directory, so the others continue. That misses a first start, an empty disk and `--overwrite`.
So before each commit, rank 0 also looks for one new pack of each node, and ends the run if it is missing. The earlier checkpoints then stay.

**Cost.** One look-up for each node and checkpoint on rank 0. A run whose `--checkpoint-directory` is not shared now fails at its first checkpoint.
