# `reprise node --overwrite` deleted the user's status.json and diagnostics

Case: identity-node-overwrite-deletes-user-files. Found by a model tester of the part `identity`.

**Symptom.** With `--run-directory .`, both were gone.

**Cause.** The fix of operator-node-overwrite-leaves-state deleted the launcher's files by name.

**Fix.** Only a status with Reprise's members is deleted, and only `diagnostics/NAME/RANK` and the timeline. A launcher does the
same.

**Tests.** The case, and `ANodeWithOverwriteDeletesNothingWhereNoRunHasBeen`.

**Cost.** None.
