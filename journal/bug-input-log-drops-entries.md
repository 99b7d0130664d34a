# The input log ignored failed writes, and grew with each recovery

**Found by** a model acting as a tester of 0.7.0. After a briefly full disk, a recovery accepted a changed input. With 1,000 forcing files, the 80th recovery took 25 times as long as the first.

**Cause.** A failed write closed the log. Each epoch logged all inputs again, and each agent loaded all epochs.

**Fix.** A failed write counts as a full disk, and the log reserves 128 KiB ahead, so a short shortage stops nothing. An epoch logs only what its node has not logged before. Forcing is no longer in this log.

**Cost.** 128 KiB for each file of the log until the run ends.

**Test.** `Bugs.leads-full-disk-drops-input-record` and `scale-recoveries-accumulate-input-logs`.
