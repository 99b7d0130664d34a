# An extension on reordered hosts did not find its earlier outputs

Case: backups-reordered-extension-misses-outputs. Found by a model tester of the part `backups`. 0.4.0 has it too.

**Symptom.** With separate disks and another launcher's host, the program found none of the outputs of the finished run, with status 0.

**Cause.** A node that adopts the state of another node's directory has no rank, so node 0 became rank 0, although the outputs were on the former rank 0's host and their copies released.

**Fix.** A node reports if its disk has the directory of the last epoch's rank 0, and then gets that rank if it is vacant and the program has ended before. Until then, any rank 0 restores the outputs from their copies.

**Rejected.** Adopting the rank with the state. In a shared run directory, a stale node could then take rank 0 from its holder.

**Not covered.** All nodes of that host keep ranks of their own.

**Cost.** A resuming agent reads the other states on its disk twice.
