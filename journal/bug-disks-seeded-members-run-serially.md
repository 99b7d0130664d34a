# Ensemble members that begin on shared state run almost serially

Case: disks-seeded-members-run-serially. Found by a model tester of the part `disks`.

**Symptom.** Twice the time of 0.4.0. It is what remains of the regression in bug-requeues-member-loop-runs-serially.md.

**Cause.** A chain counts as independent only if its first task's predecessors are retired. Here one has finished, but is newer than the oldest unfinished task.

**Fix.** An operation also suspends the limit if a chain of 128 operations lies between it and its latest predecessor. That depends on the order of the launches alone.

**Rejected.** Accepting a finished predecessor. A tile that has run ahead would then also suspend the limit.

**Cost.** A program that alternates between such a chain and work that does not depend on it has only the former bounds on the delay of a stop.
