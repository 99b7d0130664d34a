# A job that was requeued before its first checkpoint started over on its changed files

Case: launchers-sbatch-start-over-keeps-changed-files. Found by a model tester of the part `launchers`.

**Symptom.** The set-up advanced a counter in a file twice, and the job completed with a wrong result.

**Cause.** The script fell back to `--overwrite`, which deletes the journal of the originals.

**Fix.** It passes `--resume --or-start-over`, which repeats the same run from its beginning, as a recovery does.

**Tests.** The case.

**Cost.** One new option, since `--resume` alone must fail without a checkpoint.
