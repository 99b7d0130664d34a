# A late spare counted as sharing the output directory

Case: ledgers-late-spare-splits-outputs. Suspected by reading, and reproduced by a model tester of the part `ledgers`.

**Symptom.** A spare with its own working directory joined after the first outputs and later took rank 0. No directory had all files, with status 0.

**Cause.** Only the nodes that were present were asked whether they share a directory, so the outputs got no copies.

**Fix.** If a command's first epoch lacks a node, no directory counts as shared in an epoch that starts without some node.

**Rejected.** Doing so whenever a node is absent or silent: one failure or slow answer would send all outputs of a large run through rank 0.

**Open.** A machine that does not answer within a second, one beyond the 18 that are asked, and one that replaces a node which was asked still count as sharing.

**Cost.** Such a command of `reprise node` replicates its outputs and delivers them through rank 0, unless it has `--output-location shared`.
