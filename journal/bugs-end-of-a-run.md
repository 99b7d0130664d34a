# Nodes disagreed about the end of a run

A node that was cut off, late or restarted missed the end, or confirmed a wrong one.

## A node that left the run removed the journal of file versions

Cases: audits-leaving-node-deletes-live-journal, audits-leaving-node-splits-journal. Found by a model tester of the part `audits`. 0.4.0 has both.

**Symptom.** After SIGTERM to one node, the run failed at its first change of a file, or succeeded with its log moved to a spare's `replaced-files/`.

**Cause.** Every exiting agent removed `.reprise-files-ID` and its markers from the shared working directory.

**Fix.** Only an agent that knows the run's outcome does. A refused one removes the link only if that was missing at its start.

**Cost.** If all nodes are stopped outside an epoch, the link stays until the next resume, as it does after a kill.

## An agent of an ended command joined the next one

Cases: audits-stale-agent-prints-old-result, audits-stale-agent-ends-extended-run. Found by a model tester of the part `audits`. 0.4.0 has it too.

**Symptom.** A node that was cut off during a stop ran its old arguments in the resumed run. As rank 0 it printed the old result, with status 0.

**Cause.** Only the messages of an election told an agent that its command had ended, and the members of a running epoch send none.

**Fix.** `RunHistory::command_change_epoch` names the first epoch of the latest command that followed an outcome or had other arguments. An agent that has run since
before it exits with status 143 when it gets an epoch's start or a member's state.

**Mistake of the first fix.** It took every command with `--accept-changed-program` for another one, so a survivor left a repeated command
(quorums-survivor-exits-after-repeated-command, found by a model tester of the part `quorums`). The saved hash now covers the arguments and that option.

**Rejected.** An exit after every later command. Machines that reboot and repeat their command with `--resume` would lose a survivor for no reason.

**Not covered.** The old command was killed, and only the environment differs. [A later fix](bugs-end-of-a-run.md#nodes-with-old-and-new-arguments-formed-one-epoch) covers the new command's first election.

**Cost.** One member in the agents' state. After a stop, such a node must be started again even if the arguments are equal.

## Nodes with old and new arguments formed one epoch

Cases: commands-survivor-keeps-old-arguments, commands-replacement-keeps-old-arguments, commands-rejoining-node-has-other-options. The first was left open by the fix for
[stale agents](bugs-end-of-a-run.md#an-agent-of-an-ended-command-joined-the-next-one); a model tester found the second.

**Symptom.** After `reprise node --resume` with other arguments, a surviving agent or a replacement with the old ones was rank 0, and printed the old result with status 0.

**Cause.** Nothing compared the arguments between nodes, and only elections compared the options.

**Fix.** The history records the hash of the arguments if all nodes of a command's first epoch agree on it. An agent with another hash gets no rank, and exits with status 1 when it receives the
epoch's start. So does a joining spare with other options. A new command is refused if only some nodes have the previous hash.

**Rejected.** Letting a quorum with other arguments replace the command of running agents. Replacements that repeat an older command look the same, and would outvote the user's.

**Not covered.** Commands whose nodes have different arguments from the start (commands-survivor-keeps-own-arguments, which is expected to fail), and differences in the environment.

**Cost.** One member in the agents' state. The user must end a reachable survivor before changing the arguments.

## A run idled for 30 s after a process had exited

Case: exits-early-exit-waits-30-seconds. Found by a model tester of the part `exits`. A regression of
[the wait for rank 0](bugs-end-of-a-run.md#a-non-zero-exit-status-on-another-node-kills-rank-0).

**Symptom.** After `_exit()`, or `exit()` on a task's thread, the status came 30 s late.

**Cause.** Only a broken connection showed that another node needed the exited one, and there was no connection yet.

**Fix.** A program's periodic report says whether its runtime has been idle for a second. After another node's exit before the end of its `Runtime`, such a report of rank 0 ends the
run. Rank 0 sends none while its own code runs, so it can still write its dump.

**Cost.** A rank 0 that waits that long for a healthy node, and would then have exited by itself, is ended too, as in 0.4.0.

## A deposed coordinator's success was confirmed, or removed the run's files

Cases: exits-healed-cut-confirms-deposed-success, exits-deposed-success-releases-copies, endings-deposed-node-unlinks-live-journal. Found by model testers of the parts `exits` and `endings`, as gaps of
[the earlier fix](bugs-end-of-a-run.md#the-launcher-keeps-the-success-of-a-coordinator-that-was-cut-off).

**Symptom.** A cut-off coordinator exited with status 0 while the others rewrote its files. Under a launcher, the run ended with status 0 and no outputs on rank 0's host.

**Cause.** The nodes of a later epoch acknowledged the outcome that they ignored. And an agent of a launcher keeps an unconfirmed success, so it
released the output copies in the shared checkpoint directory.

**Fix.** The answer to an outcome of an earlier epoch names no node, also from an agent that is shutting down. An unconfirmed success removes neither
output copies nor pinned code. The first fix forgot the link to `file-versions/`, without which the majority lacked the original of a rewritten input.

**Cost.** Those files stay if a quorum is lost at the very end of a run.

## The survivor exits while the other machines reboot

Cases: faults-survivor-exits-during-reboot, launchers-reject-ends-run. Found by a model tester of the part `faults`.

**Symptom.** Two of three machines lost power. The third exited 10 s after their network was back, and their agents then waited for it. Under a launcher, an agent whose packets were
rejected ended the whole run in the same way.

**Cause.** Silence followed by refused connections was taken for the end of the run. A reboot looks the same.

**Fix.** The agent exits early only on evidence: the outcome, or the state file of a refusing node in a shared run directory, which records the end. Otherwise it waits for
`--rejoin-timeout`, one hour. With a launcher it then leaves without announcing an outcome.

**Why no timeout keeps both promises.** With separate disks, the agent observes the same in both cases: silence, and then refused connections. The finished run has left no process that could
tell it more. If it exits after a time T, a reboot whose agents start later than T loses the run's quorum. So an exit after 10 s and the survival of a reboot exclude each other, and the
survival is the brief's promise (engine-returning-node-stays-an-hour shows the cost).

**Tests.** The cases. `ANodeThatReturnsAfterTheEndOfTheRunExits` is unchanged, and now covers the evidence. The simulator's schedule `shutdown` sets the timeout to the former 10 s.

**Cost.** With separate disks, or without a final checkpoint, a node that returns after the end stays for an hour instead of 10 s, and so does an `srun` that waits for it.

**Other evidence that was considered.** A `--checkpoint-directory` records the outcome too, and now counts
([bugs-end-of-a-run.md#a-node-that-was-started-again-after-the-end-of-the-run-waited-for-ever](bugs-end-of-a-run.md#a-node-that-was-started-again-after-the-end-of-the-run-waited-for-ever)). With separate disks, only the finished machines know it:

| Option | Why not |
| --- | --- |
| A process that stays behind and tells the missing nodes | After every run that has lost a machine for good, it would outlive the run by an hour. That is the more common fault |
| The finished agents wait for the missing nodes | The same, and it holds the whole allocation |
| The outcome in an idle connection, which the kernel retransmits after the agent's exit | Keep-alive ends such a connection 75 s into a cut, and the kernel gives up about 100 s after the exit. It would pass the case, and little else |

## Two nodes that return after the end never exit

Case: faults-two-cut-off-agents-outlive-run. Found by a model tester of the part `faults`.

**Symptom.** Both waited for a quorum for ever.

**Cause.** The timer of refused connections belonged to an election, and the two candidates ended each other's elections in turn.

**Fix.** The timer belongs to the search for an epoch, which outlives its elections.

**Test.** The case. It passes `--rejoin-timeout 10`, since the default is now an hour (bugs-end-of-a-run.md#the-survivor-exits-while-the-other-machines-reboot).

**Open.** An agent that saw its neighbours' connections close, or that starts after the end, still waits for ever. For it, that is an outage.

## The agent of a cut-off host kept the next command from resuming

Case: launchers-cut-off-host-blocks-requeue. Found by a model tester of the part `launchers`.

**Symptom.** The requeued job failed, because a node directory was still locked.

**Cause.** An agent without its launcher and a quorum waited for ever.

**Fix.** It exits after 15 s without the launcher's heartbeats, and `--resume` waits that long for the lock.

**Tests.** The case.

**Cost.** A cut of the launcher's link or a pause of the launcher for over 15 s costs a recovery.

## Slurm did not requeue the job after the loss of its batch host

Case: launchers-sbatch-host-loss-not-requeued. Found by a model tester of the part `launchers`.

**Symptom.** The job kept its allocation and did nothing.

**Cause.** `--no-kill`, which the other hosts need, applies to the batch host too.

**Fix.** Steps on two other hosts requeue the job once Slurm has removed the batch host from it.

**Tests.** The case.

**Cost.** Two more job steps, each with one `squeue` every 5 s.

## A non-zero exit status on another node kills rank 0

Cases: ledgers-failure-status-kills-slower-rank-0, core-early-exit-kills-slower-rank-0. Found by a model tester of the part `ledgers`. 0.4.0 has it too.

**Symptom.** A program that returned 3 lost its last lines and files if rank 0 was over a second behind another node.

**Cause.** The coordinator ended the run a quarter of the failure timeout after any node's error.

**Fix.** It waits for its own program, unless that may never exit: a node has reported an error of the runtime, an unfinished one has lost a peer, only some have created a `Runtime`,
or the run is stopping.

**Cost.** A failure of one node after its `Runtime` is reported when rank 0 ends.

**Limit.** After an exit before the end of the `Runtime`, the wait lasts at most 30 s. See also [bugs-end-of-a-run.md#a-run-idled-for-30-s-after-a-process-had-exited](bugs-end-of-a-run.md#a-run-idled-for-30-s-after-a-process-had-exited).

**Mistakes of the first fix,** found by CI (TaskCrash.ExitInATaskIsNamedAndKeepsItsStatus and two tests of Fortran). `needs_abort` was not serialized, so
a task's `exit()` on another rank hung the run. It would also have waited those 30 s; the process now reports such an exit.

## The launcher keeps the success of a coordinator that was cut off

Cases: ledgers-launcher-keeps-deposed-success, ledgers-node-reports-deposed-success. Found by a model tester of the part `ledgers`. 0.4.0 has it too.

**Symptom.** Status 0 with 2 of 60 rows, after SIGTERM.

**Cause.** The outcome reached the launcher and no other node. They started a new epoch, which rewrote the files, and the launcher kept the first outcome.

**Fix.** The status of a later epoch withdraws the outcome, also while the launcher closes its connections. Without a launcher, the coordinator
exited with status 0 during that repeat. It and the nodes that it reaches now exit with 143 if those that have not acknowledged the outcome are a quorum.

**Not covered.** A node that has the outcome, and then loses the coordinator and all others before the release.

**Cost.** Status 143 on that side of a cut also if only the acknowledgements were lost.

## A node that was started again after the end of the run waited for ever

Case: operator-restarted-node-outlives-run. Found by a model tester of the part `faults`, and by the operator campaign.

**Symptom.** The node reported "waiting for nodes" without end.

**Cause.** Only an agent that had left an epoch looked for the end of its run. A new one always waited, since nodes may start in any order.
An agent that was cut off after it had left its epoch for another reason had no timeout either.

**Fix.** A new agent reads its own state, its peers' and that in the `--checkpoint-directory`. If one records the end, and its command
cannot start another run, it exits after 10 s of refused connections. Otherwise `--rejoin-timeout` applies if it repeats the command of
a crashed agent.

**Test.** The case.

**Limit.** On separate disks, a node that was killed before the outcome and is started with `--resume` sees exactly what the first node
of the user's next `--resume` sees. So it needs the timeout.

**Cost.** After a crash, a node waits an hour instead of for ever for machines that are up but run no agent.

## `reprise status` showed the launcher's state after `reprise node --resume`

Case: operator-status-stale-after-node-resume. Found by a model tester of the part `operator`.

**Symptom.** It said `finished` during and after a command that failed.

**Cause.** The launcher's file always won.

**Fix.** A launcher removes the nodes' files, so any that exist are newer. Among them, a running node and then the highest epoch
win.

**Tests.** The case.

**Cost.** None.

## Two failures at the end of a run

Formerly `races-at-the-end-of-a-run`.

Each showed once in the tests under AddressSanitizer on an overloaded machine. Neither has a test that fails reliably without its fix.

| Test | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `ANewCoordinatorGetsTheResultOfEveryChangeToOutputs` | A call on an object with an invalid vptr | A checkpoint's acknowledgement used the platform after `exit` had destroyed it | The platform, its disk and its network are never destroyed |
| `ARedirectionOfAWrapperContinuesAfterARecovery` | A further entry in the working directory. 84 runs did not repeat it | By reading: the launcher kills agents 2 s after their last event, which a slow fsync can precede, so the journal's link stays | After a success, the local launcher removes that link too |

## Half of the nodes exit after an unconfirmed end, and the others wait for them

Formerly `registers-finished-half-leaves-no-quorum`.

Seen once in 50 random histories, with the checker of a model tester of the part `registers`. Class 2. It has no case, and two repeats of its seed passed.

**Symptom.** Four nodes ran under overlapping cuts and pauses. The program ended on node 0 alone, with node 3 as its spare. Both exited with status 143 and
"most nodes have not confirmed that". Nodes 1 and 2 then waited for a quorum until the checker gave up after 75 s. Nothing restarted the other two.

**Cause, by reading the logs.** Nodes that cannot confirm the end assume that the others have a quorum without them. With two of four, the others have none.

**Fix.** None was attempted.
