# A resume on more nodes ignored the smaller run's checkpoint during a partition

Cases: launchers-regrown-resume-hangs, launchers-grown-resume-refused. Found by a model tester of the part `launchers`.

**Symptom.** With nodes 0 and 1 cut off, the others chose a deleted checkpoint, or said that there was none.

**Cause.** A run on fewer nodes needs no quorum of the larger one, so the two quorums did not intersect.

**Fix.** At `--resume`, every node also reads the state of node 0 if it can see it. Node 0 is in every run.

**Tests.** The cases.

**Cost.** One more read.

**Limit.** With separate disks, a quorum of empty ones still refuses the resume instead of waiting. That changes nothing.
