# Checking the promises of 0.7.0 from outside

## Power loss on separate machines

Question: do acknowledged checkpoints, the membership, history records and files survive the loss of unsynced writes, also just after a drain, a join or a removal?
A killed process on one machine keeps its page cache, so only separate machines can show that. Nine machines of two cores suffice.
