# A slow node opens rank 0's copy of an input

Case: reader-opens-unchanged-copy. Found by the model that fixed the descriptors, in 2% of loaded runs with two SQLite
connections.

**Symptom.** SQLite reported a read-only database on one node. With gates, a node read what rank 0 wrote later.

**Cause.** Until its first change, rank 0's copy has the size, mode and time of the original. A node that had seen those
attributes before did not look at the journal again.

**Fix.** The inode counts too, both when a path is resolved and when it is opened.

**Tests.** The case.

**Cost.** None.
