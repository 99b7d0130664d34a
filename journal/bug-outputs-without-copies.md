# Outputs that only one disk held were lost in a drain

**Found by** a model acting as a tester of 0.7.0, in five forms: a run grown from one machine, the same through `--resume`, a drain in an
extension, a joiner without the shared mount, and `collect` after a resume from one machine. Each ended with status 0 and without some outputs.

**Cause.** A file had no copies if its file system counted as shared, which any does on one machine, or if a success had released them.
The catalog forgot such a file, so nothing could tell that a disk was still needed.

**Options.**

| Option | Why not |
| --- | --- |
| Replicate on one machine too | Doubles the writes of every single-machine run, and covers neither the extension nor the joiner |
| Never release the copies | Triples the space of a finished run for ever |
| Refuse the drain | SIGTERM and a crash cannot be refused, and the status's claim would stay false |
| The new rank 0 reads the files from the old one's disk | Needs that machine at the worst moment, and a request that reads any path |
| **Rank 0 replicates them as soon as a machine lacks them** | Chosen. It is one rule at one point, the checkpoint, and a handover always has one |

**Fix.** The catalog keeps the attributes of every output that has a path, and follows the program's renames of it. At each checkpoint
`OutputReplicator` asks new agents whether they see each such directory, and replicates the files if one does not. Only a "no" counts: treating an
absent machine as one would copy a whole Lustre directory to local disks at a resume. A history is copied as a *base*, a directory version of the store; its later records have their own copies.
The commit record says whether files are left, which holds back the handover of rank 0 and the status's claim. If the programs of the epoch still take the directory
for shared, a handover makes them ask again, since each checkpoint would otherwise need a new base.

A failure can still move rank 0 before the copies exist. Each node therefore saves the last epoch in which it had rank 0 and all outputs. That node gets rank 0 at
the start of a command, and in a handover when it returns. The same value fixes two further finds: a refused resume moved rank 0 for good, and so did
another host order after a run without a final checkpoint. If the node does not return, the run names it at the end.

**Cost.** Rank 0 keeps a catalog entry for each output on a shared file system, as it does on separate disks. An extension on separate disks sends the earlier outputs again, for up to 5 s in each checkpoint.

**Tests.** `Bugs.*-grown-run-loses-*`, `Bugs.*-drain-in-extension-loses-outputs`, `Bugs.members-unshared-joiner-splits-outputs`, `Bugs.admin-added-host-without-mount-splits-outputs`,
`Bugs.commands-resume-on-more-hosts-copies-no-earlier-output`, `Bugs.commands-refused-resume-moves-output-host`, `Bugs.commands-extension-without-final-checkpoint-moves-outputs`, `Bugs.holders-*`, and the simulator's schedule `reclamation`.
