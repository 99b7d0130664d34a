# A branch from a checkpoint of 0.4.0 reads a later version of an output

Case: sites-upgraded-branch-loads-later-store. Found by a model tester of the part `sites`. 0.4.0 is equally wrong.

**Symptom.** `--resume-from` loaded a store that 0.4.0 had overwritten after that checkpoint, with status 0.

**Cause.** On a shared file system, 0.4.0 kept neither the version of an output that it had not read, nor its hash, nor the position of its task.

**Fix.** The right version no longer exists, so [the read now stops](branches-and-their-files.md). At first, we wanted a stop only if it differs:

| Considered, and not built | Why it fails |
| --- | --- |
| Stop at every such read | It refuses each branch whose outputs were not overwritten, which is right in 0.4.0 |
| Compare the output's time with that of the checkpoint's packs | A copy without times, or a later publication with equal content, leaves the same state as this bug |
