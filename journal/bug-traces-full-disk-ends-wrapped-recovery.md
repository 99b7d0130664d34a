# The full disk of one node ends the run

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
