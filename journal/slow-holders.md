# Checkpoints waited for a minority of slow disks

**Found** on 205 machines: with 20 operations/s and 5 MiB/s on 40 of them, checkpoints were 15 to 28 s apart, and nobody was blamed.

**Cause.** Each slow disk took its own node's copy and two others. The failover needs a request of 10 s, and the exclusion two record writes of 2 s. The pause after a checkpoint is twice its save, which multiplies the gap.

| Option | Verdict |
| --- | --- |
| Exclude the machines at a lower threshold | It costs a fifth of the capacity and a restart, for disks that delay no task |
| Judge by the write of the commit record | It takes 0.3 to 1 s there, as on a healthy disk during a large flush |
| Let each writer compare its two holders | Healthy one-core machines take 0.3 s for a chunk and slow ones 1 s. A writer would also try one slow neighbour after another |
| Mark the slow ones as unavailable in the existing order | All writers whose group ends in the slow range choose the first node after it |
| Each server times its own writes; the coordinator names a minority; the others form new groups | **Chosen.** Uploads in progress are abandoned |

Copies are diverted only if the other active machines spread them as widely, so no guarantee changes. The commit record still waits for every active disk.

**Result.** `gray-slow-domain-delays-checkpoints`: a longest gap of 10 s and no restart, against 30 s and a restart. Single runs. Also `AdjacentLossTest.CopiesAvoidSlowDisksWhichTheirServersReport`.

**Cost.** Two reads of `schedstat` for each chunk. A node with a slow disk sends three copies, and writes unchanged tiles again if it has no copy of them. Once a minute, one checkpoint tries the disks again.
