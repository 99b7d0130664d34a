# One rolled-back disk with several nodes hid a checkpoint

Case: audits-rolled-back-machine-hides-checkpoint. Found by a model tester of the part `audits`. 0.4.0 has it too.

**Symptom.** With 5 nodes on each of 3 machines, a resume without one machine started from before the acknowledged checkpoint, and did not warn.

**Cause.** The rule for absent nodes assumed that a damaged disk holds one node's state.

**Fix.** The quorum must also survive the loss of the largest restarted machines. Later fixes cover [partly present machines](bug-quorums-partial-machine-hides-checkpoint.md)
and [shared storage](bug-quorums-four-machines-wait.md).

**Mistake of the first fix.** It also held up a first start, which has no record to hide (`EpochPlan.AFirstStartDoesNotWaitForASmallMachine`).

**Cost.** After a total outage, a run on up to 4 machines with separate disks waits for a missing one, however many nodes each has, unless `--startup-timeout` is given. With 4
machines of 2 nodes, that contradicts the promise to continue without two of 7 or more nodes. The present nodes cannot tell the two situations apart, so saved data takes precedence.
