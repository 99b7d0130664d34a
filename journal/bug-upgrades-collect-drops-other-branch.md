# `collect` released the outputs of another branch

Case: upgrades-collect-drops-other-branch. Found by a model tester of the part `upgrades`.

**Symptom.** A short branch was collected. After the return to a later checkpoint, the next `collect` omitted that one's outputs, with status 0.

**Cause.** The release covers all packs of earlier epochs, but only the newest catalog was collected.

**Fix.** Under `local`, no copy is released while a kept checkpoint with outputs lies outside the collected history. The parts of stores are still removed.

**Cost.** The copies stay as long as that checkpoint, and a further `collect` restores the files again.
