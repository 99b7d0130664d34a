# A resume missed the last checkpoint, or waited for ever

The nodes that were present did not prove which record is the latest.

## Nodes that a smaller command had left out hid its last checkpoint

Case: audits-regrown-quorum-hides-checkpoint. Found by a model tester of the part `audits`.

**Symptom.** A run went from 20 nodes to 3, lost node 0, and was resumed on 20, of which the nodes 1 and 2 were late. It started from an older checkpoint.

**Cause.** Quorums of different node counts need not intersect. In a shared run directory, the added nodes read only the state of node 0.

**Fix.** If that state shows that a node was left out, it reads the states of a majority of the smaller command.

**Rejected.** Waiting for a quorum of the former nodes, whose machines may be gone although their directories are readable.

**Not covered.** Node 0 took part in no epoch of the smaller command, and a quorum of that command is late.

**Cost.** At such a resume, each added node reads half as many state files as the run had nodes.

## One rolled-back disk with several nodes hid a checkpoint

Case: audits-rolled-back-machine-hides-checkpoint. Found by a model tester of the part `audits`. 0.4.0 has it too.

**Symptom.** With 5 nodes on each of 3 machines, a resume without one machine started from before the acknowledged checkpoint, and did not warn.

**Cause.** The rule for absent nodes assumed that a damaged disk holds one node's state.

**Fix.** The quorum must also survive the loss of the largest restarted machines. Later fixes cover [partly present machines](bugs-quorums-of-disks.md#one-stale-node-made-its-whole-machine-count-as-present)
and [shared storage](bugs-quorums-of-disks.md#after-an-outage-a-run-on-four-machines-waited-for-a-lost-one).

**Mistake of the first fix.** It also held up a first start, which has no record to hide (`EpochPlan.AFirstStartDoesNotWaitForASmallMachine`).

**Cost.** After a total outage, a run on up to 4 machines with separate disks waits for a missing one, however many nodes each has, unless `--startup-timeout` is given. With 4
machines of 2 nodes, that contradicts the promise to continue without two of 7 or more nodes. The present nodes cannot tell the two situations apart, so saved data takes precedence.

## A node saved its only copy below the empty mount point of `--checkpoint-directory`

Cases: audits-unmounted-checkpoint-directory, audits-unshared-checkpoint-directory. Found by a model tester of the part `audits`.

**Symptom.** Checkpoints were acknowledged, and the complete ones deleted. After the loss of that one machine, none could be resumed.

**Cause.** Nothing checked that the nodes see the same directory.

**Fix.** `reprise node` is refused if it has a commit record but finds nothing in that directory, so the others continue. That misses a first start, an empty disk and `--overwrite`.
So before each commit, rank 0 also looks for one new pack of each node, and ends the run if it is missing. The earlier checkpoints then stay.

**Cost.** One look-up for each node and checkpoint on rank 0. A run whose `--checkpoint-directory` is not shared now fails at its first checkpoint.

## Lost copies of kept checkpoints were never rebuilt

Case: faults-named-checkpoint-copies-not-rebuilt. Found by a model tester of the part `faults`.

**Symptom.** Three single losses, eight checkpoints apart, destroyed a named checkpoint.

**Cause.** Node 0 counted the recorded holders and never asked them.

**Fix.** `RetentionScrubber` verifies a share of the kept packs at each checkpoint. After a loss, the other packs of that holder
come first.

**Tests.** The case, and `TruncatedCopiesAreRebuiltWithinTheEpoch`.

**Cost.** A commit waits for the verification of about 256 MiB, or 1 GiB more after a loss. Contents are read at most every 10
minutes. The previous checkpoint is left out, so a run that keeps no others pays little. Not measured.

## `reprise node --resume` on fewer nodes hung

Cases: faults-node-resume-on-fewer-nodes, operator-node-resume-fewer-nodes. Found by model testers of the parts `faults` and
`operator`.

**Symptom.** The run waited for copies that were intact in the same run directory.

**Cause.** Only launchers told the agents of the directories without a node.

**Fix.** All three commands call `list_extra_directories`.

**Tests.** The cases.

**Cost.** None.

## One disk with a run of one node outvoted a larger run

Case: identity-small-run-disk-outvotes. Found by a model tester of the part `identity`.

**Symptom.** On three nodes the resume was refused. On two, the real run was set aside.

**Cause.** The first version of `select_run` counted one disk as a quorum of its own small run.

**Fix.** A run on one disk loses to one on several. If each has one, the run with the command's node count wins. An overwritten
run loses unless more disks hold it.

**Tests.** The case, `TheDiskOfARunOfOneNodeDoesNotOutvoteALargerRun` and `TwoDisksOfTheOverwrittenRunCountAsLost`.

**Cost.** None.

## A resume on more nodes ignored the smaller run's checkpoint during a partition

Cases: launchers-regrown-resume-hangs, launchers-grown-resume-refused. Found by a model tester of the part `launchers`.

**Symptom.** With nodes 0 and 1 cut off, the others chose a deleted checkpoint, or said that there was none.

**Cause.** A run on fewer nodes needs no quorum of the larger one, so the two quorums did not intersect.

**Fix.** At `--resume`, every node also reads the state of node 0 if it can see it. Node 0 is in every run.

**Tests.** The cases.

**Cost.** One more read.

**Limit.** With separate disks, a quorum of empty ones still refuses the resume instead of waiting. That changes nothing.

## `srun reprise node --resume` found no checkpoint after a host was replaced

Case: launchers-srun-resume-shifts-indices. Found by a model tester of the part `launchers`.

**Symptom.** Every host had another index, and ignored its directory.

**Cause.** `reprise node` read only `node-INDEX`.

**Fix.** See bugs-quorums-of-disks.md#after-the-loss-of-the-launchers-host---resume-found-no-checkpoint.

**Tests.** The case, and `NodesResumeInAnotherOrderOfTheirDisks`.

**Cost.** None.

## A refused --resume erased the map from hosts to indices

Case: operator-refused-resume-forgets-hosts. Found by a model tester of the part `operator`.

**Symptom.** After a command without `--hostfile`, the correct one found no checkpoint.

**Cause.** Every command replaced the hosts in `status.json` at its start.

**Fix.** The file keeps the previous hosts until the program has started. A resume no longer depends on them, but `collect` does.

**Tests.** The case.

**Cost.** None.

## After the loss of the launcher's host, --resume found no checkpoint

Case: operator-ssh-launcher-host-lost. Found by a model tester of the part `operator`.

**Symptom.** The four other hosts held the record and the packs, but the command was refused.

**Cause.** Only the launcher's `status.json` mapped hosts to indices. A host with another index ignored its own directory.

**Fix.** After `--resume`, a node also serves the other node directories on its disk, and the launcher leaves the refusal to the
nodes.

**Tests.** The case, and `NodesResumeInAnotherOrderOfTheirDisks`.

**Cost.** In a shared run directory of up to 16 nodes, each node lists all directories at every checkpoint.

**Limit.** A disk with more than 16 node directories is taken to be shared, since 800 nodes cannot each serve 800 directories.

## --resume ignored the record on a host that got another index

Case: operator-ssh-resume-ignores-extra-state. Found by a model tester of the part `operator`.

**Symptom.** With two of three disks lost, the third was not enough.

**Cause.** Only node 0 read the states in extra directories.

**Fix.** Every node reads them, except in a local run.

**Tests.** The case.

**Cost.** More reads at the start of a resume on fewer nodes.

## After an outage, a run on four machines waited for a lost one

Cases: quorums-four-machines-wait-with-shared-run-directory, quorums-four-machines-wait-with-checkpoint-directory, and quorums-four-machines-wait-on-separate-disks, which is
expected to fail. It showed in audits-lost-machine-repeats-lines, which has used 5 machines since. Version 0.4.0 continues.

**Symptom.** 9 of 12 nodes waited without a limit.

**Cause.** The [rule for machines](bugs-quorums-of-disks.md#one-rolled-back-disk-with-several-nodes-hid-a-checkpoint) also applied where no machine's disk holds a record.

**Fix.** The rule is skipped if all present nodes have a `--checkpoint-directory` or a shared run directory. A run directory counts as shared if it has the directories of
all nodes, and that of some node on another machine is as recent as the own state.

**Open.** On separate disks, the lost machine and one other are a quorum. They may have acknowledged a checkpoint alone, and the other's disk may have been rolled back since. The present
nodes would have the same states as after a plain outage, so continuing can lose that checkpoint. Requiring three machines for each acknowledgement would stop a run that has lost two instead.

**Cost.** Each agent lists the run directory and reads another state at its start. A complete copy of one run directory on each machine looks shared until the next epoch.

## One stale node made its whole machine count as present

Case: quorums-partial-machine-hides-checkpoint. Found by a model tester of the part `quorums`.

**Symptom.** With a run directory for each node and one rolled-back disk, a resume started from before the acknowledged checkpoint.

**Cause.** The [rule for machines](bugs-quorums-of-disks.md#one-rolled-back-disk-with-several-nodes-hid-a-checkpoint) assumed that each node reports the states of all nodes of its machine.

**Fix.** A response has a `StateScope`. A machine counts in full only if one of its nodes has merged the others' states, and otherwise with its present nodes.

**Limit.** If one machine is a quorum by itself, no wait can rule out a rollback of its disk. While all machines are present, the rule for nodes then decides alone, so
that a run on two machines does not wait for a single node.

**Cost.** Without a common run directory on each machine, a restart waits for absent nodes that are a quorum together with one machine: one node of 3 times 2, or two of 3 times 3.

## The only active node saved checkpoints below an empty mount point

Case: quorums-unmounted-coordinator-with-spares. Found by a model tester of the part `quorums`. It fails on 0.4.0 too.

**Symptom.** After the loss of that machine, the spares waited for the files of an acknowledged checkpoint.

**Cause.** Rank 0 [looks for the packs of the other active nodes](bugs-quorums-of-disks.md#a-node-saved-its-only-copy-below-the-empty-mount-point-of---checkpoint-directory), and there are none. Spares save the record without a look at the directory.

**Fix.** If all active nodes are on one machine, each spare on another one looks for the coordinator's state in its own `--checkpoint-directory`, once in each epoch.
The first commit waits until one of them has found it, and the run fails before that commit if none has. A paused spare is removed after the failure timeout, and then no longer counts.

**Cost.** That wait. A run fails although the active machine has mounted the directory, if no spare has: the two situations look the same.
