# An older copy of a history became its base

**Found by** a model acting as a tester of 0.8.0. An extension started without the machine that had the history. A former rank 0 got that rank, and the holder took it over when it returned.
A later drain of the holder ended the run: the next rank 0 "lacks the checkpoint's record".

**Cause.** `OutputReplicator` took any directory at the path for the history, and replicated the former rank 0's older store under the checkpoint's stamp. The holder then saw a base, and copied nothing.

**Fix.** On a machine that is not known to hold the outputs, a store counts only if it has the checkpoint's last record, by its hash, or if an append has verified it. Otherwise the history is missing.

**Cost.** Such a machine reads one record at each checkpoint, until the history has a base.

**Test.** `Bugs.drains-returned-holder-keeps-stale-history`.
