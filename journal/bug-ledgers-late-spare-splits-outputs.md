# A late spare without the shared directory takes rank 0, and the outputs end in two directories

Case: ledgers-late-spare-splits-outputs, which is expected to fail. Found by a model tester of the part `ledgers`.

**Symptom.** Status 0, with 46 files in the shared directory and 105 in the spare's own. None was lost.

**Cause.** `SharingDetector` asks only the agents that are present, and outputs on a shared file system get no copies.

**Fix.** None, and none was built.

**Rejected by reading.** Counting an absent node as not sharing sends all outputs through rank 0 whenever one machine of 800 is down. Doing so only in
the first epoch has that cost for each spare that starts slowly, and still misses one that joins after a recovery. A fix must probe a node when it
joins, and keep it from rank 0.
