# SIGTERM to one node stops a run that has spares

Case: faults-sigterm-to-one-node-stops-run. Found by a model tester of the part `faults`.

**Symptom.** With one active node and two spares, the shutdown of the active machine stopped all three.

**Cause.** The coordinator compared the signalled nodes with the active ones only.

**Fix.** The run stops if most of the present nodes, spares included, have the signal. It also stops if most active ones have it and the rest may be no quorum, or may lack a copy.

**Failed attempt.** The first version asked only for a quorum. A model tester signalled the 3 active nodes of 7, which held all copies, and the spares waited for ever
(engine-sigterm-to-active-nodes-hangs).

**Test.** The case. **Cost.** A user who signals only the one or two active nodes of a run with more spares now gets a recovery.
