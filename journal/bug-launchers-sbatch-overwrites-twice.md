# Without a shared run directory, reprise.sbatch repeated or forgot `--overwrite`

Cases: launchers-sbatch-overwrites-twice, launchers-sbatch-forgets-overwrite. A model tester of the part `identity` suspected the
second by reading. The first showed while reproducing it.

**Symptom.** A job that was requeued to another batch host deleted its own checkpoints. A job that was requeued before its nodes had
started resumed the earlier run, and completed with that run's result.

**Cause.** The script compared the run directory with a note from its first start. It saw only the batch host's disk.

**Fix.** The note and the script's decisions are gone. `--job-id` becomes part of the command id, which each node saves with its epoch
and each commit record with its lineage. The launcher asks every host for those before it deletes or starts anything.

**Regression.** The first version had no restart count in the id, so a second call of the script within one job ignored its `--overwrite`
(requeues-sbatch-script-ignores-second-overwrite, found by a model tester of the part `requeues`). Only a start with a lower count matches now.
That tester also requeued jobs onto hosts with an earlier job's files. Their `status.json` kept a job from starting over
(requeues-job-fails-by-older-status), and their states outvoted the job's own (requeues-job-resumes-older-run). The launcher now tells the
agents which run is the job's. A requeue before any node had a directory refused the launcher's own files
(requeues-early-requeue-refuses-own-directory). A job that inherited `SLURM_RESTART_COUNT` had one count in two starts, and overwrote its own
run (requeues-inherited-restart-count-overwrites), so the script asks `squeue`.

**Tests.** The cases, `SbatchTest` and the tests of Slurm.

**Rejected.** Running the script's comparison on all hosts. A changed state file does not tell whether `--resume-from` has saved a checkpoint.

**Cost.** One more option. Each start of a job reads the nodes' states once more.
