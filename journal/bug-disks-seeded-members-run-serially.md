# Ensemble members that begin on shared state run almost serially

Case: disks-seeded-members-run-serially. Found by a model tester of the part `disks`.

**Symptom.** Twice the time of 0.4.0. It is what remains of the regression in bug-requeues-member-loop-runs-serially.md.

**Cause.** By reading, a chain counts as independent only if its first task's predecessors are retired. Here one has finished, but is newer than the oldest unfinished task.

**Fix.** None yet. Accepting a finished predecessor was not tried: a tile that has run ahead would then also suspend the limit, which may bring back engine-known-type-delays-stop.
