# --overwrite deleted a directory `checkpoints` of the user

Case: operator-overwrite-deletes-user-checkpoints. Found by a model tester of the part `operator`.

**Symptom.** An export in `DIR/checkpoints/` was gone after `--overwrite`.

**Cause.** One pattern of names served run directories and checkpoint directories.

**Fix.** Each has its own list. In `checkpoints/`, only packs and markers are deleted, and a `node-N` without any file of an agent
stays.

**Tests.** The case, and `OverwriteKeepsTheFilesOfTheUser`.

**Cost.** None.
