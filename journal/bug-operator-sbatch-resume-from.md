# reprise.sbatch applied --resume-from at every requeue

Case: operator-sbatch-resume-from. Found by a model tester of the part `operator`.

**Symptom.** Each time slice began at the named checkpoint again.

**Cause.** The script dropped only `--resume` and `--overwrite` at a restart.

**Fix.** At its first start, the job saves the list of checkpoints. While that is unchanged, its options have not been carried out
and apply again. Otherwise it resumes. This also covers a requeue before the script has started.

**Tests.** The case, and `SbatchTest`.

**Cost.** One small file for each job in the run directory.
