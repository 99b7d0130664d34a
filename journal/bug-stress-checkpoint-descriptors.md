# A checkpoint uses up the program's descriptors

Case: stress-checkpoint-descriptors. Found by a model tester of the part `stress`.

**Symptom.** "Too many open files" with 1.2 GiB of changed tiles and a limit of 256.

**Cause.** Each pack kept two descriptors until its replication, which starts after all snapshots.

**Fix.** Once such packs hold a quarter of the limit, a full pack is closed, and opened again for its replication. It is then verified after its fsync, because the kernel
need not report a write-back that failed while the file was closed.

**Rejected.** Closing every pack: an open one survives the removal of its directory. Waiting for replication would block snapshots on the network.

**Test.** The case. **Cost.** One more read of each closed pack.

**Open.** Rank 0 still needs about 2.5 descriptors for each node.
