# Stops at files that an earlier invocation has renamed

Found by drive_sequences.py, in 7 of its first 20 seeds on separate disks. Each ended with status 1 and the file's name.

| Case | Cause, by reading |
| --- | --- |
| sequences-takeover-lacks-history-renamed-earlier | An extension gives copies only to a history that is still open. A renamed one has none, although the status calls the loss of rank 0 survivable |
| sequences-takeover-lacks-renamed-continued-history | `HistoryPublisher::restore_links` needs a whole store or a base. The records before a hot start have neither, although the new rank 0 has them at the first path |
| sequences-takeover-lacks-collected-output | Under `local`, `collect` has released the copies. The new rank 0 repeats the rename, and wants the content although nothing reads it |
| sequences-collected-history-blocks-resume | `collect` has given the store its later name on a machine without rank 0. That node's repeat takes it for the user's directory, and its rename fails. The resume first falls back to an older checkpoint, and then reports a divergence |

## The renamed histories

`OutputReplicator` now gives a renamed store a base, unless the copies of its records make it up. The base is an ordinary directory version at the path of the appends, just before the rename, and the
store's files are its links. So it needs no new kind of entry: a takeover and `collect` restore links already. That also ends the fourth case.

Giving every renamed history a released version at once would have been shorter, but a run on a shared file system would then list each chunk in its checkpoints.

**Cost.** An extension or a hot start on separate disks copies those stores once, within the 5 s that a checkpoint spends on earlier outputs. The catalog has a link for each of their files.

## The store that stayed at the first path

With the stop gone, the second case ended with status 0 and a spliced history. The new rank 0 had its own copy of the earlier job's store. The file server took it for that of a later job and left it, and
the next record continued it. A restart now moves a store to `replaced-outputs` if the program has ended that history, and the machine's log has never published it.
The test is `Bugs.growth-takeover-continues-removed-history`.

## The collected output

Under `local`, an extension dropped the released versions from its catalog, so nothing gave them copies. It now keeps them, and replicates each file that rank 0's disk has with the size and the time of that version.
Another version may be at the same path, since any machine may have collected. A store has no such evidence once its hashes are released, so it still stops the run
(`Bugs.growth-takeover-lacks-collected-store`).

**Cost.** An extension under `local` copies the collected files again, as one under `coordinator` does.
