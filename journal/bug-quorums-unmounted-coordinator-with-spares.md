# The only active node may save checkpoints below an empty mount point

Case: quorums-unmounted-coordinator-with-spares, which is expected to fail. Found by a model tester of the part `quorums`. It fails on 0.4.0 too.

**Symptom.** After the loss of that machine, the spares wait for the files of an acknowledged checkpoint.

**Cause.** Rank 0 [looks for the packs of the other active nodes](bug-audits-unmounted-checkpoint-directory.md), and there are none. Spares save the record without a look at the directory.

**Fix.** None was built. Rank 0 could ask the spares for its pack, but a paused spare must not delay a checkpoint, and a spare may mount the directory at another path.
