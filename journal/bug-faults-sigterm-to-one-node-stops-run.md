# SIGTERM to one node stops a run that has spares

Case: faults-sigterm-to-one-node-stops-run. Found by a model tester of the part `faults`.

**Symptom.** With one active node and two spares, the shutdown of the active machine stopped all three.

**Cause.** The coordinator compared the signalled nodes with the active ones only.

**Fix.** The run stops if most of the present nodes, spares included, have the signal. It also stops if most active ones have it and the rest may be no quorum.

**Test.** The case. **Cost.** A user who signals only the active nodes of a run with as many spares now gets a recovery.
