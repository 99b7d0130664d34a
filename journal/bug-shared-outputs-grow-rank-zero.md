# Rank 0 kept 2 KB for each output on a shared file system

**Found by** a model acting as a tester of the fix in [bug-outputs-without-copies.md](bug-outputs-without-copies.md), before a release: 99 MB instead of 28 MB at 40,000 outputs.

**Cause.** The catalog keeps such outputs in case a machine without their directory joins. Each had a full `Version`, two `Path` objects and two map nodes.

**Fix.** After each checkpoint, the shared versions that nothing refers to are encoded into one string for each segment. An index of path hashes decodes a
segment when one of its paths is used, and one sample for each directory tells `OutputReplicator` when to decode all. The same run has a peak of 35 MB.
Forgetting them in a local run was rejected: it can be resumed on other hosts. Reading the segments back from the checkpoint would need the store under the catalog's lock.

**Test.** `Bugs.departures-shared-outputs-grow-rank-zero`, `EncodedVersionTest`.
