# No checkpoint for 36 s after machines have returned

**Found by** a run on [205 separate machines](degraded-machines-at-scale.md). Three of five failure domains returned to the remaining 82 machines. The tiles of the next checkpoint were
saved after 10 s, and its commit followed 24 s later. The handover waited for it.

**Cause,** by reading. With a third domain, the packs of the previous checkpoint, which is kept for an extension, no longer counted as spread. Node 0 downloaded and uploaded each one in turn
before the commit: the whole state, through one link, for a checkpoint that the next one drops.

**Fix.** The repair of that checkpoint is postponed if the active nodes have all required copies. It takes place only if a later checkpoint, such as the final one, still retains it.

**Not changed.** Named checkpoints and those of `--keep-checkpoints` are still spread by node 0. Leaving that to the next epoch, where all nodes repair, would need a restart
for each spare that returns to a small run.

**Test.** `KeptCheckpoints.AreSpreadToANewSpareUnlessTheNextCheckpointDropsThem`: 4 packs without the fix, and none with it.
