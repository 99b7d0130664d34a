# A coordinator that is cut off from three adjacent nodes hangs the run

Case: traces-coordinator-cut-from-holders-hangs. Found by a model tester of the part `traces`.

**Symptom.** The restore waits for copies on nodes that are running, and that every other node reaches.

**Cause.** By reading, the succession keeps rank 0 while a quorum is left. The three nodes cannot join it, and readers ask only members.

**Fix.** None yet, and none was tried.
