# Stops at files that an earlier invocation has renamed

Found by drive_sequences.py, in 7 of its first 20 seeds on separate disks. All four are open. Each ends with status 1 and the file's name.

| Case | Cause, by reading |
| --- | --- |
| sequences-takeover-lacks-history-renamed-earlier | An extension gives copies only to a history that is still open. A renamed one has none, although the status calls the loss of rank 0 survivable |
| sequences-takeover-lacks-renamed-continued-history | `HistoryPublisher::restore_links` needs a whole store or a base. The records before a hot start have neither, although the new rank 0 has them at the first path |
| sequences-takeover-lacks-collected-output | Under `local`, `collect` has released the copies. The new rank 0 repeats the rename, and wants the content although nothing reads it |
| sequences-collected-history-blocks-resume | `collect` has given the store its later name on a machine without rank 0. That node's repeat takes it for the user's directory, and its rename fails. The resume first falls back to an older checkpoint, and then reports a divergence |

No fix was tried. The first needs copies of a renamed store under its new name, and so a new kind of catalog entry.
