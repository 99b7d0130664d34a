# After a requeue, a job's first command continued the branch of its second

Cases: backups-requeue-continues-other-member, and backups-requeue-repeats-later-member and backups-requeue-skips-first-member, which are expected to fail. Found by a model tester of the part `backups`.

**Symptom.** Two commands of one job branched from `spin-up`. In the next start the first lost its `--resume-from`, and ended with the second's result.

**Cause.** `--job-id` names the job and its start, but not the command.

**Fix.** The command id includes a hash of the program's command line and the checkpoint's name. If some start has had several commands, `--resume-from` is dropped only if the newest checkpoint is from an equal command.

**Failed attempt.** Comparing the hash in every job. One with a single command may raise its step count between starts (`SbatchTest.ResumeFromAppliesUntilItHasBeenCarriedOut`).

**Rejected.** The same for `--overwrite`, which would delete the checkpoints of a job whose arguments differ between starts.

**Open.** Each start repeats all such commands from their checkpoint, so they must fit into one time limit together. Skipping a finished one would show the script the outputs of a later one.
And if a script skips its finished first command after a requeue between the two, the second looks like that single command with other arguments, and continues the first's branch.

**Cost.** A job with several commands whose arguments differ between its starts returns to that checkpoint in each.
