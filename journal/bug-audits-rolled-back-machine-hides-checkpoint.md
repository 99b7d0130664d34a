# One rolled-back disk with several nodes hid a checkpoint

Case: audits-rolled-back-machine-hides-checkpoint. Found by a model tester of the part `audits`. 0.4.0 has it too.

**Symptom.** With 5 nodes on each of 3 machines, a resume without one machine started from before the acknowledged checkpoint, and did not warn.

**Cause.** The rule for absent nodes assumed that a damaged disk holds one node's state.

**Fix.** While no node of some machine has a state, the quorum must also survive the loss of the largest restarted machines. If every machine
has one, the rule for nodes decides alone, so that a run on one or two machines does not wait for a single node.

**Mistake of the first fix.** It also held up a first start, which has no record to hide (`EpochPlan.AFirstStartDoesNotWaitForASmallMachine`).

**Cost.** After a total outage, a run on up to 4 machines waits for a missing one, however many nodes each has, unless `--startup-timeout` is given. With 4
machines of 2 nodes, that contradicts the promise to continue without two of 7 or more nodes. The present nodes cannot tell the two situations apart, so saved data takes precedence.

**Open.** If each node has its own run directory, one stale node makes its whole machine count as present (quorums-partial-machine-hides-checkpoint, found by a model
tester of the part `quorums`). No fix was tried. Counting only the present nodes would close it, but a run on two machines would then wait for any single absent node.
