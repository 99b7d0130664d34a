# Checkpoint storage grew with the square of the number of kept checkpoints

Case: stress-quadratic-manifests. Found by a model tester of the part `stress`.

**Symptom.** Six times the checkpoints took 32 times the space.

**Cause.** Each manifest lists all kept checkpoints, and each kept checkpoint kept its manifest.

**Fix.** Above four retained checkpoints, node 0 also writes the manifest without them, and only that is kept. The factor is now
5.8.

**Tests.** The case, and `EachOneResumesAfterARecoveryAlthoughItsFullManifestIsDeleted`.

**Cost.** One more pack for each such checkpoint, and an optional member of the manifest.

**Limit.** The newest manifest is still written whole: by calculation about 40 MB for 1,000 checkpoints on 800 nodes. That size
was not run.
