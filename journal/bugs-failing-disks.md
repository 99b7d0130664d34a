# A full, failed or hanging disk ended the run

An error of one node's disk was treated as an error of the program, or blocked a thread that others need.

## A stall of the shared checkpoint directory moved rank 0

Case: disks-file-server-stall-deposes-rank-zero. Found by a model tester of the part `disks`.

**Symptom.** A regression of the fix in bugs-failing-disks.md#a-disk-that-hangs-stopped-the-run-or-its-checkpoints. After 32 s rank 0 left, which stopped a run whose log existed only on its machine.

**Cause.** The timeout of a write of the agent's state included the coordinator's copy in the shared directory.

**Fix.** That copy has no timeout, since a successor would need the same directory.

**Test.** The case. **Cost.** None.

## A full `--checkpoint-directory` ends the epoch although no checkpoint is due

Case: disks-full-checkpoint-directory-stops-run. Found by a model tester of the part `disks`.

**Symptom.** After 10 s the run waited for node 0, until there was space.

**Cause.** A regression of the fix in bugs-failing-disks.md#a-disk-that-hangs-stopped-the-run-or-its-checkpoints: the periodic write of the agent's state also created a file in
the shared directory.

**Fix.** The periodic write repeats the last saved state, and an unchanged state needs no new shared copy. The comparison alone did not help,
because the agent's present state differs from the saved one.

## Without automatic checkpoints, a spare's hanging disk blocks a requested one

Case: disks-hung-disk-blocks-requested-checkpoint. Found by a model tester of the part `disks`.

**Symptom.** With `--checkpoint-interval 0`, `request_checkpoint` is never acknowledged.

**Cause.** Agents test their disks with a periodic write only if the run has automatic checkpoints.

**Fix.** The program tells its agent before a checkpoint first touches the disk, and heartbeats pass that down the tree. The periodic write runs from then until the
end of the epoch.

**Rejected.** Writing in every run. One that never takes a checkpoint would restart from the beginning, or wait, because of a disk that it does not need.

## A full disk truncated a private copy unnoticed

Cases: `files-full-disk-truncates-private-copy`, `stress-transient-full-disk`. Found by a model tester of the part
`files`.

### How it showed

Tasks computed from a truncated table, and a recovery installed a truncated restart file, both with status 0.

### Cause

Writes to private copies are native. Only a fast-forward sampled the free space, once a second, and never saw a quota.
The server also passed its own failures to the program as the result of the call, and ignored the result of the
journal's `fsync`.

### Fix

The wrappers of descriptors and C streams report a failed or short write, and the server stops the run with the file's
name if it is a private copy. `fclose` and `exit` flush through those wrappers. A lack of space, memory or descriptors
in the server and an I/O error stop the run too. After a failed `fsync` of the journal, the agent passes on no further
commit of that program.

### Test

The cases, and `AFailedWriteToAPrivateCopyStopsTheRun`.

### Cost

A run on one machine stops, and can be resumed. On several, [the node is replaced](bugs-failing-disks.md#the-full-disk-of-one-node-ends-the-run).

### Rejected and left open

The sampling stays, for writes that no wrapper sees. The failed `fsync` has no test: it needs an injected fault in the
agent.

## The failed disk of rank 0 ends a run that keeps a log open

Case: histories-failed-disk-with-open-log-ends-run. Found by a model tester of the part `histories`.

**Symptom.** Status 1 despite a spare, if `main` checks its writes. A Python program was reported as diverged.

**Cause.** The disk was probed only when the file server or an output failed. The server ignored the failed write of a real file.

**Fix.** It probes the node's disk before the program sees EIO or EROFS from a write, or EROFS from a path call. If the disk has failed, the program is killed and the node leaves.

**Rejected.** A probe at the program's exit comes too late: the unwinding of an exception has already made the nodes diverge.

**Cost.** One fsync for each such error.

**Limit.** An error that first shows in `read`, `fsync` or `close` is still the program's.

## A full checkpoint directory stopped a run that prints

Case: histories-full-checkpoint-directory-stops-nodes. Found by a model tester of the part `histories`; a regression of the periodic disk test.

**Symptom.** Under `reprise node`, one coordinator after another left the run, although no checkpoint was due.

**Cause.** The number of printed lines is part of the agent's state, whose shared copy could not be written. The disk test took that for a failure of the node's own disk.

**Fix.** A write that saves only that number succeeds without the shared copy. Every later write tries the copy again. Promises and commit records still need it.

**Cost.** While the directory is full, only the nodes' disks have the number.

## An agent whose disk had failed used freed memory

Case: history-failed-disk-agent-use-after-free. Found by a model tester of the part `history`.

**Symptom.** It printed heap bytes and crashed, or never exited.

**Cause.** An exception in the clean-up destroyed the host object under its detached threads.

**Fix.** The clean-up reports its error, and the process exits with the run's status.

**Tests.** The case.

**Cost.** None.

## The failed disk of one node ended a run with outputs

Cases: `history-failed-disk-ends-run`. Found by a model tester of the part `history`.

### How it showed

When a node's file system returned EIO, every node exited with status 1, although a spare was ready.

### Cause

An error while staging counted as an error of the task, which is final.

### Fix

Before any error of an output, or of its task, is reported, the node writes and syncs a probe in its directory. If that
fails with EIO or EROFS, the program kills itself, and the run recovers as from any lost node.

### Test

The case.

### Cost

One fsync on the path of an error.

## A spare's blocked disk stopped the checkpoints in a shared directory

Case: identity-spare-disk-stops-checkpoints. Found by a model tester of the part `identity`.

**Symptom.** No checkpoint was acknowledged, although the spare held no copy.

**Cause.** The new wait for three copies of the record also applied with `--checkpoint-directory`.

**Fix.** It no longer does: rank 0 saves the record in that directory.

**Tests.** The case.

**Cost.** None.

## A disk that hangs stopped the run or its checkpoints

Cases: traces-coordinator-hung-disk-hangs-run, traces-spare-hung-disk-stops-checkpoints. Found by a model tester of the part `traces`.

**Symptom.** With a frozen file system on the coordinator, or on a spare that holds the third copy, no checkpoint followed and no node was replaced.

**Cause.** An agent left the run only when a write of its state returned an error. A hanging write returns none, and the next write belongs to a commit that the disk prevents.

**Fix.** In a run with automatic checkpoints, a member writes its state again after 10 s without a successful write. A write that takes 30 s, or 8 failure timeouts if that is longer,
counts as an error until it returns.

**Failed attempt.** Writing only while no write was pending missed the spare, whose pending write of the number of printed lines did not count for its membership.

**Tests.** The cases.

**Cost.** Two fsyncs on each node every 10 s if checkpoints are rarer. A file system that stalls for over 30 s now costs a restart, where the run used to wait.

The same fix covers traces-spare-failed-disk-blocks-stop, of the same tester, in which the spare's disk returns EIO and SIGTERM did not stop the run.

## The failed disk of one node ends the run if `main` appends to a log

Case: traces-failed-disk-with-log-ends-run. Found by a model tester of the part `traces`. 0.4.0 was right.

**Symptom.** Status 1, "a file call on 'log.txt' has failed", although a spare was ready.

**Cause.** Every failure of the file server counted as an error of the program.

**Fix.** The agent first probes its own disk, as the output service does. If that has failed, the program is killed and the node leaves.

## The full disk of one node ends the run

Cases: traces-full-disk-ends-wrapped-recovery, files-full-disk-truncates-private-copy. Found by model testers of the parts `traces` and `files`.

**Symptom.** Status 1, "cannot create .../private-files/2" or "cannot write this node's copy", although the other nodes had space.

**Cause.** Every failure of the file server counted as an error of the program.

**Fix.** A lack of space in the node's directory ends the epoch, and the node is excluded like one behind a cut link. It stays in the quorum and serves its checkpoint copies.
On a file system that all nodes share, excluding nodes may not help, so the fifth failure without a new checkpoint ends the run. A local run ends at the first.

**Rejected.** Leaving the run, as after a failed disk, would cost the quorum a node whose state file still works.

**Tests.** The cases, and `AFullDiskExcludesItsNodeAndTheFifthWithoutACheckpointEndsTheRun`. With three full disks of three, a run ended after 3 s with the file's name.

**Cost.** While the disk stays full, the node is tried again every 5 minutes, at the cost of a restart.

**Open.** stress-transient-full-disk has one node, whose fast-forward needs 200 MiB of 150. No other node can take over. Waiting for space was not built: a batch job would hold its
allocation, where the stop names the file and can be resumed.
Sharing blocks with the real file would not help either: the two copies exist at once, and the older one differs from it.

No fix within the space exists. At the second `open`, `main` may read the first version, writes the second, and the real file has the last, all with unrelated contents. The first two exist in the
sequential run too. So only the deletion of the real file would make room, before the fast-forward has shown that it reaches the checkpoint and regenerates that file. A refusal would then lose it.
