# `--overwrite` deleted too much or too little

Nodes decided separately whether a directory belonged to the earlier run.

## A reused run directory destroyed another case's checkpoint directory

Cases: faults-checkpoint-directory-adopts-other-run, operator-checkpoint-directory-foreign-state. Found by model testers of the
parts `faults` and `operator`.

**Symptom.** Case A was resumed through a scratch directory that case B had used since. B's record replaced A's in A's checkpoint
directory.

**Cause.** `load_state` merged the node's state and the shared one by epoch and position.

**Fix.** The shared state decides. Rank 0 saves each record there before it is acknowledged, so a node's own is never needed. The
launcher drops the other run's count of printed lines, and refuses if the node directories hold that run's packs.

**Tests.** The cases, `AnOlderCopyOfTheCheckpointDirectoryResumesThroughTheSameRunDirectory` and
`ACheckpointDirectoryDoesNotReplaceTheCheckpointsInTheRunDirectory`.

**Cost.** None.

**Wrong guess.** Comparing run ids is not enough: a copy of the checkpoint directory has the same id.

## `reprise node --overwrite` was refused with a checkpoint directory

Cases: faults-node-overwrite-keeps-checkpoint-directory, operator-node-overwrite-checkpoint-directory. Found by model testers of
the parts `faults` and `operator`.

**Symptom.** The nodes deleted their own directories, and then found the earlier record in the shared one.

**Cause.** No node cleared the shared directory.

**Fix.** Rank 0 clears it before it passes the first epoch on, beginning with the record.

**Tests.** The cases.

**Cost.** None.

## One disk of an overwritten run destroyed the checkpoints at --resume

Cases: faults-old-run-disk-replaces-checkpoint, operator-stale-disk-of-overwritten-run. Found by model testers of the parts
`faults` and `operator`.

**Symptom.** A machine was down during `--overwrite` and back for `--resume`. All nodes adopted the earlier run's record, saved it
over their own, and waited for deleted files.

**Cause.** The election filtered by run id only if a quorum had not restarted, which is never so at a resume.

**Fix.** The election first selects one run and lineage; see [run-identity.md](run-identity.md). Any other state counts as an
empty disk.

**Tests.** The cases, `RunChoiceTest` and `RunIdentityTest`.

**Cost.** See [run-identity.md](run-identity.md).

## Restarting `reprise node --overwrite` deleted the live run's copies

Cases: faults-overwrite-node-restart-deletes-copies, operator-node-rejoin-with-overwrite. Found by model testers of the parts
`faults` and `operator`.

**Symptom.** Three crashed nodes were started with the same command. They deleted all copies of some packs, and the run waited for
ever.

**Cause.** The node cleared its directory before it had contacted any peer.

**Fix.** The election decides. It starts a new run only if a quorum has the option and no agent knows of a live run. Each node
deletes the earlier run when it enters the new one. It renames the files and removes them in the background, so that it misses no
heartbeat.

**Tests.** The cases, and `OverwritesOnlyWithAQuorumAndNoSignOfALiveRun`.

**Cost.** The new run's epochs continue from the earlier run's. Above 9 nodes, its first epoch needs an election.

## `reprise node --overwrite` deleted the user's status.json and diagnostics

Case: identity-node-overwrite-deletes-user-files. Found by a model tester of the part `identity`.

**Symptom.** With `--run-directory .`, both were gone.

**Cause.** The fix of operator-node-overwrite-leaves-state deleted the launcher's files by name.

**Fix.** Only a status with Reprise's members is deleted, and only `diagnostics/NAME/RANK` and the timeline. A launcher does the
same.

**Tests.** The case, and `ANodeWithOverwriteDeletesNothingWhereNoRunHasBeen`.

**Cost.** None.

## With machine-local locks, `reprise node --overwrite` deleted its own nodes' directories

Case: identity-overwrite-deletes-live-nodes. Found by a model tester of the part `identity`.

**Symptom.** Two of three nodes exited at the start.

**Cause.** The first version of the deletion relied on locks to tell a peer's directory from a leftover one.

**Fix.** A directory whose state has promised the new epoch stays.

**Tests.** The case, which needs `bindfs`.

**Cost.** None.

## A node that had missed the end cancelled the next --overwrite

Case: identity-survivor-cancels-overwrite. Found by a model tester of the part `identity`.

**Symptom.** The second command recovered the finished first run, and succeeded without computing anything.

**Cause.** The paused node still took itself for a member, and told the new agents that the run was in progress. The first fix
stopped only an agent that had left its epoch.

**Fix.** A member also exits when a peer knows that its command has ended. A new agent ignores the outcome that it has already
received, which a slow node of the previous command repeats.

**Tests.** The case, which passed 7 of 7 runs.

**Cost.** A node that is started again just after the end waits for its peers, as one that is started later does.

## Without a shared run directory, reprise.sbatch repeated or forgot `--overwrite`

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

## A job that was requeued before its first checkpoint started over on its changed files

Case: launchers-sbatch-start-over-keeps-changed-files. Found by a model tester of the part `launchers`.

**Symptom.** The set-up advanced a counter in a file twice, and the job completed with a wrong result.

**Cause.** The script fell back to `--overwrite`, which deletes the journal of the originals.

**Fix.** It passes `--resume --or-start-over`, which repeats the same run from its beginning, as a recovery does.

**Tests.** The case.

**Cost.** One new option, since `--resume` alone must fail without a checkpoint.

## Nodes that restarted with `--overwrite` deleted the run of a cut-off survivor

Case: operator-majority-overwrite-deletes-live-run. A model tester of the part `identity` suspected it by reading.

**Symptom.** Four of five machines lost power and started their command again while the fifth was cut off. After 30 s they deleted the
checkpoints and began at step 0.

**Cause.** Only the answer of a running agent protected a run, so silence counted as its end.

**Fix.** A node knows whether it repeats the command of an agent that has crashed: its state has the command's hash, and an
interrupted or finished agent leaves `clean-exit`. Unless a quorum is not in that position, `--overwrite` waits for all nodes.

**Tests.** The case, and `OverwriteWaitsForAbsentNodesThatMayRunTheSameCommand`.

**Rejected.** Taking a refused connection for the absence of a survivor: a firewall's `reject` gives the same error.

**Cost.** After SIGKILL or a power loss, the same command with `--overwrite` and an absent node needs `--startup-timeout`. If all nodes
restart, the run is still overwritten, as the command says.

## `reprise node --overwrite` on fewer nodes left the earlier run in place

Case: operator-node-overwrite-leaves-state. Found by a model tester of the part `operator`.

**Symptom.** `status` showed the earlier run, `export` failed, and `--resume` adopted the earlier record.

**Cause.** Each node cleared only its own directory, and readers took the newest record of any.

**Fix.** Nodes also delete the directories that have no agent, and the launcher's files. Readers select one run; see
[run-identity.md](run-identity.md).

**Tests.** The case, and `NodesOverwriteALargerRunOfALauncherCompletely`.

**Cost.** None.

## --overwrite deleted a directory `checkpoints` of the user

Case: operator-overwrite-deletes-user-checkpoints. Found by a model tester of the part `operator`.

**Symptom.** An export in `DIR/checkpoints/` was gone after `--overwrite`.

**Cause.** One pattern of names served run directories and checkpoint directories.

**Fix.** Each has its own list. In `checkpoints/`, only packs and markers are deleted, and a `node-N` without any file of an agent
stays.

**Tests.** The case, and `OverwriteKeepsTheFilesOfTheUser`.

**Cost.** None.

## `reprise run --overwrite` deleted the checkpoints of a live `reprise node` run

Case: operator-overwrite-live-node-run. Found by a model tester of the part `operator`.

**Symptom.** The second command succeeded, and the live run lost its named checkpoints.

**Cause.** The two commands locked different files.

**Fix.** A node also locks one byte of the run directory's lock file and of the checkpoint directory's, and a launcher all of
them. All locks precede any deletion. With several hosts, it waits until each has accepted the command.

**Tests.** The case, `ANodeIsRefusedInTheDirectoryOfALiveLauncher` and `OverwriteDeletesNothingIfTheCheckpointDirectoryIsInUse`.

**Cost.** `reprise node` creates `reprise.lock` at the top of the run directory.
