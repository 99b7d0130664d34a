# A resume selected the wrong checkpoint

The selection of `--resume-from` was repeated, forgotten or not committed.

## Restarted nodes repeated `--resume-from` within their run

Case: audits-restarted-majority-repeats-resume-from. Found by a model tester of the part `audits`. 0.4.0 has it too.

**Symptom.** Most nodes crashed and repeated their command while the survivor was paused. The run went back to the named checkpoint.

**Cause.** Only a repeated `--overwrite` waited for nodes that may still run the command.

**Fix.** The history records the command's `--resume-from`, and crashed nodes that repeat it wait in the same way.

**Cost.** To repeat a killed `--resume-from` on purpose while a node is missing, pass `--startup-timeout`.

## A fallback continued another branch

Case: backups-fallback-takes-other-branch. Found by a model tester of the part `backups`. 0.4.0 has it too.

**Symptom.** After a return to one member of an ensemble, its extension ended with another member's result, with status 0.

**Cause.** The fallback and its retention took the next checkpoint in the list. The digest covers neither the iterations that loop state skips, nor accepted task code.

**Fix.** The commit record lists each epoch that has resumed from another checkpoint than the newest, with that checkpoint. This gives the ancestors of any checkpoint, and only they are fallbacks.

**Not covered.** Branches that 0.4.0 has made, and those before the last 1,000 forks, count as one.

**Cost.** About 20 bytes in the record for each branch or extension. `--resume` no longer finds a matching checkpoint of another branch: it takes a common ancestor, or is refused.

## After a requeue, a job's first command continued the branch of its second

Cases: backups-requeue-continues-other-member, and backups-requeue-repeats-later-member and backups-requeue-skips-first-member, which are expected to fail. Found by a model tester of the part `backups`.

**Symptom.** Two commands of one job branched from `spin-up`. In the next start the first lost its `--resume-from`, and ended with the second's result.

**Cause.** `--job-id` names the job and its start, but not the command.

**Fix.** The command id includes a hash of the program's command line and the checkpoint's name. If some start has had several commands, `--resume-from` is dropped only if the newest checkpoint is from an equal command.

**Failed attempt.** Comparing the hash in every job. One with a single command may raise its step count between starts (`SbatchTest.ResumeFromAppliesUntilItHasBeenCarriedOut`).

**Rejected.** The same for `--overwrite`, which would delete the checkpoints of a job whose arguments differ between starts.

**Open.** Each start repeats all such commands from their checkpoint, so they must fit into one time limit together. Skipping a finished one would show the script the outputs of a later one.
And if a script skips its finished first command after a requeue between the two, the second looks like that single command with other arguments, and continues the first's branch.

**Cost.** A job with several commands whose arguments differ between its starts returns to that checkpoint in each.

## A return to another branch's final checkpoint was not committed

Case: backups-return-to-final-not-committed. Found by a model tester of the part `backups`.

**Symptom.** The command restored that branch's outputs and succeeded, but `final`, `reprise export` and the next `--resume` still had the other branch.

**Cause.** A resume from a final checkpoint saves no new one, and nothing waited for the background commit of the selected one.

**Fix.** If that is not the newest, the program waits for the request of its commit, and the coordinator for the acknowledgement.

**Cost.** Such a command takes as long as the repair and the commit of that checkpoint.

## `--resume` after an interrupted `--resume-from` continued the earlier branch

Case: backups-stopped-resume-from-continues-old-branch. Found by a model tester of the part `backups`. 0.4.0 has it too.

**Symptom.** A branch was stopped in its set-up, and advised `--resume`. With loop state, that ended with the earlier branch's result.

**Cause.** The selection lived only in its command until the checkpoint was committed again.

**Fix.** The history keeps the argument hashes of the latest command and of the one that saved the newest checkpoint. `--resume` takes over an uncommitted selection if it has the former's
arguments and not the latter's, unless the program has refused that checkpoint. The stop's message names `--resume-from`.

**Mistake of the first fix.** The hashes included `--accept-changed-program`, so that option decided whether a selection was taken over (branches-accept-flag-rewinds-resume and
branches-accept-advice-continues-other-branch, found by a model tester of the part `branches`). The refusal of a changed program also advised `--resume` alone.

**Rejected.** Taking it over always. A user who interrupts a mistaken `--resume-from` would lose the progress of the earlier branch.

**Not covered.** A `--resume` with yet other arguments, or branches with equal ones. That is a plain resume of the newest checkpoint, against the message.

**Cost.** Two members in the agents' state.

## Of several kept checkpoints with one name, only the first could be selected

Case: branches-equal-checkpoint-names. From a lead of a model tester of the part `operator`.

**Symptom.** After three branches of equal length, two checkpoints were called `task-96`. The older one could be neither resumed nor exported.

**Cause.** The name has only the task count.

**Fix.** A repeated name gets a suffix, in the order of the list. As with `final`, a newer checkpoint takes the name over.

## An agent that died at the start made the run ignore --resume-from

Cases: faults-early-agent-crash-ignores-resume-from, operator-agent-crash-ignores-resume-from. Found by model testers of the parts
`faults` and `operator`.

**Symptom.** The run continued from `final`, ran no task and succeeded.

**Cause.** Any restarted agent made the election treat the run as in progress.

**Fix.** A launcher gives its command an id, which the first epoch records. A restart counts only if the history has that id.

**Tests.** The cases, and `ARestartBeforeTheFirstEpochLeavesTheCommandToBeCarriedOut`.

**Cost.** None.

## A cut-off node of the previous command cancelled --resume-from

Case: launchers-survivor-cancels-resume-from. Found by a model tester of the part `launchers`.

**Symptom.** The run continued from its newest checkpoint, with status 0.

**Cause.** One agent that had not restarted made the run count as in progress.

**Fix.** Agents save which command has ended, and say so in their first messages. An agent of that command exits without an
outcome, which would end the new ones. If the command was killed instead, a quorum with another `--resume-from` starts a new one.

**Tests.** The case, and `AnAgentOfTheKilledCommandDoesNotCancelResumeFrom`.

**Cost.** The new command waits for the exited node as for any absent one.

## A recovery took a checkpoint that an earlier epoch had abandoned

Cases: ledgers-abandoned-checkpoint-leaves-old-output, ledgers-abandoned-checkpoint-with-own-etcd. Found by a model tester of the part `ledgers`.

**Symptom.** Only a cut-off coordinator had saved the record. The others started from the beginning, and replaced an output by earlier versions. After the
coordinator's return, a recovery took its record, and the output kept step 50 of 100, with status 0.

**Cause.** Only a commit superseded a record, and an epoch publishes outputs before its first commit.

**Fix.** `RunHistory::superseding_epoch` names the latest epoch whose start supersedes all earlier records. A node that joins it drops its record, and an
election ignores the records of nodes that have missed it, and an older one in etcd. The commands that read the nodes' states without an agent, such as `export` and
`collect`, ignore those records too (`StoredStateTest.ARecordThatALaterEpochHasAbandonedIsNotSelected`; not shown on real processes).

**Rejected.** Letting every epoch supersede. One that a damaged quorum has formed, or the first one of a `--resume` on other machines, may have an outdated record
whose files are deleted, and the absent node's record is then the only usable one.

**Open.** Such an epoch supersedes only with its first commit, which follows the loading of its checkpoint.

**Cost.** One member in the agents' state.

## reprise.sbatch applied --resume-from at every requeue

Case: operator-sbatch-resume-from. Found by a model tester of the part `operator`.

**Symptom.** Each time slice began at the named checkpoint again.

**Cause.** The script dropped only `--resume` and `--overwrite` at a restart.

**Fix.** At its first start, the job saves the list of checkpoints. While that is unchanged, its options have not been carried out
and apply again. Otherwise it resumes. This also covers a requeue before the script has started.

**Tests.** The case, and `SbatchTest`.

**Cost.** One small file for each job in the run directory.

## The `final` of an earlier branch cannot be selected

Case: restores-earlier-final-cannot-be-selected. Found by a model tester of the part `restores`.

**Symptom.** `reprise checkpoints` listed `final` twice, and the name always selected the newer one.

**Cause.** A name depended only on the checkpoint's own kind.

**Fix.** Only the newest is called `final`. The others are listed and selected as `task-COUNT`.

## After a refused `--resume-from`, `status` named that checkpoint as the last one

Case: restores-status-after-refused-resume-from. Found by a model tester of the part `restores`.

**Cause.** `CheckpointCommitter` set the acknowledged task count from the chosen checkpoint before the fast-forward had matched it.

**Fix.** The count is that of the last commit. A resume commits its checkpoint again once the program has matched it.

**Cost.** During the fast-forward of `--resume-from`, `status` still names the newest checkpoint, which is the one that `--resume` would take.

## `--resume` after an interrupted branch of a rebuilt program continues the earlier branch

Case: units-rebuilt-branch-resumes-old-branch. Found by a model tester of the part `units`. Class 1, also in 0.4.0.

**Symptom.** `--resume-from spin-up --accept-changed-program` with the earlier arguments is interrupted in its set-up. `--resume --accept-changed-program` then
prints the earlier program's result.

**Cause.** `create_first_history` tells the two branches apart by their arguments alone.

**Failed attempt.** With `--accept-changed-program` in the hash this case passed, but a resume then rewound the branch that it should continue
(branches-accept-flag-rewinds-resume). The option does not say whether the program has changed, so an exact fix must compare the code, which only the
started program reports.

**Fix.** The history keeps the name of an abandoned `--resume-from` until a command commits. Meanwhile `--resume` is refused, unless it
repeats that command's new arguments, or has those of the newest checkpoint and lets the code be compared.
