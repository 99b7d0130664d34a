# One disk of an overwritten run destroyed the checkpoints at --resume

Cases: faults-old-run-disk-replaces-checkpoint, operator-stale-disk-of-overwritten-run. Found by model testers of the parts
`faults` and `operator`.

**Symptom.** A machine was down during `--overwrite` and back for `--resume`. All nodes adopted the earlier run's record, saved it
over their own, and waited for deleted files.

**Cause.** The election filtered by run id only if a quorum had not restarted, which is never so at a resume.

**Fix.** The election first selects one run and lineage; see [run-identity.md](run-identity.md). Any other state counts as an
empty disk.

**Tests.** The cases, `RunChoiceTest` and `RunIdentityTest`.

**Cost.** See [run-identity.md](run-identity.md).
