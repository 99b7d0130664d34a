# Lost copies of kept checkpoints were never rebuilt

Case: faults-named-checkpoint-copies-not-rebuilt. Found by a model tester of the part `faults`.

**Symptom.** Three single losses, eight checkpoints apart, destroyed a named checkpoint.

**Cause.** Node 0 counted the recorded holders and never asked them.

**Fix.** `RetentionScrubber` verifies a share of the kept packs at each checkpoint. After a loss, the other packs of that holder
come first.

**Tests.** The case, and `TruncatedCopiesAreRebuiltWithinTheEpoch`.

**Cost.** A commit waits for the verification of about 256 MiB, or 1 GiB more after a loss. Contents are read at most every 10
minutes. The previous checkpoint is left out, so a run that keeps no others pays little. Not measured.
