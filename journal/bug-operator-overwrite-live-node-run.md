# `reprise run --overwrite` deleted the checkpoints of a live `reprise node` run

Case: operator-overwrite-live-node-run. Found by a model tester of the part `operator`.

**Symptom.** The second command succeeded, and the live run lost its named checkpoints.

**Cause.** The two commands locked different files.

**Fix.** A node also locks one byte of the run directory's lock file and of the checkpoint directory's, and a launcher all of
them. All locks precede any deletion. With several hosts, it waits until each has accepted the command.

**Tests.** The case, `ANodeIsRefusedInTheDirectoryOfALiveLauncher` and `OverwriteDeletesNothingIfTheCheckpointDirectoryIsInUse`.

**Cost.** `reprise node` creates `reprise.lock` at the top of the run directory.
